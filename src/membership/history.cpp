#include "membership/history.hpp"

#include <algorithm>
#include <set>

#include "wire/codec.hpp"

namespace landfall::membership {
namespace {

/// So many of the newest stages are never summed up, since late news may still concern them.
constexpr std::size_t stages_kept_whole = 8;
/// An older one whose processes may still run stays whole for good.
constexpr std::size_t stages_looked_at = 32;

auto key_of(const wire::Endpoint& endpoint) { return std::pair(endpoint.address, endpoint.port); }

}  // namespace

void History::apply(const Entry& entry) {
  length_ += entry.indices();
  if (entry.kind == Entry::Kind::abort) {
    if (!abort_) abort_ = entry;
    return;
  }
  if (entry.members.empty()) return;
  if (entry.kind == Entry::Kind::summary) return sum_up(entry);
  if (entry.kind == Entry::Kind::found) {
    jobs_.emplace_back(entry.members, entry.number, entry.text);
    indices_[jobs_.back().run()] = jobs_.size() - 1;
    return;
  }
  std::map<wire::Run, Roster> by_run;
  for (const wire::Member& member : entry.members) by_run[member.run].push_back(member);
  for (auto& [run, members] : by_run) {
    if (find(run) != nullptr)
      jobs_[indices_.at(run)].record({entry.kind, std::move(members), entry.number, entry.text});
  }
}

/// A summary comes twice: where it was entered, and in place of its job's founding, unless this
/// reader had that before.
void History::sum_up(const Entry& entry) {
  const wire::Run& run = entry.members.front().run;
  std::optional<Summary> summary = wire::unpack<Summary>(entry.text);
  if (!summary) return;
  if (const auto [known, is_new] = indices_.try_emplace(run, jobs_.size()); is_new) {
    jobs_.emplace_back(run, entry.number, std::move(*summary));
  } else {
    jobs_[known->second].sum_up(std::move(*summary));
    to_forget_.push_back(known->second);
  }
}

void History::forget_details() {
  for (const std::size_t index : std::exchange(to_forget_, {})) jobs_[index].forget_details();
}

/// The log seldom has a stage's last closes, and a job may run beside later ones. But a process has
/// surely ended once another has listened at its address.
std::vector<Entry> History::due_summaries() const {
  std::vector<Entry> due;
  if (jobs_.size() <= stages_kept_whole) return due;
  std::set<decltype(key_of({}))> taken_again;
  const auto has_ended = [&](const wire::Member& holder) {
    return taken_again.contains(key_of(holder.endpoint));
  };
  for (std::size_t age = 0; age < std::min(jobs_.size(), stages_looked_at); ++age) {
    const Job& job = jobs_[jobs_.size() - 1 - age];
    if (find(job.run()) != &job) continue;
    if (age >= stages_kept_whole && std::ranges::all_of(job.holders(), has_ended))
      due.push_back(job.summary_entry());
    for (const wire::Member& founder : job.founders()) {
      if (!founder.is_vacancy()) taken_again.insert(key_of(founder.endpoint));
    }
  }
  return due;
}

std::vector<std::reference_wrapper<const Job>> History::newest_jobs() const {
  return {jobs_.end() - std::min<std::ptrdiff_t>(std::ssize(jobs_), 4), jobs_.end()};
}

const Job* History::job_of(std::uint64_t stage) const {
  const auto job = std::ranges::find(jobs_, stage, &Job::stage);
  if (job == jobs_.end()) return nullptr;
  const Job* const newest = find(job->run());
  return newest != nullptr ? newest : &*job;
}

const Job* History::find(const wire::Run& run) const {
  const auto index = indices_.find(run);
  if (index == indices_.end() || jobs_[index->second].is_summed_up()) return nullptr;
  return &jobs_[index->second];
}

}  // namespace landfall::membership
