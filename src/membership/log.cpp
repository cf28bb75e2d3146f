#include "membership/log.hpp"

#include <algorithm>

#include "bootstrap/failure.hpp"

namespace landfall::membership {
namespace {

/// A keeper may answer the next read before it has taken in an offer, but not time and again.
constexpr unsigned most_ignored_offers = 100;

}  // namespace

bool Log::refresh() {
  const std::uint64_t before = length();
  for (std::vector<Entry> entries; !(entries = storage_->read(length())).empty();) {
    for (const Entry& entry : entries) apply(entry);
  }
  return length() > before;
}

void Log::append(const std::function<std::optional<Entry>()>& decide) {
  refresh();
  unsigned ignored_offers = 0;
  while (const std::optional<Entry> entry = decide()) {
    storage_->offer(length(), *entry);
    if (!refresh() && ++ignored_offers == most_ignored_offers)
      bootstrap::give_up("the job's log takes no more entries");
  }
}

bool Log::end_ranks(Entry::Kind kind, std::span<const Rank> ranks) {
  refresh();
  // They are chosen once, so that a replacement which gets in first is not ended in their place.
  Entry entry{kind};
  for (const Job& job : jobs()) {
    for (const Rank rank : ranks) {
      if (rank < job.size() && job.is_held(rank)) entry.members.push_back(job.roster()[rank]);
    }
  }
  if (entry.members.empty()) return false;
  append([&] {
    std::erase_if(entry.members, [this](const wire::Member& member) {
      const Job& job = *find(member.run);
      return !job.is_held(member.rank) || job.roster()[member.rank].life != member.life;
    });
    return entry.members.empty() ? std::nullopt : std::optional(entry);
  });
  return true;
}

void Log::close_vacancy(Rank rank) {
  append([&]() -> std::optional<Entry> {
    if (jobs().empty() || rank >= jobs().back().size() || !jobs().back().is_open(rank))
      return std::nullopt;
    return Entry{Entry::Kind::finish, {jobs().back().roster()[rank]}};
  });
}

}  // namespace landfall::membership
