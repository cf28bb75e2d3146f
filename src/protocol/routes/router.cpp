#include "protocol/routes/router.hpp"

#include <algorithm>
#include <bit>

#include "protocol/health/client.hpp"

namespace landfall::protocol {
namespace {

using wire::Purpose;
using wire::Verdict;

/// More than a jumbo frame holds, since a relay's other leg may have a larger MTU than this host.
constexpr std::size_t least_padding_bytes = 9216;
constexpr std::size_t most_padding_bytes = 1 << 20;

// A trial's `session` says which route it takes. From `first_relay` on, it names the relay.
// A chain's is beyond the last rank.
constexpr std::uint64_t directly = static_cast<std::uint64_t>(Route::Kind::direct);
constexpr std::uint64_t by_other_address = static_cast<std::uint64_t>(Route::Kind::other_address);
constexpr std::uint64_t first_relay = static_cast<std::uint64_t>(Route::Kind::detour);

/// With fewer, searches for several peers at once would take turns for longer than sessions wait.
constexpr std::size_t enough_sockets = 128;

Relay::Pair pair_of(const wire::Greeting& request) {
  return std::minmax({request.sender.rank, static_cast<Rank>(request.session)});
}

/// A segment holds at most half of the window, which starts at 64 KiB and takes a while to grow.
std::size_t padding_bytes_for(std::size_t segment_bytes) {
  return segment_bytes > (32 << 10) ? most_padding_bytes
                                    : std::max(2 * segment_bytes, least_padding_bytes);
}

/// That it takes, if all legs are as long as the first.
int round_trips_of(const Pathfinder::Trial& trial) {
  const int end_to_end = trial.is_padded ? 3 : 2;
  return trial.route.kind == Route::Kind::detour ? 3 + 2 * end_to_end : 1 + end_to_end;
}

}  // namespace

Router::Router(const Config& config, const AwakeClock& clock, HealthHost& host, SharedState& shared,
               const Roster& roster, const FailureDetector& detector, const Detours& detours,
               Listener& listener)
    : config_(config),
      clock_(clock),
      host_(host),
      data_sockets_(shared.data_sockets),
      roster_(roster),
      detours_(detours),
      listener_(listener),
      handshakes_(config, clock, shared, health_loop, *this, first_token),
      pathfinder_(config, clock, roster, detector, detours, *this) {}

void Router::note_traffic(Rank peer) {
  pathfinder_.note_traffic(peer);
  stripes_.note_traffic(peer);
}

void Router::note_trouble(Rank peer) {
  pathfinder_.note_trouble(peer);
  stripes_.note_trouble(peer);
}

void Router::note_replaced(Rank rank) {
  pathfinder_.note_replaced(rank);
  stripes_.note_replaced(rank);
}

bool Router::handle_socket(Token token, bool readable) {
  if (token < Relay::first_token) return false;
  if (relay_.handle_socket(token, readable) || handshakes_.handle_socket(token, readable))
    return true;
  if (const auto own = trials_.find(token); own != trials_.end()) finish_trial(own);
  return true;
}

void Router::handle_tick() {
  relay_.handle_tick();
  stripes_.handle_tick();
  handshakes_.handle_tick();
  const Duration patience = 44 * config_.pace();
  handshakes_.abandon([=](const Handshakes::Attempt& attempt) { return attempt.age > patience; });
  std::erase_if(trials_, [&](const auto& entry) {
    return entry.second.connection ? clock_.awake() - entry.second.answered_at > 2 * patience
                                   : !handshakes_.contains(entry.first);
  });
  while (!borrowed_.empty() && sockets() < config_.sockets.routes + borrowed_.size())
    borrowed_.pop_back();
}

void Router::stop() {
  borrowed_.clear();
  handshakes_.clear();
  trials_.clear();
  chained_callers_.clear();
  relay_.clear();
}

// Sockets.

/// Those of splices count against the share for data instead.
std::size_t Router::sockets() const {
  return handshakes_.size() - chained_callers_.size() +
         std::ranges::count_if(trials_, [](auto& entry) { return bool(entry.second.connection); });
}

/// For one more socket, with so many left over. A call that has waited for long gives way.
bool Router::make_room(std::size_t sockets_to_spare) {
  if (host_.is_out_of_descriptors()) return false;
  const auto has_waited = [this](const Handshakes::Attempt& attempt) {
    if (attempt.was_dialled && attempt.purpose == Purpose::relay) return false;
    // A direct trial that has connected may only be waiting for a busy peer, which would then seem
    // unreachable. A caller that is turned away draws no such conclusion.
    const Duration patience =
        (attempt.was_dialled ? 3 : 1) * config_.pace() + 4 * handshakes_.slowness();
    return attempt.age > config_.redial_after() ||
           (attempt.age > patience && !is_connected_direct_trial(attempt));
  };
  while (sockets() + sockets_to_spare >= config_.sockets.routes + borrowed_.size()) {
    if (!handshakes_.evict(has_waited) && !borrow_a_socket() && !end_unfinished_trials())
      return false;
  }
  return true;
}

/// Those whose padding, or the peer's last word, has been lost. False if there is none.
bool Router::end_unfinished_trials() {
  return std::erase_if(trials_, [this](const auto& entry) {
           const OwnTrial& own = entry.second;
           return own.connection &&
                  clock_.awake() - own.answered_at >
                      config_.redial_after() + own.connection->socket().whole_round_trip();
         }) > 0;
}

bool Router::borrow_a_socket() {
  if (config_.sockets.routes + borrowed_.size() >= enough_sockets) return false;
  SocketBudget::Ticket ticket = data_sockets_.take(config_.sockets.data / 2);
  if (!ticket) return false;
  borrowed_.push_back(std::move(ticket));
  return true;
}

// Calls that this rank makes.

wire::Greeting Router::greeting_to(Rank peer, Purpose purpose) const {
  return {.sender = roster_.self(),
          .target_life = roster_[peer].life,
          .target_rank = peer,
          .job_size = roster_.size(),
          .purpose = purpose};
}

bool Router::start_trial(const Pathfinder::Trial& trial) {
  // One is left for callers, or two ranks could turn each other's trials away.
  if (!make_room(1)) return false;
  wire::Greeting greeting = greeting_to(trial.peer, Purpose::trial);
  greeting.session = static_cast<std::uint64_t>(trial.route.kind) +
                     (trial.route.is_chain ? roster_.size() : trial.route.relay.rank);
  greeting.is_retry = trial.is_for_stripe ? 0 : 1;
  Handshakes::Way way = open(
      trial.route, roster_[trial.peer].endpoint, greeting,
      [this](const wire::Endpoint& at) { return host_.dial_for_data(at); }, trial.has_a_choice);
  if (way.opened.socket)
    way.opened.socket->link.is_relayed = trial.route.kind == Route::Kind::detour;
  Padding& padding = paddings_[trial.peer];
  if (!trial.is_padded && clock_.awake() - padding.raised_at > config_.peer_timeout) padding = {};
  wire::Letter letter{greeting, trial.is_padded ? padding_for(trial.peer) : ""};
  const Token token = handshakes_.dial(std::move(way), std::move(letter), host_.random_nonce());
  if (!handshakes_.contains(token)) return true;
  trials_.emplace(token, OwnTrial{trial, clock_.awake()});
  if (trial.route.kind == Route::Kind::call_back)
    listener_.ask_for_call(trial.peer, token, trial.route.far_card);
  return true;
}

bool Router::may_be_busy(Rank peer) const {
  return handshakes_.count([&](const Handshakes::Attempt& attempt) {
    return attempt.rank == peer && is_connected_direct_trial(attempt) &&
           attempt.age < 4 * handshakes_.slowness();
  }) > 0;
}

bool Router::is_in_line_at(Rank peer) const {
  return handshakes_.count([&](const Handshakes::Attempt& attempt) {
    return attempt.rank == peer && is_connected_direct_trial(attempt) &&
           attempt.stage == wire::Handshake::Stage::challenge;
  }) > 0;
}

bool Router::is_connected_direct_trial(const Handshakes::Attempt& attempt) const {
  const auto own = trials_.find(attempt.token);
  return attempt.is_connected && own != trials_.end() && own->second.trial.route.is_direct();
}

void Router::end_trials(Rank peer, bool keeps_direct) {
  std::erase_if(trials_, [&](const auto& entry) {
    const Pathfinder::Trial& trial = entry.second.trial;
    if (trial.peer != peer || trial.is_for_stripe || (keeps_direct && trial.route.is_direct()))
      return false;
    handshakes_.cancel(entry.first);
    return true;
  });
}

std::string Router::padding_for(Rank peer) {
  std::string padding(std::max(paddings_[peer].bytes, least_padding_bytes), ' ');
  return padding;
}

/// On a long path there is no time to start them afresh.
void Router::pad_trials(Rank peer) {
  for (auto own = trials_.begin(); own != trials_.end();) {
    Pathfinder::Trial& trial = own->second.trial;
    const bool needs_it = trial.peer == peer && !trial.is_for_stripe;
    if (needs_it) trial.is_padded = handshakes_.enclose(own->first, padding_for(peer));
    const bool is_too_late = needs_it && !trial.is_padded;
    if (is_too_late) handshakes_.cancel(own->first);
    own = is_too_late ? trials_.erase(own) : std::next(own);
  }
}

void Router::change_route(Rank peer, const Route& route, bool is_news) {
  host_.tell_engine([member = roster_[peer], route, is_news](HealthClient& engine) {
    engine.handle_route(member, route, is_news);
  });
}

void Router::add_stripe(Rank peer, const Route& route) {
  host_.tell_engine([member = roster_[peer], route](HealthClient& engine) {
    engine.handle_stripe(member, route);
  });
}

void Router::report_stripe(Rank peer, const Route& route, bool works) {
  host_.tell_engine([=](HealthClient& engine) { engine.report_stripe(peer, route, works); });
}

void Router::call_back(Rank peer, Token dial, std::uint8_t card) {
  if (!make_room(0)) return;
  wire::Greeting greeting = greeting_to(peer, Purpose::call_back);
  greeting.session = dial;
  handshakes_.dial({host_.dial_for_data(detours_.address_of(peer, card))}, {greeting},
                   host_.random_nonce());
}

void Router::handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) {
  if (mine.purpose == Purpose::relay) return drop_stranded_callers();
  const bool is_direct_trial = mine.purpose == Purpose::trial && mine.session == directly;
  if (is_direct_trial && failure.kind == DialFailure::Kind::busy)
    pathfinder_.note_declined(mine.target_rank);
}

