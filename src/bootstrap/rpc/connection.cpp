#include "bootstrap/rpc/connection.hpp"

#include <sys/socket.h>

#include <utility>

#include "bootstrap/failure.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {

Outcome failed_dial(const wire::Endpoint& remote, int error) {
  Outcome outcome{Result::unreachable, fmt::format("{}: {}", to_string(remote), errno_text(error))};
  if (error == ECONNREFUSED) outcome.refusals.push_back(remote);
  return outcome;
}

Connection::Connection(os::Descriptor socket, const wire::Endpoint& remote, Handshake handshake)
    : socket_(std::move(socket)), remote_(remote), handshake_(std::move(handshake)) {}

void Connection::advance() {
  advanced_at_ = Clock::now();
  while (state_ == State::open && transfer()) {
    if (handshake_.finished() && next_handshake_) {
      if (handshake_.received().greeting.verdict != wire::Verdict::accepted) state_ = State::busy;
      handshake_ = *std::exchange(next_handshake_, std::nullopt);
    }
    if (handshake_.finished()) state_ = State::finished;
    if (stage() == Handshake::Stage::failed) state_ = State::garbled;
    if (stage() == Handshake::Stage::busy) state_ = State::busy;
  }
}

void Connection::say_busy() {
  if (stage() > Handshake::Stage::greeting || !handshake_.output().empty()) return;
  const wire::Challenge signal = wire::busy_signal();
  ::send(socket_.get(), &signal, sizeof signal, MSG_NOSIGNAL);
}

bool Connection::transfer() {
  const auto output = handshake_.output();
  const auto input = handshake_.input();
  const ssize_t moved = output.empty()
                            ? ::recv(socket_.get(), input.data(), input.size(), 0)
                            : ::send(socket_.get(), output.data(), output.size(), MSG_NOSIGNAL);
  if (moved > 0) {
    const auto bytes = static_cast<std::size_t>(moved);
    output.empty() ? handshake_.read(bytes) : handshake_.wrote(bytes);
    if (output.empty() && handshake_.finished() && !next_handshake_) os::reset_on_close(socket_);
    return true;
  }
  error_ = moved == 0 ? ECONNRESET : errno;
  if (error_ == ECONNRESET || error_ == EPIPE) {
    state_ = State::hung_up;
  } else if (error_ != EAGAIN && error_ != EINTR) {
    state_ = State::refused;
  }
  return false;
}

wire::Endpoint Connection::local() const { return local_endpoint(socket_); }

bool Connection::is_connected() const { return os::is_connected(socket_); }

pollfd Connection::interest() const {
  return {socket_.get(), static_cast<short>(handshake_.output().empty() ? POLLIN : POLLOUT), 0};
}

Outcome Connection::conclude() {
  const auto failure = [this](Result result, std::string_view problem) {
    return Outcome{result, fmt::format("{}: {}", to_string(remote_), problem), {}, {}, remote_};
  };
  switch (state_) {
    case State::finished: {
      Outcome outcome{
          Result::answered, {}, std::move(handshake_.received()), local_endpoint(socket_), remote_};
      if (const wire::Greeting& greeting = outcome.message.greeting;
          greeting.purpose == wire::Purpose::log || wire::asks_for_keeper(greeting))
        outcome.socket = std::make_shared<os::Descriptor>(std::move(socket_));
      return outcome;
    }
    case State::refused:
      return failed_dial(remote_, error_);
    case State::garbled:
      return failure(Result::foreign, handshake_.problem());
    case State::hung_up:
      if (stage() != Handshake::Stage::greeting) return failure(Result::silent, "it hung up");
      return failure(Result::foreign,
                     "it hung up on the greeting, as one with another secret or job id does");
    default:
      if (!is_connected()) return failure(Result::unreachable, "the connection timed out");
      return failure(Result::silent, process_is_silent);
  }
}

}  // namespace landfall::bootstrap
