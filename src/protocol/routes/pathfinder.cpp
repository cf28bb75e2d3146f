#include "protocol/routes/pathfinder.hpp"

#include <algorithm>
#include <set>

namespace landfall::protocol {
namespace {

constexpr int ticks_in_a_round = 2;
constexpr int trials_in_a_round = 3;
/// For its first two rounds, and for those of the peer's own search.
constexpr std::size_t sockets_for_a_search = 2 * (1 + std::size_t{trials_in_a_round});
/// About as many as there is time for before a session gives up.
constexpr std::size_t most_relays = 64;
/// Between two calls back, and between two chains.
constexpr std::size_t relays_in_a_row = 7;
/// Trouble that lasts is reported more often than this.
constexpr int ticks_of_trouble = 25;
/// For so long a search takes only a relay that has room to spare.
constexpr int ticks_of_choosing = 8;
/// For so long a search keeps trying a direct route that carries a stream.
constexpr int ticks_for_a_full_link = 25;
/// On a full link, TCP's timeouts may stop a stream for so long.
constexpr int ticks_of_a_gap = 20;
/// A link that dies again within this time has not really healed.
constexpr Duration probation = 1min;

/// Padding would clog a slow link, and is of no use if every route must cross that link.
bool has_other_links(const Roster& roster, Rank peer) {
  return roster.size() > 2 || !routes_by_other_addresses(roster[peer], roster.self()).empty();
}

}  // namespace

void Pathfinder::note_trouble(Rank peer) {
  Path& path = paths_[peer];
  const Time now = clock_.awake();
  if (path.search) {
    path.search->troubled_at = now;
    return;
  }
  // It may stem from the connections that the last search has already dealt with.
  if (now - path.settled_at < 3 * config_.pace()) return;
  // On a long path the first dials seem slow, and another move would start them afresh.
  if (now - path.moved_at < 2 * path.travel) return;
  if (path.route.is_direct()) path.is_padded = false;
  path.search = {.began = now, .troubled_at = now};
  schedule(path, {});
}

/// The peer's slowness then no longer explains the trouble. A slow link shows in the trial's
/// travel.
void Pathfinder::note_overtaking(Rank peer) {
  const auto found = paths_.find(peer);
  if (found == paths_.end() || !has_other_links(roster_, peer) ||
      roster_[peer].endpoint.address == roster_.self().endpoint.address)
    return;
  Path& path = found->second;
  if (path.search && path.is_padded) return;
  if (path.trial_delay >= config_.pace() && path.travel < config_.long_round_trip())
    search_with_padding(peer, path);
}

void Pathfinder::search_with_padding(Rank peer, Path& path) {
  const Time now = clock_.awake();
  driver_.pad_trials(peer);
  path.is_padded = true;
  path.search = {.began = path.search ? path.search->began : now, .troubled_at = now};
  schedule(path, {});
}

void Pathfinder::note_peers_search(Rank peer, std::optional<Rank> relay, bool is_padded) {
  Path& path = paths_[peer];
  if (path.route.is_direct()) note_trouble(peer);
  if (!path.search) return;
  if (relay) path.search->hint = relay;
  if (is_padded && path.search->rounds == 0) path.is_padded = true;
}

void Pathfinder::note_traffic(Rank peer) {
  if (const auto found = paths_.find(peer); found != paths_.end()) found->second.has_traffic = true;
}

void Pathfinder::note_stream(Rank peer) {
  if (const auto found = paths_.find(peer); found != paths_.end())
    found->second.streamed_at = clock_.awake();
}

void Pathfinder::note_passed(const Trial& trial, Duration travel, Duration delay) {
  Path& path = paths_[trial.peer];
  path.travel = travel;
  if (path.is_padded && !trial.is_padded) return;
  // The trouble may be of large packets only. A slow answer explains it as well, and a slow peer
  // must not get further calls from the whole job.
  if (path.search && !path.is_padded && trial.route == path.route && delay < config_.pace() &&
      has_other_links(roster_, trial.peer)) {
    path.trial_delay = delay;
    return search_with_padding(trial.peer, path);
  }
  if (trial.route.is_direct() || !path.route.is_direct()) {
    path.trial_delay = delay;
    const bool stays_away = !trial.route.is_direct() && trial.route == path.route;
    settle(trial.peer, path, trial.route);
    // Its trouble is unexplained, and each such search would put off the return to a healed link.
    if (stays_away) start_trial(trial.peer, path, {});
    return;
  }
  if (!path.search) return;
  std::optional<Route>& found = path.search->found;
  if (found) {
    if (trial.route.kind < found->kind || found->is_chain) found = trial.route;
    return;
  }
  // On a long path a chain may win by a hair, and a later move to one relay would cost seconds.
  if (!trial.route.is_chain || travel < config_.pace()) driver_.end_trials(trial.peer, true);
  // The peer may just have woken, or a cut of all its links have healed.
  if (!start_trial(trial.peer, path, {})) return;
  found = trial.route;
  if (!trial.is_padded) path.search->grace = std::min(travel + delay, config_.longest_hiccup());
  try_better_addresses(trial.peer, path, trial.route.kind);
  if (trial.route.kind == Route::Kind::detour)
    start_trial(trial.peer, path, {Route::Kind::call_back});
  schedule(path, std::clamp(2 * delay, config_.pace(), 20 * config_.pace()));
}

void Pathfinder::note_declined(Rank peer) {
  Path& path = paths_[peer];
  // Any answer is better than a route that passes no trial at all.
  const bool is_stranded =
      path.search && clock_.awake() - path.search->began > config_.redial_after() + path.travel;
  if (path.route.is_direct() ? !path.is_padded : is_stranded) settle(peer, path, {});
}

void Pathfinder::note_departure(Rank rank) {
  for (const auto& [peer, path] : paths_) {
    if (path.route.kind == Route::Kind::detour && path.route.relay.rank == rank) note_trouble(peer);
  }
}

void Pathfinder::note_replaced(Rank rank) {
  driver_.end_trials(rank, false);
  paths_.erase(rank);
}

void Pathfinder::handle_turn() {
  const Time now = clock_.awake();
  if (now < deadline_) return;
  std::erase_if(paths_, [now](const auto& entry) {
    const Path& path = entry.second;
    return path.route.is_direct() && !path.search && now - path.settled_at > probation;
  });
  deadline_ = paths_.empty() ? never : now + 10 * config_.pace();
  for (auto& [peer, path] : paths_) {
    if (path.next_step <= now) take_step(peer, path);
    if (path.next_step > now) deadline_ = std::min(deadline_, path.next_step);
  }
}

void Pathfinder::take_step(Rank peer, Path& path) {
  if (!path.search) {
    if (path.route.is_direct() || !std::exchange(path.has_traffic, false)) return;
    start_trial(peer, path, {});
    try_better_addresses(peer, path, path.route.kind);
    if (path.route.is_chain) try_one_relay(peer, path);
    return schedule(path, time_between_direct_trials(path));
  }
  Search& search = *path.search;
  if (search.grace > Duration::zero() && driver_.is_in_line_at(peer))
    return schedule(path, std::exchange(search.grace, {}));
  // A link that still carries a stream is more likely full than dead. It then loses packets of all
  // routes alike, and one of the many other trials wins the race by luck.
  if (search.found && clock_.awake() - path.streamed_at < ticks_of_a_gap * config_.pace() &&
      clock_.awake() - search.began < ticks_for_a_full_link * config_.pace()) {
    start_trial(peer, path, {});
    return schedule(path, ticks_in_a_round * config_.pace());
  }
  if (search.found) return settle(peer, path, *search.found);
  if (clock_.awake() - search.troubled_at > ticks_of_trouble * config_.pace())
    return settle(peer, path, path.route);
  // The route in use needs the fewest round trips, so it wins without a head start for them. Behind
  // a deep queue, though, early trials would only take the sockets that callers need.
  const bool hurries =
      search.rounds == 0 && (detector_.round_trip() < 9 * config_.tick() ||
                             paths_.size() * sockets_for_a_search <= config_.sockets.routes);
  // If the two ends kept in step, each one's trials could take the sockets for the other's.
  const Duration drift =
      config_.rank > peer && search.rounds > 0 ? config_.pace() / 8 : Duration::zero();
  schedule(path,
           ticks_in_a_round * config_.pace() + drift + (hurries ? 0 : 2) * detector_.round_trip());
  search.rounds == 0 ? try_current_routes(peer, path) : try_other_routes(peer, path);
}

void Pathfinder::try_current_routes(Rank peer, Path& path) {
  if (!start_trial(peer, path, path.route)) return;
  if (!path.route.is_direct()) start_trial(peer, path, {});
  ++path.search->rounds;
  // A route that is slow but works must not lose every race, and win again afterwards.
  path.next_step += std::min(2 * path.trial_delay, config_.connect_timeout());
}

void Pathfinder::try_other_routes(Rank peer, Path& path) {
  Search& search = *path.search;
  // No route leads to a process that has stopped, and the whole job may be waiting for it.
  const bool has_run_since = detector_.silence_of(peer) < clock_.awake() - search.began;
  // Round a dead link, its proofs take one hop more.
  const bool is_suspected =
      detector_.silence_of(peer) >= config_.suspect_after() + 2 * detector_.round_trip();
  if (is_suspected || (search.rounds > 1 && !has_run_since)) return;
  // Among busy hosts every dial is slow, and each search would make that worse.
  if (driver_.may_be_busy(peer)) return;
  // Every route ends in the peer's queue of callers, and more trials would only lengthen that.
  // Between hosts, though, a proxy may have taken the call instead.
  if (roster_[peer].endpoint.address == roster_.self().endpoint.address &&
      driver_.is_in_line_at(peer))
    return;
  if (search.rounds++ % 2 == 1 && search.untried.empty()) {
    search.untried = routes_to(peer, search);
    path.tried_relays.clear();
  }
  for (int trials = 0; trials < trials_in_a_round && !search.untried.empty();
       search.untried.pop_front()) {
    const std::optional<Route> route = fill_in(peer, path, search.untried.front());
    if (!route) continue;
    if (!start_trial(peer, path, *route)) return;
    ++trials;
  }
}

/// A chain ties up several ranks, so one relay goes first. But only a chain keeps to links that are
/// known to work, so it comes before the search has called many hosts. The direct route comes last,
/// since its first trial is still open.
std::deque<Pathfinder::Plan> Pathfinder::routes_to(Rank peer, Search& search) const {
  std::deque<Plan> plans;
  for (const Route& route : routes_by_other_addresses(roster_[peer], roster_.self()))
    plans.push_back({route});
  const std::size_t relays = std::min<std::size_t>(roster_.size() - 2, most_relays);
  for (std::size_t relay = 0; relay <= relays; ++relay) {
    // A peer that the whole job asks at once has no sockets for most of them.
    if (relay % relays_in_a_row == 0)
      plans.push_back(with_cards({Route::Kind::call_back}, peer, search.rows++));
    if (relay % relays_in_a_row == 1)
      plans.push_back({{.kind = Route::Kind::detour, .is_chain = true}});
    if (relay < relays) plans.push_back(with_cards({Route::Kind::detour}, peer, search.rows - 1));
  }
  plans.emplace_back();
  return plans;
}

/// Heartbeats show which cards work only for a few ranks, and only for small packets. So their
/// choice takes turns with every pair of cards, from the last.
Pathfinder::Plan Pathfinder::with_cards(Route route, Rank peer, unsigned turn) const {
  const auto cards =
      static_cast<unsigned>(std::max(wire::endpoints_of(roster_[peer], std::nullopt).size(),
                                     wire::endpoints_of(roster_.self(), std::nullopt).size()));
  turn %= cards * cards + 1;
  if (cards == 1 || turn == 0) return {route};
  const unsigned pair = cards * cards - turn;
  route.far_card = static_cast<std::uint8_t>(1 + pair % cards);
  return {route, 1 + pair / cards};
}

std::optional<Route> Pathfinder::fill_in(Rank peer, const Path& path, const Plan& plan) const {
  const Route& planned = plan.route;
  if (planned.kind != Route::Kind::detour) return planned;
  // Heartbeats show nothing of what a link does to large packets.
  if (planned.is_chain)
    return path.is_padded && !path.route.is_chain ? std::nullopt : detours_.chain_to(peer);
  std::set<Rank> in_use;
  for (const auto& [other, theirs] : paths_) {
    if (theirs.route.has_one_relay() && !theirs.search) in_use.insert(theirs.route.relay.rank);
  }
  std::optional<Route> best = detours_.best_to(peer, [&](Rank rank) {
    using enum Detours::Promise;
    if (path.tried_relays.contains(rank)) return tried;
    if (path.search && rank == path.search->hint) return hinted;
    const auto own = paths_.find(rank);
    if (own != paths_.end() &&
        (own->second.search || own->second.route.kind == Route::Kind::detour))
      return troubled;
    return in_use.contains(rank) ? relaying : unknown;
  });
  if (!best) return best;
  best->address = detours_.address_of(best->relay.rank, plan.near_card);
  best->far_card = planned.far_card;
  return best;
}

void Pathfinder::try_one_relay(Rank peer, Path& path) {
  const std::optional<Route> route = fill_in(peer, path, {{Route::Kind::detour}});
  if (route) start_trial(peer, path, *route);
  if (!route || path.tried_relays.size() >= most_relays) path.tried_relays.clear();
}

bool Pathfinder::start_trial(Rank peer, Path& path, const Route& route) {
  const bool is_pressing =
      route == path.route ||
      (path.search && clock_.awake() - path.search->began > ticks_of_choosing * config_.pace());
  if (!driver_.start_trial({.peer = peer,
                            .route = route,
                            .is_padded = path.is_padded,
                            .has_a_choice = !is_pressing}))
    return false;
  if (route.has_one_relay()) path.tried_relays.insert(route.relay.rank);
  return true;
}

void Pathfinder::try_better_addresses(Rank peer, Path& path, Route::Kind than) {
  if (than <= Route::Kind::other_address) return;
  for (const Route& route : routes_by_other_addresses(roster_[peer], roster_.self()))
    start_trial(peer, path, route);
}

void Pathfinder::settle(Rank peer, Path& path, Route route) {
  const Time now = clock_.awake();
  path.search.reset();
  path.settled_at = now;
  driver_.end_trials(peer, false);
  const Route old = std::exchange(path.route, route);
  const bool has_died = old.is_direct() && !route.is_direct();
  if (has_died) path.relapses = now - path.returned_at < probation ? path.relapses + 1 : 0;
  schedule(path, time_between_direct_trials(path));
  if (route == old) return;
  path.moved_at = now;
  if (route.is_direct()) path.returned_at = now;
  driver_.change_route(peer, route, has_died && path.relapses == 0);
  // The peer would follow on the cards that heartbeats take.
  if (route.kind == Route::Kind::detour && route.far_card == 0)
    driver_.tell_of_detour(peer, route.is_chain ? roster_.size() : route.relay.rank,
                           path.is_padded);
}

void Pathfinder::schedule(Path& path, Duration delay) {
  path.next_step = clock_.awake() + delay;
  deadline_ = std::min(deadline_, path.next_step);
}

/// Each return to a link that then fails again stalls the traffic, so they get rarer.
Duration Pathfinder::time_between_direct_trials(const Path& path) const {
  return 20 * config_.pace() * (1 << std::min(path.relapses, 4U));
}

/// Records take whichever connection either end has dialled, but each end dials for its own tiles.
/// They would wait for a second search, which can be far less lucky than the first.
void Pathfinder::follow(Rank peer, std::uint64_t relay, bool is_padded) {
  Path& path = paths_[peer];
  if (!path.route.is_direct() && !path.search) return;
  const auto is_it = [=](Rank rank) {
    return rank == relay ? Detours::Promise::hinted : Detours::Promise::tried;
  };
  const std::optional<Route> route =
      relay < roster_.size() ? detours_.best_to(peer, is_it) : detours_.chain_to(peer);
  if (!route) return;
  path.is_padded = path.is_padded || is_padded;
  // No trial of its own has shown how long the detour is.
  path.travel = std::max(path.travel, 7 * detector_.round_trip());
  settle(peer, path, *route);
}

}  // namespace landfall::protocol
