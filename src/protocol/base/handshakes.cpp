#include "protocol/base/handshakes.hpp"

#include <algorithm>
#include <cerrno>
#include <system_error>

namespace landfall::protocol {
namespace {

using Kind = DialFailure::Kind;
using Stage = wire::Handshake::Stage;

/// A member's thread may wait long for a core, so only a shortage of sockets ends its call sooner.
constexpr Duration patience_with_callers = 15s;

}  // namespace

DialFailure DialFailure::of(int error, Instant began, Duration first_sign) {
  DialFailure failure{Kind::local, std::generic_category().message(error), began, first_sign};
  if (error == EMFILE || error == ENFILE) {
    failure.why += " (raise the descriptor limit, ulimit -n)";
  } else if (error == EADDRNOTAVAIL) {
    failure.why += " (no free port; widen net.ipv4.ip_local_port_range)";
  } else if (error != ENOBUFS && error != ENOMEM) {
    failure.kind = error == ECONNREFUSED ? Kind::refused : Kind::broken;
  }
  return failure;
}

void Handshakes::dial(Opened opened, const wire::Greeting& greeting, const wire::Nonce& nonce) {
  if (!opened.socket) {
    return owner_.handle_dial_failed(greeting, DialFailure::of(opened.error, clock_.now()));
  }
  add(std::move(opened.socket), {config_.secret, nonce, wire::Letter{greeting}}, true);
}

void Handshakes::accept(std::unique_ptr<Socket> socket, bool has_knocked,
                        const wire::Nonce& nonce) {
  const auto answer = [this](const wire::Greeting& greeting) { return owner_.answer(greeting); };
  add(std::move(socket), {config_.secret, nonce, answer, has_knocked}, false);
}

void Handshakes::turn_away(Socket& socket) {
  const wire::Challenge signal = wire::busy_signal();
  const iovec part = iovec_of(wire::bytes_of(signal));
  socket.write({&part, 1});
}

void Handshakes::add(std::unique_ptr<Socket> socket, wire::Handshake handshake, bool was_dialled) {
  if (was_dialled) ++dials_;
  const Token token = ++last_token_;
  Pending pending{Connection(std::move(socket), token, loop_), std::move(handshake), clock_.now(),
                  was_dialled};
  advance(pending_.emplace(token, std::move(pending)).first->second, false);
}

bool Handshakes::handle_socket(Token token, bool readable) {
  const auto found = pending_.find(token);
  if (found == pending_.end()) return false;
  advance(found->second, readable);
  return true;
}

void Handshakes::advance(Pending& pending, bool readable) {
  wire::Handshake& handshake = pending.handshake;
  Connection& connection = pending.connection;
  const Duration age = clock_.awake() - pending.began.awake;
  int error = readable ? read(pending) : 0;
  const bool has_read_error = error != 0;
  if (handshake.stage() == Stage::busy) return fail(pending, Kind::busy, "it is busy", age);
  if (handshake.stage() == Stage::failed)
    return fail(pending, Kind::broken, handshake.problem(), age);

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
    DialFailure failure = DialFailure::of(error, pending.began);
    return fail(pending, failure.kind, std::move(failure.why), age);
  }
  connection.await_writable(connection.holds_output());
  if (is_done && !connection.holds_output()) finish(pending);
}

/// It reads no further than the handshake, since what follows belongs to the next owner.
int Handshakes::read(Pending& pending) {
  const iovec wanted = iovec_of(pending.handshake.input());
  if (wanted.iov_len == 0) return EPROTO;
  const Moved moved = pending.connection.socket().read({&wanted, 1});
  pending.handshake.read(moved.bytes);
  return moved.error;
}

void Handshakes::finish(Pending& pending) {
  Pending done = remove(pending);
  if (done.is_kept_alive) done.connection.socket().keep_alive(false);
  const wire::Greeting& mine = done.handshake.sent().greeting;
  if (!done.was_dialled && mine.verdict != wire::Verdict::accepted) return;
  owner_.handle_greeted({std::move(done.connection), mine, done.handshake.received().greeting,
                         std::move(done.handshake.received().report), done.began});
}

void Handshakes::handle_tick() {
  for (auto next = pending_.begin(); next != pending_.end();) {
    const Token token = next->first;
    check(next->second);
    next = pending_.upper_bound(token);
  }
}

void Handshakes::check(Pending& pending) {
  Socket& socket = pending.connection.socket();
  const Duration age = clock_.awake() - pending.began.awake;
  if (age < std::min<Duration>(config_.connect_timeout(), patience_with_callers)) return;
  if (pending.was_dialled && !pending.is_kept_alive && !socket.is_connected()) {
    // A new dial gets through a healed path sooner than TCP's own backed-off retries would.
    fail(pending, Kind::broken, "the connection timed out", {});
  } else if (socket.is_stuck()) {
    socket.abort();
    fail(pending, Kind::broken, "the handshake was not acknowledged",
         std::max(age - stuck_after, Duration::zero()));
  } else if (!pending.was_dialled && age >= patience_with_callers) {
    remove(pending);
  } else if (!std::exchange(pending.is_kept_alive, true)) {
    // Dialling again would only add to a slow peer's work, but it may have hung up unheard.
    socket.keep_alive(true);
  }
}

Handshakes::Attempt Handshakes::attempt_of(const Pending& pending) const {
  const wire::Greeting& mine = pending.handshake.sent().greeting;
  const Stage stage = pending.handshake.stage();
  const bool is_known = pending.was_dialled || stage > Stage::greeting;
  return {is_known ? std::optional(mine.target_rank) : std::nullopt, mine.purpose, stage,
          pending.was_dialled, clock_.awake() - pending.began.awake};
}

std::size_t Handshakes::count(Choice choice) const {
  return std::ranges::count_if(pending_,
                               [&](const auto& entry) { return choice(attempt_of(entry.second)); });
}

bool Handshakes::evict(Choice choice) {
  for (auto& [token, pending] : pending_) {
    if (!choice(attempt_of(pending))) continue;
    give_up(pending);
    return true;
  }
  return false;
}

void Handshakes::abandon(Choice choice) {
  while (evict(choice)) {
  }
}

/// The other end would take a bare hang-up for a fault.
void Handshakes::give_up(Pending& pending) {
  Connection& connection = pending.connection;
  if (pending.handshake.stage() == Stage::greeting && !connection.holds_output()) {
    if (!pending.was_dialled) {
      turn_away(connection.socket());
    } else if (pending.handshake.sent().greeting.purpose != wire::Purpose::bulk) {
      connection.hang_up();
    }
  }
  fail(pending, Kind::withdrawn, {}, {});
}

void Handshakes::fail(Pending& pending, Kind kind, std::string why, Duration first_sign) {
  const DialFailure failure{kind, std::move(why), pending.began, first_sign};
  const wire::Greeting mine = pending.handshake.sent().greeting;
  if (remove(pending).was_dialled) owner_.handle_dial_failed(mine, failure);
}

Handshakes::Pending Handshakes::remove(Pending& pending) {
  if (pending.was_dialled) --dials_;
  return std::move(pending_.extract(pending.connection.token()).mapped());
}

}  // namespace landfall::protocol
