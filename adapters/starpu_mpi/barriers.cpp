#include "barriers.hpp"

#include <array>
#include <optional>

#include "landfall/block_on.hpp"
#include "mpi_progress.hpp"
#include "names.hpp"

namespace landfall::starpu_mpi {

void Barriers::meet(const std::vector<int>& members) {
  wait_for([&](Callback then) { collectives_of(members).barrier(std::move(then)); });
}

// A message may wake a member that has settled, whose callback may send the next. So rounds go on
// until nothing is pending, or until nothing has changed anywhere between two of them.
void Barriers::settle(const std::vector<int>& members) {
  std::optional<std::uint64_t> changes_before;
  std::array<std::int64_t, 2> pending_and_changed{};
  do {
    const Transfers::Counts counts = transfers_.settle();
    pending_and_changed = {counts.pending, changes_before != counts.changes ? 1 : 0};
    changes_before = counts.changes;
    wait_for([&](Callback then) {
      collectives_of(members).allreduce(pending_and_changed, Reduce::sum, std::move(then));
    });
  } while (pending_and_changed[0] > 0 && pending_and_changed[1] > 0);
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

void Barriers::wait_for(Function<void(Callback)> post) {
  const ProgramWaits waits;
  ++pending_;
  check(block_on(std::move(post)));
  --pending_;
}

}  // namespace landfall::starpu_mpi
