#include "membership/log.hpp"

#include <algorithm>

namespace landfall::membership {
namespace {

/// A shared folder may be slow to show what the keeper has written, but not time and again.
constexpr unsigned most_ignored_offers = 100;

}  // namespace

bool Log::refresh() {
  const std::uint64_t before = length();
  for (std::vector<Entry> entries; !(entries = storage_->read(length())).empty();) {
    for (const Entry& entry : entries) apply(entry);
    if (storage_->has_given_all()) break;
  }
  return length() > before;
}

void Log::append(const std::function<std::optional<Entry>()>& decide) {
  refresh();
  unsigned ignored_offers = 0;
  while (const std::optional<Entry> entry = decide()) {
    storage_->offer(length(), *entry);
    if (!refresh() && ++ignored_offers == most_ignored_offers)
      throw KeeperUnreachable("the job's log takes no more entries");
  }
}

Roster Log::processes_to_end(Entry::Kind kind, const Job& job, std::span<const Rank> ranks) const {
  // A close says nothing about success, so it may yet turn out that the process has failed.
  const bool takes_the_closed = kind == Entry::Kind::retire && &job == &jobs().back();
  Roster processes;
  if (job.is_summed_up()) return processes;
  for (const Rank rank : ranks) {
    if (rank >= job.size() || job.roster()[rank].is_vacancy()) continue;
    if (takes_the_closed || job.is_held(rank)) processes.push_back(job.roster()[rank]);
  }
  return processes;
}

bool Log::end_ranks(Entry::Kind kind, std::span<const Rank> ranks, Entry::Deaths deaths) {
  refresh();
  // They are chosen once, so that a replacement which gets in first is not ended in their place.
  Entry entry{kind, {}, deaths};
  for (const Job& job : jobs())
    std::ranges::copy(processes_to_end(kind, job, ranks), std::back_inserter(entry.members));
  if (entry.members.empty()) return false;
  end(std::move(entry));
  return true;
}

void Log::end(Entry entry, const Judge& judge) {
  append([&] {
    std::erase_if(entry.members, [&](const wire::Member& member) {
      const Job* const job = find(member.run);
      return job == nullptr || job->roster()[member.rank].life != member.life ||
             (entry.kind == Entry::Kind::finish && !job->is_held(member.rank));
    });
    if (judge && !entry.members.empty()) entry.number = judge(entry.members);
    return entry.members.empty() ? std::nullopt : std::optional(entry);
  });
}

void Log::declare_dead(const Job& job, std::span<const Rank> ranks) {
  write_off(job, Entry::declared,
            [&](const wire::Member& each) { return std::ranges::count(ranks, each.rank) > 0; });
}

void Log::note_fenced_out(const Job& job, const wire::Member& heir) {
  write_off(job, Entry::witnessed, [&](const wire::Member& each) {
    return each.rank == heir.rank && each.generation < heir.generation;
  });
}

void Log::write_off(const Job& job, Entry::Deaths deaths,
                    const std::function<bool(const wire::Member&)>& is_chosen) {
  append([&] {
    if (job.is_summed_up()) return std::optional<Entry>();
    Entry entry{Entry::Kind::retire, {}, deaths};
    for (const Ousted& ousted : job.unwitnessed()) {
      if (is_chosen(ousted.process)) entry.members.push_back(ousted.process);
    }
    return entry.members.empty() ? std::nullopt : std::optional(entry);
  });
}

void Log::close_vacancy(Rank rank) {
  append([&]() -> std::optional<Entry> {
    if (jobs().empty() || rank >= jobs().back().size() || !jobs().back().is_open(rank))
      return std::nullopt;
    return Entry{Entry::Kind::finish, {jobs().back().roster()[rank]}};
  });
}

void Log::plan(std::span<const Rank> ranks, Plan::Step step, Plan::Deadline deadline) {
  using std::chrono::milliseconds;
  refresh();
  if (jobs().empty()) return;
  const Job& job = jobs().back();
  // They are chosen once, as in `end_ranks`.
  Roster members;
  for (const Rank rank : ranks) {
    if (rank < job.size()) members.push_back(job.roster()[rank]);
  }
  const auto needs_no_entry = [&](const wire::Member& member) {
    const wire::Member& present = job.roster()[member.rank];
    if (present.supersedes(member) ||
        (member.is_vacancy() ? job.is_open(member.rank) : !job.is_held(member.rank)))
      return true;
    const Plan::Item* const item = job.plan().find(member.rank);
    if (item == nullptr) return step == Plan::Step::withdrawn;
    // A successor may have taken the next step already.
    const bool is_as_far =
        item->step == step || (Plan::is_due(item->step) && step == Plan::Step::expected);
    return item->step == Plan::Step::applied ||
           (is_as_far && std::chrono::floor<milliseconds>(item->deadline) ==
                             std::chrono::floor<milliseconds>(deadline));
  };
  append([&] {
    std::erase_if(members, needs_no_entry);
    return members.empty() ? std::nullopt : std::optional(Plan::entry_for(members, step, deadline));
  });
}

}  // namespace landfall::membership
