#include "barriers.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "landfall/block_on.hpp"
#include "mpi_progress.hpp"
#include "names.hpp"

namespace landfall::starpu_mpi {
namespace {

/// An invitation is the members in ascending order, followed by the barrier's name.
std::vector<std::uint64_t> words_of(const Message& invitation, const Channel& channel) {
  const std::span<const std::byte> bytes = invitation.bytes();
  std::vector<std::uint64_t> words(bytes.size() / sizeof(std::uint64_t));
  if (!words.empty() && bytes.size() % sizeof(std::uint64_t) == 0) {
    std::memcpy(words.data(), bytes.data(), bytes.size());
    const auto members = std::span(words).first(words.size() - 1);
    if (std::ranges::adjacent_find(members, std::greater_equal{}) == members.end() &&
        std::ranges::binary_search(members, channel.rank()) && members.back() < channel.size())
      return words;
  }
  fail("rank {} sent a malformed invitation to a barrier", invitation.source());
}

}  // namespace

void Barriers::serve(const Channel& invitations) {
  invitations_ = invitations;
  invitations.subscribe(0, {}, [this](Message invitation) {
    const std::vector<std::uint64_t> words = words_of(invitation, *invitations_);
    const BarrierName name{words.back()};
    if (!claim_mpi_barrier(name)) return;
    const auto stand_in = [this, name, members = std::vector<int>(words.begin(), words.end() - 1)] {
      const Barrier barrier{.members = members, .name = name, .stands_in = true};
      invite_the_next_member(barrier);
      take_part(barrier);
    };
    const std::lock_guard lock(mutex_);
    stand_ins_.remove_if([](const std::future<void>& earlier) {
      return earlier.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    stand_ins_.push_back(std::async(std::launch::async, stand_in));
  });
}

void Barriers::invite_to_pending_ones() {
  const std::lock_guard lock(mutex_);
  for (const Barrier* barrier : pending_) invite_the_next_member(*barrier);
}

void Barriers::invite_the_next_member(const Barrier& barrier) {
  if (barrier.name == BarrierName::none) return;
  const std::vector<int>& members = barrier.members;
  const auto next = std::ranges::find(members, static_cast<int>(invitations_->rank())) + 1;
  const auto words = std::make_shared<std::vector<std::uint64_t>>(members.begin(), members.end());
  words->push_back(static_cast<std::uint64_t>(barrier.name));
  // It fails only if that rank has left or is lost, which fails the barrier too.
  invitations_->send(next != members.end() ? *next : members.front(), 0, *words,
                     [words](const Completion&) {});
}

bool Barriers::meet(const std::vector<int>& members, BarrierName name, NewWork new_work) {
  new_work_ = wait_for_work ? new_work : NewWork::none;
  const bool needs_mpi = take_part({.members = members, .name = name, .settles = wait_for_work});
  new_work_ = NewWork::none;
  return needs_mpi;
}

void Barriers::settle(const std::vector<int>& members) {
  take_part({.members = members, .settles = true});
}

// A message may wake a member that has settled, whose callback may send the next. So rounds go on
// until nothing is pending, or until nothing has changed anywhere between two of them.
bool Barriers::take_part(const Barrier& barrier) {
  std::optional<std::uint64_t> changes_before;
  enum : std::uint8_t { pending, changed, held, stand_ins };
  std::array<std::int64_t, 4> sums{};
  do {
    const Transfers::Counts counts = barrier.settles ? transfers_.settle() : Transfers::Counts{};
    const bool has_changed = std::exchange(changes_before, counts.changes) != counts.changes;
    const bool holds = counts.over_budget > 0 ||
                       (wait_for_outsiders() && awaits_an_outsider(barrier, sums[stand_ins] > 0));
    sums = {counts.pending, has_changed ? 1 : 0, holds ? 1 : 0, barrier.stands_in ? 1 : 0};
    wait_for(barrier, [&](Callback then) {
      // Inside the wait, so that `Deadlocks` finds this rank stuck.
      if (holds && !has_changed)
        transfers_.wait_for_a_change(counts, std::chrono::milliseconds(50));
      collectives_of(barrier.members).allreduce(sums, Reduce::sum, std::move(then));
    });
  } while ((sums[pending] > 0 && sums[changed] > 0) || sums[held] > 0);
  return sums[stand_ins] > 0;
}

// A member in `MPI_Barrier` does not settle, so it is as an outsider. Any peer may be that member.
bool Barriers::awaits_an_outsider(const Barrier& barrier, bool has_stand_ins) {
  return std::ranges::any_of(transfers_.awaited_peers(), [&](Rank peer) {
    return has_stand_ins || !std::ranges::binary_search(barrier.members, static_cast<int>(peer));
  });
}

bool Barriers::are_pending() {
  const std::lock_guard lock(mutex_);
  return !pending_.empty();
}

bool Barriers::hold_the_program() {
  const std::lock_guard lock(mutex_);
  return !std::ranges::all_of(pending_, &Barrier::stands_in);
}

std::vector<Rank> Barriers::awaited_members() {
  const std::lock_guard lock(mutex_);
  std::vector<Rank> ranks;
  for (const Barrier* barrier : pending_)
    ranks.insert(ranks.end(), barrier->members.begin(), barrier->members.end());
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

void Barriers::wait_for(const Barrier& barrier, Function<void(Callback)> post) {
  std::optional<ProgramWaits> waits;
  if (!barrier.stands_in) waits.emplace();
  std::unique_lock lock(mutex_);
  const auto entry = pending_.insert(pending_.end(), &barrier);
  lock.unlock();
  check(block_on(std::move(post)));
  lock.lock();
  pending_.erase(entry);
}

}  // namespace landfall::starpu_mpi
