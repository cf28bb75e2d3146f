#include "protocol/routes/detours.hpp"

#include <algorithm>
#include <tuple>

namespace landfall::protocol {

/// A rank on the host of either end most likely shares the dead link. One that trades heartbeats
/// with an end has a working leg already. Otherwise each pair starts elsewhere, to spread the load.
std::optional<Route> Detours::best_to(Rank peer,
                                      absl::FunctionRef<Promise(Rank)> promise_of) const {
  const Rank size = roster_.size();
  const std::vector<Rank> near_peer = Topology::neighbours_of(peer, size, config_.watched_each_way);
  std::optional<Route> best;
  std::tuple best_merit(Promise::tried, false, 0);
  for (Rank step = 0; step < size; ++step) {
    const Rank rank = (config_.rank + peer + step) % size;
    if (rank == config_.rank || rank == peer || roster_.has_left(rank) ||
        detector_.is_suspected(rank)) {
      continue;
    }
    const Promise promise = promise_of(rank);
    const auto& address = roster_[rank].endpoint.address;
    const bool is_elsewhere =
        address != roster_.self().endpoint.address && address != roster_[peer].endpoint.address;
    const int legs =
        int{topology_.has_working_link(rank)} + int{std::ranges::binary_search(near_peer, rank)};
    const std::tuple merit(promise, is_elsewhere, legs);
    if (promise == Promise::tried || merit <= best_merit) continue;
    best_merit = merit;
    best = through(rank, false);
  }
  return best;
}

wire::Endpoint Detours::address_of(Rank rank, unsigned card) const {
  if (card == 0) return addresses_.of(rank).endpoint;
  const std::vector<wire::Endpoint> endpoints = wire::endpoints_of(roster_[rank], roster_.self());
  return endpoints[(card - 1) % endpoints.size()];
}

std::optional<Route> Detours::chain_to(Rank peer) const {
  const std::optional<Rank> hop = gossip_.next_hop_to(peer);
  if (!hop || *hop == peer || topology_.has_working_link(peer)) return std::nullopt;
  return through(*hop, true);
}

}  // namespace landfall::protocol
