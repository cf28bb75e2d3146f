#include "protocol/health/leases.hpp"

#include <algorithm>

namespace landfall::protocol {

Leases::Leases(LeaseTable& table, std::span<const wire::Member> members, Time joined_since)
    : table_(table), proofs_(members.size()) {
  for (const wire::Member& member : members) {
    table_.transfer(member);
    table_.extend(member.rank, joined_since + wire::lease);
  }
}

void Leases::note_replaced(const wire::Member& member) {
  table_.transfer(member);
  proofs_[member.rank] = {};
}

void Leases::settle() {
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
