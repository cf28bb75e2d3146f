#include "barriers.hpp"

#include <array>
#include <optional>
#include <thread>

#include "landfall/block_on.hpp"
#include "mpi_progress.hpp"
#include "names.hpp"

namespace landfall::starpu_mpi {

void Barriers::meet(const std::vector<int>& members) {
  wait_for(members, [&](Callback then) { collectives_of(members).barrier(std::move(then)); });
}

// A message may wake a member that has settled, whose callback may send the next. So rounds go on
// until nothing is pending, or until nothing has changed anywhere between two of them.
void Barriers::settle(const std::vector<int>& members) {
  std::optional<std::uint64_t> changes_before;
  enum : std::uint8_t { pending, changed, over_budget };
  std::array<std::int64_t, 3> sums{};
  do {
    const bool awaits_budget = sums[over_budget] > 0 && sums[changed] == 0;
    const Transfers::Counts counts = transfers_.settle();
    sums = {counts.pending, changes_before != counts.changes ? 1 : 0, counts.over_budget};
    changes_before = counts.changes;
    wait_for(members, [&](Callback then) {
      // Inside the wait, so that `Deadlocks` finds this rank stuck and raises the budget.
      if (awaits_budget) std::this_thread::sleep_for(std::chrono::milliseconds(50));
      collectives_of(members).allreduce(sums, Reduce::sum, std::move(then));
    });
  } while ((sums[pending] > 0 && sums[changed] > 0) || sums[over_budget] > 0);
}

bool Barriers::are_pending() {
  const std::lock_guard lock(mutex_);
  return !pending_.empty();
}

std::vector<Rank> Barriers::awaited_members() {
  const std::lock_guard lock(mutex_);
  std::vector<Rank> ranks;
  for (const auto* members : pending_) ranks.insert(ranks.end(), members->begin(), members->end());
  return ranks;
}

Collectives& Barriers::collectives_of(const std::vector<int>& members) {
  const Channel channel = node_.get().channel(barrier_channel(hash_of(members)));
  const std::lock_guard lock(mutex_);
  auto group = groups_.find(channel.id());
  if (group == groups_.end()) {
    const std::vector<Rank> ranks(members.begin(), members.end());
    group = groups_.emplace(channel.id(), Group{members, Collectives(channel, Sources::of(ranks))})
                .first;
  }
  if (group->second.members != members) fail("two communicators have the same hash");
  return group->second.collectives;
}

void Barriers::wait_for(const std::vector<int>& members, Function<void(Callback)> post) {
  const ProgramWaits waits;
  std::unique_lock lock(mutex_);
  const auto entry = pending_.insert(pending_.end(), &members);
  lock.unlock();
  check(block_on(std::move(post)));
  lock.lock();
  pending_.erase(entry);
}

}  // namespace landfall::starpu_mpi