void Router::handle_dial_step(const wire::Greeting& /*mine*/, const Handshakes::Attempt& attempt,
                              const Socket& socket) {
  const auto own = trials_.find(attempt.token);
  if (own == trials_.end()) return;
  // The peer's challenge shows a route, but not yet that large packets pass there.
  const Pathfinder::Trial& trial = own->second.trial;
  report_step(trial, socket, attempt.stage > wire::Handshake::Stage::challenge && !trial.is_padded);
}

void Router::report_step(const Pathfinder::Trial& trial, const Socket& socket,
                         bool has_reached_peer) {
  if (trial.is_for_stripe || trial.route == pathfinder_.route_to(trial.peer)) return;
  const Duration round_trip = socket.round_trip();
  if (round_trip < config_.long_round_trip()) return;
  host_.tell_engine([=, member = roster_[trial.peer]](HealthClient& engine) {
    engine.handle_trial_step(member, round_trip, has_reached_peer);
  });
}

// Calls that it takes.

void Router::accept(std::unique_ptr<Socket> socket) {
  if (!make_room(0)) return Handshakes::turn_away(*socket);
  socket->ticket.reset();
  handshakes_.accept(std::move(socket), true, host_.random_nonce());
}

wire::Letter Router::answer(const wire::Greeting& greeting) {
  const Verdict verdict = judge(greeting);
  return {{.sender = roster_.self(),
           .target_rank = greeting.sender.rank,
           .job_size = roster_.size(),
           .purpose = greeting.purpose,
           .verdict = verdict},
          std::string(verdict == Verdict::accepted ? greeting.report_bytes : 0, ' ')};
}

