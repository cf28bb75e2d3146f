#include "protocol/health/leases.hpp"

#include <algorithm>
#include <utility>

namespace landfall::protocol {

Leases::Leases(LeaseTable& table, std::span<const wire::Member> members, Time joined_since)
    : table_(table), proofs_(members.size()), now_(joined_since) {
  for (const wire::Member& member : members) {
    table_.transfer(member);
    table_.extend(member.rank, joined_since + wire::lease);
  }
}

void Leases::note_replaced(const wire::Member& member) {
  table_.transfer(member);
  proofs_[member.rank] = {};
}

bool Leases::advance(Time now) {
  constexpr Duration longest_sleep = 100ms;
  const Duration gap = now - std::exchange(now_, now);
  if (gap > 2 * longest_sleep) {
    // One short burst between two pauses is no habit, and shortens nothing.
    usual_burst_ =
        std::min(std::max(std::exchange(burst_, {}), usual_burst_ / 4), 8 * settling_time);
  } else {
    burst_ += gap;
  }
  ran_ += std::min(gap, longest_sleep);
  if (table_.was_missed()) missed_at_ = now;
  return ran_ >= (deadline() == never ? std::max(step(), longest_sleep) : step());
}

/// Settling visits every rank, so it waits for a tick unless receives are being held back.
Time Leases::deadline() const {
  return now_ - missed_at_ > 2 * wire::lease ? never
                                             : now_ + std::max<Duration>(step() - ran_, 1ms);
}

void Leases::settle() {
  ran_ = {};
  for (Rank rank = 0; rank < proofs_.size(); ++rank) {
    Proofs& proofs = proofs_[rank];
    table_.extend(rank, proofs.settling.back() + wire::lease);
    proofs.settling = {proofs.newest, proofs.settling.front()};
  }
}

void Leases::renew(Time informed_at) {
  for (Rank rank = 0; rank < proofs_.size(); ++rank) {
    table_.extend(rank, std::min(proofs_[rank].newest, informed_at) + wire::lease);
  }
}

}  // namespace landfall::protocol
