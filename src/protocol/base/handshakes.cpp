#include "protocol/base/handshakes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

namespace landfall::protocol {
namespace {

using Kind = DialFailure::Kind;
using Stage = wire::Handshake::Stage;

/// A member's thread may wait long for a core, so only a shortage of sockets ends its call sooner.
constexpr Duration patience_with_callers = 15s;

/// A relay's refusal must not pass for the peer's, which would show that its process is gone.
DialFailure failure_of_relay(const wire::Greeting& passage, DialFailure failure) {
  if (failure.kind == Kind::local) return failure;
  return {Kind::broken, fmt::format("rank {} does not relay: {}", passage.target_rank, failure.why),
          failure.fault};
}

}  // namespace

DialFailure DialFailure::of(int error, Fault fault) {
  DialFailure failure{Kind::local, std::generic_category().message(error), fault};
  if (error == EMFILE || error == ENFILE) {
    failure.why += " (raise the descriptor limit, ulimit -n)";
  } else if (error == EADDRNOTAVAIL) {
    failure.why += " (no free port; widen net.ipv4.ip_local_port_range)";
  } else if (error != ENOBUFS && error != ENOMEM) {
    failure.kind = error == ECONNREFUSED ? Kind::refused : Kind::broken;
  }
  return failure;
}

Token Handshakes::dial(Way way, wire::Letter letter, const wire::Nonce& nonce, Token first) {
  if (!way.opened.socket) {
    DialFailure failure = DialFailure::of(way.opened.error, Fault::at(clock_.awake()));
    if (way.passage) failure = failure_of_relay(*way.passage, failure);
    if (first == 0) owner_.handle_dial_failed(letter.greeting, failure);
    return 0;
  }
  Pending& added =
      add(std::move(way.opened.socket), {config_.secret, nonce, std::move(letter)}, true, first);
  added.may_overtake = way.may_overtake;
  if (way.passage) {
    // With the same nonce, the relay's answer would be signed as the peer's has to be.
    wire::Nonce other = nonce;
    other.back() ^= 1;
    added.passage =
        std::make_unique<wire::Handshake>(config_.secret, other, wire::Letter{*way.passage});
  }
  const Token token = added.connection.token();
  advance(added, false);
  return token;
}

void Handshakes::supply(Rank peer, Token dial, std::unique_ptr<Socket> socket) {
  Pending* const pending = find(dial);
  if (pending == nullptr || !pending->was_dialled || pending->is_connected ||
      pending->handshake.sent().greeting.target_rank != peer) {
    return;
  }
  pending->connection.replace_socket(std::move(socket));
  advance(*pending, false);
}

bool Handshakes::enclose(Token dial, std::string report) {
  Pending* const pending = find(dial);
  if (pending == nullptr || pending->handshake.stage() != Stage::challenge) return false;
  pending->handshake.enclose(std::move(report));
  return true;
}

void Handshakes::accept(std::unique_ptr<Socket> socket, bool has_knocked,
                        const wire::Nonce& nonce) {
  const auto answer = [this](const wire::Greeting& greeting) { return owner_.answer(greeting); };
  Pending& added = add(std::move(socket), {config_.secret, nonce, answer, has_knocked}, false, 0);
  // A loop serves its sockets in the order in which they became ready, but the listener's turn is
  // that of its oldest caller. So a challenge goes to the back, or it could overtake an answer.
  has_slow_caller() ? added.connection.await_writable(true) : advance(added, false);
}

void Handshakes::turn_away(Socket& socket) {
  const wire::Challenge signal = wire::busy_signal();
  const iovec part = iovec_of(wire::bytes_of(signal));
  socket.write({&part, 1});
}

Handshakes::Pending& Handshakes::add(std::unique_ptr<Socket> socket, wire::Handshake handshake,
                                     bool was_dialled, Token first) {
  if (was_dialled) ++dials_;
  const Token token = ++last_token_;
  if (first != 0) find(first)->rival = token;
  Pending pending{Connection(std::move(socket), token, loop_), std::move(handshake), clock_.now(),
                  was_dialled, first};
  pending.connection.write_from(wire::first_position(pending.handshake.nonce()));
  return pending_.emplace(token, std::move(pending)).first->second;
}

/// Whether a caller has had its challenge for so long that it may have dialled a rival.
bool Handshakes::has_slow_caller() const {
  return std::ranges::any_of(pending_, [this](const auto& entry) {
    return !entry.second.was_dialled && clock_.awake() - entry.second.began.awake > config_.pace();
  });
}

Handshakes::Pending* Handshakes::find(Token token) {
  const auto found = pending_.find(token);
  return found == pending_.end() ? nullptr : &found->second;
}

bool Handshakes::handle_socket(Token token, bool readable) {
  Pending* const pending = find(token);
  if (pending != nullptr) advance(*pending, readable);
  return pending != nullptr;
}

/// A dial has connected, or has its challenge.
void Handshakes::note_step(Pending& pending) {
  drop_rival(pending);
  Pending* const first = find(pending.first);
  if (first != nullptr &&
      (!first->is_connected || first->handshake.stage() < pending.handshake.stage())) {
    first->rival = pending.first = 0;
    // It counts as no attempt. But if faults follow, the trouble began with it.
    const Pending lost = remove(*first);
    owner_.handle_dial_failed(
        lost.handshake.sent().greeting,
        {Kind::overdue, "a call was not answered", {lost.began.awake, lost.began.awake, 0}});
  }
  // The path's length says nothing about how busy the hosts are.
  if (std::exchange(pending.is_connected, true))
    note_delay(clock_.awake() - pending.began.awake -
               pending.connection.socket().whole_round_trip());
  // The challenge can come before the knock has gone, so both steps may show at once.
  if (pending.handshake.stage() != Stage::challenge)
    pending.is_waiting = pending.first != 0 || pending.may_overtake;
  restart_wait(pending);
}

void Handshakes::restart_wait(Pending& pending) {
  owner_.handle_dial_step(pending.handshake.sent().greeting, attempt_of(pending),
                          pending.connection.socket());
  pending.began = clock_.now();
}

/// One delay may be a pause, so it takes a few to have much effect.
void Handshakes::note_delay(Duration delay) {
  slowness_ = std::max(
      slowness_, std::min({delay, 2 * slowness_ + config_.pace() / 4, config_.longest_turn()}));
}

bool Handshakes::must_wait(const Pending& pending) const {
  const Duration wait = std::min(4 * slowness_, patience_with_callers / 2);
  return pending.is_waiting && clock_.awake() - pending.began.awake + config_.pace() < wait;
}

bool Handshakes::may_add_load() {
  if (clock_.awake() - added_load_at_ + 3 * config_.pace() < 10 * slowness_) return false;
  added_load_at_ = clock_.awake();
  return true;
}

void Handshakes::drop_rival(Pending& pending) {
  if (Pending* const rival = find(pending.rival)) remove(*rival);
}

void Handshakes::advance(Pending& pending, bool readable) {
  pending.passage ? advance_passage(pending, readable) : advance_handshake(pending, readable);
}

void Handshakes::advance_passage(Pending& pending, bool readable) {
  wire::Handshake& passage = *pending.passage;
  Connection& connection = pending.connection;
  const auto give_up = [&](std::string why) {
    fail(pending,
         failure_of_relay(passage.sent().greeting,
                          {Kind::broken, std::move(why), {clock_.awake(), pending.began.awake}}));
  };
  const Stage stage = passage.stage();
  const bool was_connecting = stage == Stage::challenge && connection.holds_output();
  int error = readable ? read(connection, passage) : 0;
  if (passage.stage() == Stage::failed) return give_up(passage.problem());
  // The time to connect is for one round trip, and the relay takes three.
  if (stage == Stage::challenge && passage.stage() == Stage::greeting) restart_wait(pending);
  if (passage.finished() && passage.received().greeting.verdict == wire::Verdict::accepted) {
    pending.passage.reset();
    return advance_handshake(pending, false);
  }
  if (passage.stage() == Stage::done &&
      passage.received().greeting.verdict == wire::Verdict::busy) {
    // Connections take turns at a full relay, so this is a wait in line and counts as no attempt.
    const Time began = pending.began.awake;
    return fail(pending, failure_of_relay(passage.sent().greeting,
                                          {Kind::broken, "it is full", {began, began, 0}}));
  }
  if (passage.stage() >= Stage::done) return give_up("it has no room");
  connection.hold(passage.output());
  passage.wrote(passage.output().size());
  if (error == 0) error = connection.write();
  if (error != 0) return give_up(std::generic_category().message(error));
  if (was_connecting && !connection.holds_output()) restart_wait(pending);
  connection.await_writable(connection.holds_output());
}

void Handshakes::advance_handshake(Pending& pending, bool readable) {
  wire::Handshake& handshake = pending.handshake;
  Connection& connection = pending.connection;
  const Stage stage = handshake.stage();
  int error = readable ? read(connection, handshake) : 0;
  const bool has_read_error = error != 0;
  if (handshake.stage() == Stage::busy) return fail(pending, Kind::busy, "it is busy");
  if (handshake.stage() == Stage::failed) return fail(pending, Kind::broken, handshake.problem());
  if (pending.was_dialled && stage == Stage::challenge && handshake.stage() != stage)
    note_step(pending);
  // The first dial's answer may be among this turn's events too.
  if (error == 0 && (must_wait(pending) || (pending.is_waiting && pending.first != 0 && readable)))
    return connection.await_writable(false);
  if (Pending* const first = find(pending.first);
      std::exchange(pending.is_waiting, false) && first) {
    say_goodbye(*first);
    return fail(*first, {Kind::broken, "the handshake was not answered, although a later call was",
                         Fault::at(first->began.awake)});
  }

  connection.hold(handshake.output());
  handshake.wrote(handshake.output().size());
  const bool is_done = handshake.stage() == Stage::done;
  // On these, the answer shares a packet with the first frame.
  const wire::Greeting& mine = handshake.sent().greeting;
  if (is_done && mine.verdict == wire::Verdict::accepted &&
      (mine.purpose == wire::Purpose::control || mine.purpose == wire::Purpose::health)) {
    return finish(pending);
  }
  // If the far end has hung up, what it said last is still to be read.
  if (error == 0) error = connection.write();
  if ((error == EPIPE || error == ECONNRESET) && !handshake.input().empty() && !has_read_error) {
    return connection.await_writable(false);
  }
  if (error != 0) {
    return fail(pending, DialFailure::of(error, {clock_.awake(), pending.began.awake}));
  }
  if (pending.was_dialled && !pending.is_connected && !connection.holds_output())
    note_step(pending);
  connection.await_writable(connection.holds_output());
  if (is_done && !connection.holds_output()) finish(pending);
}

/// It reads no further than the handshake, since what follows belongs to the next owner.
int Handshakes::read(const Connection& connection, wire::Handshake& handshake) {
  const iovec wanted = iovec_of(handshake.input());
  if (wanted.iov_len == 0) return EPROTO;
  const Moved moved = connection.socket().read({&wanted, 1});
  handshake.read(moved.bytes);
  return moved.error;
}

void Handshakes::finish(Pending& pending) {
  Pending done = remove(pending);
  const wire::Greeting& mine = done.handshake.sent().greeting;
  if (!done.was_dialled && mine.verdict != wire::Verdict::accepted) return;
  if (mine.purpose == wire::Purpose::control || mine.purpose == wire::Purpose::bulk)
    done.connection.socket().count_for(mine.target_rank);
  done.connection.read_from(wire::first_position(done.handshake.received().greeting.nonce));
  owner_.handle_greeted({std::move(done.connection), mine, done.handshake.received().greeting,
                         std::move(done.handshake.received().report), done.began});
}

void Handshakes::handle_tick() {
  slowness_ = slowness_ * 19 / 20;
  note_delay(clock_.awake() - std::exchange(ticked_at_, clock_.awake()) - config_.pace());
  for (auto next = pending_.begin(); next != pending_.end();) {
    const Token token = next->first;
    if (next->second.is_waiting) {
      advance(next->second, false);
    } else if (next->second.first == 0) {
      check(next->second);
    }
    next = pending_.upper_bound(token);
  }
}

void Handshakes::check(Pending& pending) {
  const Time now = clock_.awake();
  const Duration age = now - pending.began.awake;
  if (!pending.was_dialled) {
    if (age >= patience_with_callers) remove(pending);
    return;
  }
  Pending* const rival = find(pending.rival);
  if (rival != nullptr && rival->is_waiting) return;
  const Pending& newest = rival != nullptr ? *rival : pending;
  const Pending& judged = pending.is_connected ? newest : pending;
  if (!judged.is_connected && now - judged.began.awake >= 22 * config_.pace()) {
    // TCP has repeated the call after a second, so this counts as two attempts.
    const Time last_attempt = std::max(judged.began.awake + 10 * config_.tick(),
                                       pending.rival_began - shared_.round_trip.load());
    const Fault fault{pending.began.awake, last_attempt, 2};
    if (now - judged.began.awake >= config_.connect_timeout())
      return fail(pending, {Kind::broken, "the connection timed out", fault});
    // A longer timeout keeps the dial, but the peer's may be shorter.
    if (now - pending.asked_at >= config_.redial_after()) {
      pending.asked_at = now;
      owner_.handle_dial_failed(pending.handshake.sent().greeting,
                                {Kind::overdue,
                                 "the call is not answered",
                                 {pending.began.awake, now - config_.redial_after()}});
    }
  }
  // A new call gets through a healed path sooner than TCP's own backed-off retries would.
  const wire::Greeting& mine = pending.handshake.sent().greeting;
  const bool is_first_try = judged.is_connected && mine.is_retry == 0;
  const Duration patience = stretch(is_first_try ? config_.redial_after() : 4 * config_.pace());
  if (now - newest.began.awake < patience || now - newest.asked_at < 4 * config_.pace()) return;
  if (pending.is_connected && (!newest.is_connected || !may_add_load())) return;
  // Nothing is judged by a call for heartbeats.
  if (rival == nullptr || !rival->is_connected || mine.purpose == wire::Purpose::health)
    return replace_rival(pending);
  if (rival->connection.socket().acknowledged_bytes() == 0) return fail_rival(pending, *rival);
  // That may be the peer's own kernel, and the peer merely slow.
  rival->asked_at = now;
  owner_.ask_about_call(wire::Greeting(mine), rival->connection.token());
}

void Handshakes::replace_rival(Pending& pending) {
  if (const Pending* const rival = find(pending.rival); rival != nullptr && !rival->is_connected)
    pending.rival_began = rival->began.awake;
  drop_rival(pending);
  owner_.dial_rival(wire::Greeting(pending.handshake.sent().greeting), pending.connection.token(),
                    pending.is_connected);
}

void Handshakes::fail_rival(Pending& pending, const Pending& rival) {
  owner_.handle_dial_failed(pending.handshake.sent().greeting,
                            {Kind::overdue,
                             "the call connects, but no answer gets through",
                             {pending.began.awake, rival.began.awake}});
  replace_rival(pending);
}

bool Handshakes::is_ignored_by(Rank rank) const {
  return std::ranges::any_of(pending_, [rank](const auto& entry) {
    const Pending& pending = entry.second;
    return pending.is_connected && pending.handshake.stage() == Stage::challenge &&
           pending.handshake.sent().greeting.target_rank == rank &&
           pending.connection.socket().acknowledged_bytes() > 0;
  });
}

bool Handshakes::has_challenged_all() const {
  return std::ranges::all_of(pending_, [](const auto& entry) {
    return entry.second.was_dialled || entry.second.handshake.output().empty();
  });
}

void Handshakes::handle_challenge_lost(Rank rank, Token rival) {
  // The challenge may be among this turn's events.
  if (const Pending* const asked = find(rival); asked != nullptr && asked->first != 0) {
    handle_socket(asked->first, true);
    handle_socket(rival, true);
  }
  const Pending* const asked = find(rival);
  if (asked != nullptr && asked->first != 0 && asked->handshake.stage() == Stage::challenge &&
      asked->handshake.sent().greeting.target_rank == rank) {
    fail_rival(*find(asked->first), *asked);
  }
}

Handshakes::Attempt Handshakes::attempt_of(const Pending& pending) const {
  const wire::Greeting& mine = pending.handshake.sent().greeting;
  const Stage stage = pending.handshake.stage();
  const bool is_known = pending.was_dialled || stage > Stage::greeting;
  return {is_known ? std::optional(mine.target_rank) : std::nullopt,
          mine.purpose,
          stage,
          pending.was_dialled,
          pending.is_connected,
          clock_.awake() - pending.began.awake,
          pending.connection.token(),
          pending.is_waiting};
}

std::size_t Handshakes::count(Choice choice) const {
  return std::ranges::count_if(pending_,
                               [&](const auto& entry) { return choice(attempt_of(entry.second)); });
}

bool Handshakes::evict(Choice choice) {
  for (auto& [token, pending] : pending_) {
    if (!choice(attempt_of(pending))) continue;
    say_goodbye(pending);
    fail(pending, Kind::withdrawn, {});
    return true;
  }
  return false;
}

bool Handshakes::time_out_early() {
  for (auto& [token, pending] : pending_) {
    if (!pending.was_dialled || pending.is_connected || pending.first != 0) continue;
    const Duration patience = 4 * config_.tick() + slowness_ + shared_.round_trip.load();
    if (clock_.awake() - pending.began.awake < patience) return false;
    fail(pending, {Kind::broken, "the connection timed out", Fault::at(pending.began.awake)});
    return true;
  }
  return false;
}

void Handshakes::abandon(Choice choice) {
  while (evict(choice)) {
  }
}

void Handshakes::give_way(Rank rank) {
  for (auto next = pending_.begin(); next != pending_.end();) {
    const Token token = next->first;
    const Attempt attempt = attempt_of(next->second);
    // It counts as no attempt. But if the new route fails too, the trouble began with it.
    if (const Time began = next->second.began.awake; attempt.was_dialled && attempt.rank == rank) {
      say_goodbye(next->second);
      fail(next->second, {Kind::broken, "a call was not answered", {began, began, 0}});
    }
    next = pending_.upper_bound(token);
  }
}

void Handshakes::cancel(Token token) {
  if (Pending* const pending = find(token)) remove(*pending);
}

/// The other end would take a bare hang-up for a fault.
void Handshakes::say_goodbye(Pending& pending) {
  Connection& connection = pending.connection;
  const Stage stage = pending.handshake.stage();
  if (stage > Stage::greeting || connection.holds_output() || pending.is_waiting) return;
  if (!pending.was_dialled) return turn_away(connection.socket());
  if (stage == Stage::greeting && pending.handshake.sent().greeting.purpose != wire::Purpose::bulk)
    connection.hang_up();
}

void Handshakes::fail(Pending& pending, Kind kind, std::string why) {
  fail(pending, {kind, std::move(why), {clock_.awake(), pending.began.awake}});
}

/// What a rival hears, such as a refusal, holds for its first dial too.
void Handshakes::fail(Pending& pending, const DialFailure& failure) {
  Pending* const first = failure.kind == Kind::withdrawn ? nullptr : find(pending.first);
  if (first != nullptr) say_goodbye(*first);
  const Pending failed = remove(first != nullptr ? *first : pending);
  if (failed.was_dialled && failed.first == 0)
    owner_.handle_dial_failed(failed.handshake.sent().greeting, failure);
}

Handshakes::Pending Handshakes::remove(Pending& pending) {
  drop_rival(pending);
  if (pending.was_dialled) --dials_;
  return std::move(pending_.extract(pending.connection.token()).mapped());
}

}  // namespace landfall::protocol
