#include "protocol/peers.hpp"

#include <algorithm>
#include <memory>
#include <mutex>

namespace landfall::protocol {

Peers::~Peers() {
  for (Peer& peer : in_use()) std::destroy_at(&peer);
}

Peer& Peers::make(Rank rank) {
  const std::lock_guard lock(making_);
  if (Peer* const made = find(rank)) return *made;
  auto* const peer = ::new (memory_.allocate(sizeof(Peer), alignof(Peer))) Peer;
  peer->member = roster_[rank];
  peer->in.rank = rank;
  peer->state = unused_.state;
  peer->cause = unused_.cause;
  slots_[rank] = peer;
  return *peer;
}

Rank Peers::next_in_use(Rank rank) const {
  ++rank;
  while (rank < size() && find(rank) == nullptr) ++rank;
  return rank;
}

const Peer& Peers::look_at(Rank rank) {
  if (const Peer* const peer = find(rank)) return *peer;
  unused_.member = roster_[rank];
  return unused_;
}

Rank Peers::end_unused(PeerState state, CauseRef cause) {
  unused_.state = state;
  unused_.cause = std::move(cause);
  return std::count(slots_.begin(), slots_.end(), nullptr);
}

}  // namespace landfall::protocol
