#include "protocol/peers.hpp"

#include <algorithm>

namespace landfall::protocol {

Peers::~Peers() {
  for (const auto& slot : slots_) delete slot.load();
}

Peer& Peers::make(Rank rank) {
  auto peer = std::make_unique<Peer>();
  peer->member = roster_[rank];
  peer->in.rank = rank;
  peer->state = unused_.state;
  peer->cause = unused_.cause;
  // Two shards may ask at once.
  Peer* other = nullptr;
  return slots_[rank].compare_exchange_strong(other, peer.get()) ? *peer.release() : *other;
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