Verdict Router::judge(const wire::Greeting& greeting) const {
  const wire::Member& sender = greeting.sender;
  // A process that is joining knows no lives yet, and the keeper judges its callers itself.
  if (wire::asks_for_keeper(greeting) && greeting.report_bytes == 0)
    return judge_request_to_relay(greeting);
  if (!wire::is_about_routes(greeting.purpose) || greeting.job_size != roster_.size() ||
      sender.rank >= roster_.size() || greeting.target_life != roster_.self().life ||
      greeting.report_bytes > most_padding_bytes) {
    return Verdict::wrong_peer;
  }
  const bool is_member = roster_.is_current(sender.rank, sender.life) ||
                         sender.generation > roster_[sender.rank].generation;
  if (!is_member) return Verdict::replaced;
  return greeting.purpose == Purpose::relay ? judge_request_to_relay(greeting) : Verdict::accepted;
}

/// A pair needs several connections. So a relay that is filling up turns new pairs away, as long as
/// they have a choice. After that, its connections take turns.
Verdict Router::judge_request_to_relay(const wire::Greeting& greeting) const {
  if (!callee_of(greeting)) return Verdict::wrong_peer;
  const bool is_for_trial = greeting.is_retry != 0;
  if (is_for_trial && roster_.has_left(config_.rank)) return Verdict::left;
  if (std::bit_cast<Onward>(greeting.address).has_a_choice == 0 ||
      relay_.carries(pair_of(greeting)))
    return has_room_to_relay(2) || relay_.can_end_a_turn() ? Verdict::accepted : Verdict::busy;
  return has_room_to_relay(
             std::clamp(config_.max_relayed_sockets, fewest_for_a_pair, sockets_for_a_pair))
             ? Verdict::accepted
             : Verdict::busy;
}

