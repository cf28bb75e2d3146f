#include "protocol/routes/stripes.hpp"

#include <algorithm>

namespace landfall::protocol {
namespace {

constexpr int fewest_ticks_between_trials = 20;
constexpr int most_ticks_between_trials = 320;

}  // namespace

void Stripes::note_tiles(Rank peer) {
  // Traffic within a host crosses no card.
  if (peers_.contains(peer) || roster_[peer].endpoint.address == roster_.self().endpoint.address)
    return;
  const std::vector<Route> routes = routes_by_other_addresses(roster_[peer], roster_.self());
  if (routes.empty()) return;
  Peer& added = peers_[peer];
  for (const Route& route : routes) added.addresses.push_back({route});
  try_addresses(peer, added);
}

void Stripes::note_traffic(Rank peer) {
  if (const auto found = peers_.find(peer); found != peers_.end()) found->second.has_traffic = true;
}

void Stripes::note_trouble(Rank peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  for (Address& address : found->second.addresses) {
    if (address.state == Address::State::working) address.state = Address::State::doubted;
  }
  // Trials would show nothing until the peer is heard again.
  found->second.has_traffic = false;
}

void Stripes::note_passed(const Pathfinder::Trial& trial) {
  const auto found = peers_.find(trial.peer);
  if (found == peers_.end()) return;
  for (Address& address : found->second.addresses) {
    if (address.route != trial.route || address.state == Address::State::working) continue;
    if (std::exchange(address.state, Address::State::working) == Address::State::dead)
      driver_.report_stripe(trial.peer, address.route, true);
    driver_.add_stripe(trial.peer, address.route);
  }
}

void Stripes::handle_tick() {
  for (auto& [rank, peer] : peers_) {
    if (peer.has_traffic && peer.next_trials <= clock_.awake()) try_addresses(rank, peer);
  }
}

/// Trials get rarer while they follow each other, since a link that passes them and then fails
/// stalls tiles each time.
void Stripes::try_addresses(Rank rank, Peer& peer) {
  bool has_tried = false;
  for (Address& address : peer.addresses) {
    if (address.state == Address::State::working ||
        !driver_.start_trial({rank, address.route, /*is_padded=*/true, /*is_for_stripe=*/true})) {
      continue;
    }
    has_tried = true;
    if (address.state == Address::State::retried) {
      address.state = Address::State::dead;
      driver_.report_stripe(rank, address.route, false);
    }
    if (address.state == Address::State::doubted) address.state = Address::State::retried;
  }
  if (!has_tried) return;
  const Duration longest = most_ticks_between_trials * config_.pace();
  if (clock_.awake() - peer.next_trials > longest) peer.pause = {};
  peer.pause = std::clamp(2 * peer.pause, fewest_ticks_between_trials * config_.pace(), longest);
  peer.next_trials = clock_.awake() + peer.pause;
  peer.has_traffic = false;
}

}  // namespace landfall::protocol
