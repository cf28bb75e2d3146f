#include "protocol/messaging/past_cancels.hpp"

#include <algorithm>

namespace landfall::protocol {

void PastCancels::add(const Operation& cancelled, std::uint64_t through) {
  const std::uint64_t oldest = ledger_.order_of_oldest_deferral();
  forget_those_before(oldest);
  // Each collective cancels its guard, on a tag that nothing else uses.
  if (through < oldest || cancelled.is_guard) return;
  const Place place{cancelled.kind, cancelled.channel, cancelled.tag};
  Reach& reach = reaches_[place];
  const auto extend = [through](std::uint64_t& order) { order = std::max(order, through); };
  if (through > reach.furthest) by_age_.emplace_back(place, through);
  extend(reach.furthest);
  if (cancelled.sources.is_any()) extend(reach.for_all_peers);
  for (const Rank rank : cancelled.sources.ranks()) extend(reach.by_peer[rank]);
}

/// It goes twice as fast as `add`, and so takes no long step.
void PastCancels::forget_those_before(std::uint64_t order) {
  for (int n = 0; n < 2 && !by_age_.empty() && by_age_.front().second < order; ++n) {
    const auto found = reaches_.find(by_age_.front().first);
    if (found != reaches_.end() && found->second.furthest < order) reaches_.erase(found);
    by_age_.pop_front();
  }
}

std::uint64_t PastCancels::reach_for(const Operation& operation) const {
  const auto found = reaches_.find(Place{operation.kind, operation.channel, operation.tag});
  if (found == reaches_.end()) return 0;
  const Reach& reach = found->second;
  if (operation.sources.is_any()) return reach.furthest;
  std::uint64_t through = reach.for_all_peers;
  for (const Rank rank : operation.sources.ranks()) {
    if (const auto peer = reach.by_peer.find(rank); peer != reach.by_peer.end())
      through = std::max(through, peer->second);
  }
  return through;
}

}  // namespace landfall::protocol