/// The Engine gives back its own connections as relayed ones take their place.
bool Router::has_room_to_relay(std::size_t sockets) const {
  return relayed_sockets() + sockets <= config_.max_relayed_sockets &&
         data_sockets_.used() + 2 <= config_.sockets.data_for_callers();
}

std::optional<wire::Endpoint> Router::callee_of(const wire::Greeting& request) const {
  if (wire::asks_for_keeper(request)) return keeper_;
  if (request.session >= roster_.size() || request.session == config_.rank) return std::nullopt;
  return detours_.address_of(static_cast<Rank>(request.session),
                             std::bit_cast<Onward>(request.address).far_card);
}

// After the handshake.

void Router::handle_greeted(Greeted greeted) {
  if (greeted.was_dialled() && greeted.theirs.verdict != Verdict::accepted)
    return handle_dial_failed(greeted.mine, {DialFailure::Kind::busy, {}, {}});
  if (greeted.mine.purpose == Purpose::trial) return handle_trial(std::move(greeted));
  if (greeted.mine.purpose == Purpose::call_back) return handle_call_back(std::move(greeted));
  greeted.was_dialled() ? join_chain(std::move(greeted)) : put_through(std::move(greeted));
}

/// The caller names no address, so a relay can be made to dial nothing outside its job.
void Router::put_through(Greeted greeted) {
  if (!has_room_to_relay(2) && !relay_.end_a_turn()) return;
  std::unique_ptr<Socket> caller = greeted.connection.release();
  caller->ticket = data_sockets_.take(config_.sockets.data_for_callers());
  SocketBudget::Ticket ticket = data_sockets_.take(config_.sockets.data_for_callers());
  if (!caller->ticket || !ticket) return;
  const wire::Greeting& asked = greeted.theirs;
  const auto target = static_cast<Rank>(asked.session);
  auto onward = std::bit_cast<Onward>(asked.address);
  const std::optional<Route> chain =
      onward.relays > 0 && !wire::asks_for_keeper(asked) ? detours_.chain_to(target) : std::nullopt;
  Opened callee = host_.dial_for_data(chain ? chain->address : callee_of(asked).value());
  if (!callee.socket) return;
  callee.socket->ticket = std::move(ticket);
  if (!chain) return relay_.splice(pair_of(asked), std::move(caller), std::move(callee.socket));

  wire::Greeting passage = wire::passage_for(greeting_to(target, Purpose::relay), chain->relay);
  --onward.relays;
  passage.address = std::bit_cast<std::uint32_t>(onward);
  passage.is_retry = asked.is_retry;
  const Token dial = handshakes_.dial({std::move(callee)}, {passage}, host_.random_nonce());
  if (handshakes_.contains(dial))
    chained_callers_.emplace(dial, ChainedCaller{pair_of(asked), std::move(caller)});
}

