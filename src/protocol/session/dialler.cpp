#include "protocol/session/dialler.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>

#include "protocol/bulk/bulk.hpp"
#include "protocol/engine.hpp"
#include "wire/checksum.hpp"

namespace landfall::protocol {
namespace {

using wire::Purpose;
using wire::Verdict;

/// How often to look again while dials or accepts wait for sockets.
constexpr Duration sweep_period = 5ms;
/// In one turn, so that a flood of strangers cannot hold up the heartbeats.
constexpr unsigned max_callers_turned_away = 1024;

std::uint32_t max_handshakes_each_way(const Config& config) {
  return std::min(config.max_sockets / 8, 128U);
}

std::string describe(int error, const Config& config) {
  std::string text = std::generic_category().message(error);
  if (error == EMFILE || error == ENFILE) {
    text += fmt::format(" (raise the descriptor limit, ulimit -n; Landfall uses up to {})",
                        config.max_sockets);
  } else if (error == EADDRNOTAVAIL) {
    text += " (no free port; widen net.ipv4.ip_local_port_range)";
  }
  return text;
}

}  // namespace

void Dialler::dial_control(Peer& peer) {
  engine_.liveness().attend(peer);
  const Vitals& vitals = peer.vitals;
  const bool is_timed = std::min({vitals.asked_at, vitals.stuck_at, vitals.pinged_at}) != never;
  const bool is_urgent =
      is_timed || peer.failed_dials > 0 || (vitals.probing && peer.reputation.doubted());
  if (is_urgent) withdraw_fresh_dial(peer);
  if (std::exchange(peer.dialling, true)) return;
  const Request request{peer.rank(), Purpose::control};
  peer.dial_is_fresh = !is_urgent;
  if (!is_urgent) return fresh_.push_back(request);

  const Duration longest =
      std::min<Duration>(2ms * ((1 << peer.failed_dials) - 1), engine_.config().tick());
  const Duration jittered = longest / 2 + longest * engine_.host().random_nonce().front() / 512;
  retries_.emplace(engine_.now() + jittered, request);
}

/// Ahead of the control dials, but behind its own kind, or those that keep failing would starve it.
void Dialler::dial_bulk(Peer& peer) {
  fresh_.insert(std::ranges::find(fresh_, Purpose::control, &Request::purpose),
                {peer.rank(), Purpose::bulk});
}

void Dialler::withdraw_fresh_dial(Peer& peer) {
  if (!std::exchange(peer.dial_is_fresh, false)) return;
  std::erase(fresh_, Request{peer.rank(), Purpose::control});
  peer.dialling = false;
}

void Dialler::note_failure(Peer& peer) {
  if (peer.failed_dials < 10) ++peer.failed_dials;
}

void Dialler::abandon(Peer& peer, std::optional<Purpose> purpose) {
  if (purpose != Purpose::bulk) withdraw_fresh_dial(peer);
  for (auto next = handshakes_.begin(); next != handshakes_.end();) {
    Handshake& handshake = (next++)->second;
    const auto dial = handshake.dial;
    if (dial && dial->rank == peer.rank() && dial->purpose == purpose.value_or(dial->purpose)) {
      remove(handshake);
      end_dial(*dial, false);
    } else if (purpose != Purpose::control && handshake.supplies == &peer) {
      remove(handshake);
    }
  }
}

bool Dialler::insist_on_own_dial(const Peer& peer) {
  if (!peer.dialling) return false;
  for (auto& [token, handshake] : handshakes_) {
    if (handshake.awaits == Handshake::Awaits::answer &&
        handshake.dial == Request{peer.rank(), Purpose::control}) {
      return !std::exchange(handshake.was_insisted_on, true);
    }
  }
  return false;
}

Duration Dialler::patience(Duration least) const {
  return std::clamp(4 * slowest_, least, engine_.config().peer_timeout);
}

void Dialler::note_success(const Handshake& handshake) {
  slowest_ = std::max(slowest_, engine_.now() - handshake.started);
  (handshake.dial ? answered_at_ : admitted_at_) = engine_.now();
}

bool Dialler::needs_sockets() const {
  const bool dials_wait =
      !fresh_.empty() || (!retries_.empty() && retries_.begin()->first <= engine_.now());
  return dials_wait && !has_socket_to_spare() &&
         answered_at_ <= engine_.now() - engine_.config().tick();
}

/// It goes a little past the count at which spare connections are retired, so that they make room.
bool Dialler::has_socket_to_spare() const {
  return engine_.host().open_sockets() < engine_.config().max_sockets * 13 / 16;
}

void Dialler::handle_tick(Duration lateness) {
  // A handshake takes several turns at each end, so late ticks foretell slow ones. One is a pause.
  const Duration steady_lateness = std::min(lateness, std::exchange(last_lateness_, lateness));
  slowest_ = std::max(slowest_ - slowest_ / 32, 4 * steady_lateness);
  // A dial stays a probe for as long as it hangs, whatever has been heard or posted since it began.
  for (const auto& [token, handshake] : handshakes_) {
    if (!handshake.dial || handshake.dial->purpose != Purpose::control) continue;
    Peer& peer = engine_.peer(handshake.dial->rank);
    if (!peer.link) engine_.liveness().note_dialled(peer);
  }
}

void Dialler::handle_turn() {
  const Time now = engine_.now();
  if (now >= next_sweep_ && !handshakes_.empty()) {
    next_sweep_ = now + sweep_period;
    expire();
  }
  while ((can_dial_fresh() || can_retry()) && make_room_for_dial()) start(next_due());
  if (!accepting_ && now >= accept_again_at_) {
    engine_.host().set_accepting(accepting_ = true);
    handle_listener();
  }

  deadline_ = retries_.empty() ? never : retries_.begin()->first;
  if (!fresh_.empty() || deadline_ <= now || !accepting_) deadline_ = now + sweep_period;
}

bool Dialler::can_dial_fresh() const {
  return !fresh_.empty() && engine_.host().open_sockets() < engine_.config().max_sockets * 7 / 8;
}

/// Time spent waiting for a socket would count against the peer, so a retry may take the last ones.
bool Dialler::can_retry() const {
  return !retries_.empty() && retries_.begin()->first <= engine_.now() &&
         engine_.host().open_sockets() + 1 < engine_.config().max_sockets;
}

/// First dials and retries take turns, so that neither a rush nor a dead rack starves the other.
Dialler::Request Dialler::next_due() {
  retry_next_ = !retry_next_;
  if (can_retry() && (retry_next_ || !can_dial_fresh())) {
    return retries_.extract(retries_.begin()).mapped();
  }
  const Request request = fresh_.front();
  fresh_.pop_front();
  if (request.purpose == Purpose::control) engine_.peer(request.rank).dial_is_fresh = false;
  return request;
}

/// Dials that nobody answers must not keep their slots from the rest, whose peers are not timed
/// until they are dialled. Where there are many, spare sockets serve as further slots.
bool Dialler::make_room_for_dial() {
  const Config& config = engine_.config();
  const std::uint32_t slots = max_handshakes_each_way(config);
  if (dials_ < slots) return true;
  Handshake* oldest = nullptr;
  std::uint32_t unanswered = 0;
  for (auto& [token, handshake] : handshakes_) {
    const Duration age = engine_.now() - handshake.started;
    if (age < config.tick() / 2) break;
    if (!handshake.dial || (age <= patience(config.connect_timeout()) &&
                            handshake.connection.socket().is_connected())) {
      continue;
    }
    if (oldest == nullptr) oldest = &handshake;
    if (dials_ >= config.max_sockets / 2 || !has_socket_to_spare()) break;
    if (++unanswered > slots / 2) return true;
  }
  if (oldest != nullptr) fail(*oldest, ETIMEDOUT);
  return oldest != nullptr;
}

void Dialler::start(Request request) {
  Peer& peer = engine_.peer(request.rank);
  const bool is_control = request.purpose == Purpose::control;
  // The reason for it may have passed while the request waited.
  const bool is_wanted = peer.link || engine_.links().is_wanted(peer);
  if (is_control ? !is_wanted || !engine_.sessions().may_dial(peer) : !peer.is_live()) {
    return end_dial(request, false);
  }
  if (is_control) engine_.liveness().note_dialled(peer);
  Opened opened = engine_.host().dial(peer.member.endpoint);
  if (opened.socket) {
    add(std::move(opened), request);
  } else {
    end_dial(request, false);
    engine_.liveness().note_dial_failed(peer, opened.error,
                                        describe(opened.error, engine_.config()));
  }
}

Dialler::Handshake& Dialler::add(Opened opened, std::optional<Request> dial) {
  if (dial) ++dials_;
  const Token token = ++last_token_;
  Handshake handshake{.connection = Connection(std::move(opened.socket), token),
                      .awaits = dial ? Handshake::Awaits::challenge : Handshake::Awaits::greeting,
                      .dial = dial,
                      .started = engine_.now(),
                      .nonce = engine_.host().random_nonce()};
  return handshakes_.emplace(token, std::move(handshake)).first->second;
}

void Dialler::handle_listener() {
  const Config& config = engine_.config();
  for (;;) {
    if (handshakes_.size() - dials_ >= max_handshakes_each_way(config)) {
      // A member answers in a moment, so the oldest is most likely a stranger.
      Handshake& oldest =
          std::ranges::find_if(handshakes_, [](auto& entry) { return !entry.second.dial; })->second;
      if (engine_.now() - oldest.started < patience(config.tick())) break;
      remove(oldest);
    }
    // One socket stays free for turning callers away, and one for a retry.
    if (engine_.host().open_sockets() + 2 >= config.max_sockets) break;
    Opened opened = engine_.host().accept();
    if (!opened.socket && opened.error == 0) {
      queue_since_ = never;
      return;
    }
    if (!opened.socket) {
      engine_.warn_rarely("cannot accept a connection: " + describe(opened.error, config));
      break;
    }
    Handshake& handshake = add(std::move(opened), std::nullopt);
    write(handshake, wire::bytes_of(wire::make_challenge(handshake.nonce)));
  }
  accept_again_at_ = engine_.now() + sweep_period;
  engine_.host().set_accepting(accepting_ = false);
  queue_since_ = std::min(queue_since_, engine_.now());
  // A node that admits nobody is stuck and not busy, and its callers should time out.
  if (engine_.now() - queue_since_ >= config.turn_away_after() && admitted_at_ >= queue_since_) {
    turn_callers_away();
  }
}

/// The kernel's queue is silent, so whoever waits long in it would take this node for dead.
void Dialler::turn_callers_away() {
  const auto signal =
      wire::make_challenge(wire::busy_signal(engine_.config().secret, engine_.self().member.life));
  const iovec part = iovec_of(wire::bytes_of(signal));
  for (unsigned i = 0; i < max_callers_turned_away; ++i) {
    const Opened opened = engine_.host().accept();
    if (!opened.socket) {
      queue_since_ = never;
      return;
    }
    opened.socket->write({&part, 1});
  }
}

void Dialler::expire() {
  const Config& config = engine_.config();
  for (auto next = handshakes_.begin(); next != handshakes_.end();) {
    const Token token = next->first;
    Handshake& handshake = next->second;
    const Duration age = engine_.now() - handshake.started;
    if (age < config.connect_timeout()) return;
    // A fresh dial gets through a healed path sooner than TCP's own backed-off retries would.
    if (age > (handshake.dial ? patience(config.redial_after()) : config.peer_timeout) ||
        (handshake.dial && !handshake.connection.socket().is_connected())) {
      fail(handshake, ETIMEDOUT);
    }
    next = handshakes_.upper_bound(token);
  }
}

void Dialler::handle_socket(Token token, bool readable) {
  auto found = handshakes_.find(token);
  if (found != handshakes_.end()) write(found->second, {});
  found = handshakes_.find(token);
  if (found != handshakes_.end() && readable) advance(found->second);
}

void Dialler::advance(Handshake& handshake) {
  using Awaits = Handshake::Awaits;
  if (handshake.awaits == Awaits::last_write) return fail(handshake, EPROTO);
  // It reads no further than its own part, since what follows belongs to the next owner.
  const std::size_t wanted =
      handshake.awaits == Awaits::challenge ? sizeof(wire::Challenge) : sizeof(wire::Greeting);
  const iovec rest =
      iovec_of(std::span(handshake.input).first(wanted).subspan(handshake.input_bytes));
  const Moved moved = handshake.connection.socket().read({&rest, 1});
  if (moved.error != 0) return fail(handshake, moved.error);
  handshake.input_bytes += moved.bytes;
  if (handshake.input_bytes < wanted) return;

  handshake.input_bytes = 0;
  if (handshake.awaits == Awaits::challenge) return handle_challenge(handshake);
  if (handshake.awaits == Awaits::answer) return handle_answer(handshake);
  handle_greeting(handshake);
}

void Dialler::handle_challenge(Handshake& handshake) {
  const auto challenge = wire::load<wire::Challenge>(handshake.input);
  if (const auto fault = wire::fault_in(challenge); !fault.empty()) {
    return fail(handshake, EPROTO, fault);
  }
  const Request request = *handshake.dial;
  Peer& peer = engine_.peer(request.rank);
  if (challenge.nonce == wire::busy_signal(engine_.config().secret, peer.member.life)) {
    remove(handshake);
    if (request.purpose == Purpose::control) engine_.liveness().note_busy(peer);
    return end_dial(request, true);
  }
  wire::Greeting greeting = engine_.sessions().greet(peer, request.purpose);
  greeting.nonce = handshake.nonce;
  wire::sign(greeting, engine_.config().secret, challenge.nonce);
  handshake.session = greeting.session;
  handshake.awaits = Handshake::Awaits::answer;
  write(handshake, wire::bytes_of(greeting));
}

void Dialler::handle_answer(Handshake& handshake) {
  const auto answer = wire::load<wire::Greeting>(handshake.input);
  if (!wire::is_signed(answer, engine_.config().secret, handshake.nonce) || answer.is_answer == 0) {
    return fail(handshake, EPROTO, "its answer lacks the job's secret");
  }
  note_success(handshake);
  const Request request = *handshake.dial;
  if (answer.sender.rank != request.rank) {
    return fail(handshake, ECONNREFUSED,
                fmt::format("rank {} has its address", answer.sender.rank));
  }
  Peer& peer = engine_.peer(request.rank);
  Handshake done = remove(handshake);
  const bool accepted =
      engine_.sessions().handle_answer(peer, answer, request.purpose, done.session);
  if (request.purpose == Purpose::control) {
    end_dial(request, true);
    if (!accepted) return note_failure(peer);
    engine_.links().attach(peer, std::move(done.connection));
  } else if (accepted) {
    engine_.tell_bulk(
        [rank = peer.rank(), connection = done.connection.hand_over()](Bulk& bulk) mutable {
          bulk.puller().add_stream(rank, std::move(connection));
        });
  } else {
    end_dial(request, true);
  }
}

void Dialler::handle_greeting(Handshake& handshake) {
  const auto greeting = wire::load<wire::Greeting>(handshake.input);
  if (!wire::is_signed(greeting, engine_.config().secret, handshake.nonce) ||
      greeting.is_answer != 0) {
    return fail(handshake, EPROTO);
  }
  note_success(handshake);
  std::string report;
  wire::Greeting answer = engine_.sessions().answer(greeting, report);
  const auto report_bytes = std::as_bytes(std::span(report));
  answer.report_bytes = static_cast<std::uint32_t>(report.size());
  answer.report_checksum = wire::checksum(report_bytes);
  wire::sign(answer, engine_.config().secret, greeting.nonce);
  handshake.connection.hold(wire::bytes_of(answer));

  if (answer.verdict == Verdict::accepted && greeting.purpose == Purpose::control) {
    Peer& peer = engine_.peer(greeting.sender.rank);
    engine_.links().attach(peer, remove(handshake).connection);
    return abandon(peer, Purpose::control);
  }
  if (answer.verdict == Verdict::accepted && greeting.purpose == Purpose::bulk) {
    handshake.supplies = &engine_.peer(greeting.sender.rank);
  }
  handshake.awaits = Handshake::Awaits::last_write;
  write(handshake, report_bytes);
}

void Dialler::write(Handshake& handshake, std::span<const std::byte> bytes) {
  if (const int error = handshake.connection.write(bytes)) return fail(handshake, error);
  handshake.connection.await_writable(handshake.connection.holds_output());
  if (handshake.awaits != Handshake::Awaits::last_write || handshake.connection.holds_output())
    return;

  Handshake done = remove(handshake);
  if (done.supplies == nullptr) return;
  engine_.tell_bulk(
      [rank = done.supplies->rank(), connection = done.connection.hand_over()](Bulk& bulk) mutable {
        bulk.supplier().add_stream(rank, std::move(connection));
      });
}

Dialler::Handshake Dialler::remove(Handshake& handshake) {
  if (handshake.dial) --dials_;
  return std::move(handshakes_.extract(handshake.connection.token()).mapped());
}

void Dialler::fail(Handshake& handshake, int error, const std::string& why) {
  const std::optional<Request> dial = remove(handshake).dial;
  if (!dial) return;
  end_dial(*dial, false);
  engine_.liveness().note_dial_failed(engine_.peer(dial->rank), error,
                                      why.empty() ? describe(error, engine_.config()) : why);
}

void Dialler::end_dial(Request request, bool answered) {
  if (request.purpose == Purpose::bulk) {
    return engine_.tell_bulk([rank = request.rank, answered](Bulk& bulk) {
      bulk.puller().handle_dial_failed(rank, answered);
    });
  }
  Peer& peer = engine_.peer(request.rank);
  peer.dialling = false;
  engine_.links().mark_dirty(peer);
}

}  // namespace landfall::protocol