void Router::join_chain(Greeted greeted) {
  auto caller = chained_callers_.extract(greeted.connection.token());
  if (caller)
    relay_.splice(caller.mapped().pair, std::move(caller.mapped().socket),
                  greeted.connection.release());
}

void Router::drop_stranded_callers() {
  std::erase_if(chained_callers_,
                [this](auto& entry) { return !handshakes_.contains(entry.first); });
}

void Router::handle_trial(Greeted greeted) {
  if (greeted.was_dialled()) {
    OwnTrial& own = trials_.at(greeted.connection.token());
    own.connection = std::move(greeted.connection);
    own.answered_at = clock_.awake();
    return;
  }
  greeted.connection.hang_up();
  const wire::Greeting& theirs = greeted.theirs;
  if (theirs.is_retry == 0 || !roster_.is_current(theirs.sender.rank, theirs.sender.life)) return;
  if (theirs.report_bytes > least_padding_bytes && theirs.session != directly)
    paddings_[theirs.sender.rank] = {theirs.report_bytes, clock_.awake()};
  std::optional<Rank> relay;
  if (theirs.session >= first_relay) relay = static_cast<Rank>(theirs.session - first_relay);
  if (relay || theirs.session == by_other_address)
    pathfinder_.note_peers_search(theirs.sender.rank, relay, theirs.report_bytes > 0);
}

void Router::finish_trial(std::map<Token, OwnTrial>::iterator own) {
  const auto& [trial, began, connection, answered_at] = own->second;
  if (!connection) return;
  wire::Frame last;
  const iovec into = iovec_of(wire::writable_bytes_of(last));
  const Moved moved = connection->socket().read({&into, 1});
  if (moved.bytes == 0 && moved.error == 0) return;
  const Pathfinder::Trial ended = trial;
  const Duration took = clock_.awake() - began;
  const Duration travel = std::min(took, round_trips_of(trial) * connection->socket().round_trip());
  // Full segments can drown a slow link, so they are tried only once less has passed.
  if (moved.bytes > 0 && trial.is_padded && trial.route.is_direct() &&
      roster_[trial.peer].endpoint.address != roster_.self().endpoint.address) {
    Padding& padding = paddings_[trial.peer];
    padding = {padding.bytes == 0 ? padding_bytes_for(connection->socket().segment_bytes()) : 0,
               clock_.awake()};
  }
  if (moved.bytes > 0) report_step(trial, connection->socket(), true);
  trials_.erase(own);
  if (moved.bytes == 0) return;
  ended.is_for_stripe ? stripes_.note_passed(ended)
                      : pathfinder_.note_passed(ended, travel, took - travel);
}

/// The two ends now swap roles. The asker's token says which of its loops wanted the connection.
void Router::handle_call_back(Greeted greeted) {
  const Token dial = (greeted.was_dialled() ? greeted.mine : greeted.theirs).session;
  const bool is_for_trial = dial >= first_token;
  const Rank peer = greeted.mine.target_rank;
  std::unique_ptr<Socket> socket = greeted.connection.release();
  if (greeted.was_dialled()) {
    if (is_for_trial) return handshakes_.accept(std::move(socket), false, host_.random_nonce());
    return listener_.take_call({std::move(socket)});
  }
  if (is_for_trial) return handshakes_.supply(peer, dial, std::move(socket));
  // On its way to the Engine it counts as a caller's.
  socket->ticket = data_sockets_.take(config_.sockets.data);
  if (!socket->ticket) return;
  host_.tell_engine([peer, dial, socket = std::move(socket)](HealthClient& engine) mutable {
    engine.handle_call_back(peer, dial, std::move(socket));
  });
}

}  // namespace landfall::protocol
