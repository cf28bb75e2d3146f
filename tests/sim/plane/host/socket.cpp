#include "tests/sim/plane/host/socket.hpp"

#include <algorithm>
#include <cerrno>

#include "bootstrap/address.hpp"

namespace landfall::sim::plane {
namespace {

// Linux's defaults.
constexpr Duration first_retry_of_a_call = 1s;
constexpr Duration first_retry = 200ms;
constexpr Duration longest_retry = 120s;
constexpr unsigned most_retries_of_a_call = 6;
constexpr unsigned most_retries = 15;
constexpr Duration longest_deferral = 1s;

Scheduler& world() { return Scheduler::instance(); }

}  // namespace

int Socket::bind(const wire::Endpoint& endpoint) {
  const bool is_any = std::ranges::count(std::span(endpoint.address).last(4), 0) == 4;
  if (!is_any && host().network.find(host(), endpoint) != &host()) return EADDRNOTAVAIL;
  if (host().listeners.contains(endpoint.port)) return EADDRINUSE;
  local_ = {endpoint.address, endpoint.port != 0 ? endpoint.port : host().any_port()};
  return 0;
}

int Socket::listen() {
  if (!host().listeners.emplace(local_.port, this).second) return EADDRINUSE;
  state_ = State::listening;
  return 0;
}

std::shared_ptr<Socket> Socket::accept() {
  if (backlog_.empty()) return nullptr;
  std::shared_ptr<Socket> socket = std::move(backlog_.front());
  backlog_.pop_front();
  return socket;
}

void Socket::aim_at(const wire::Endpoint& endpoint) {
  remote_ = endpoint;
  remote_host_ = host().network.find(host(), endpoint);
  local_ = host().endpoint(host().any_port());
  if (bootstrap::is_loopback(endpoint.address)) local_.address = endpoint.address;
}

void Socket::connect() {
  state_ = State::connecting;
  if (remote_host_ != nullptr && remote_host_ != &host()) {
    ++host().calls;
    ++remote_host_->calls;
  }
  send({Packet::Kind::call});
}

ssize_t Socket::write(std::string bytes) {
  if (error_ != 0) return -std::exchange(error_, 0);
  if (state_ == State::connecting) return -EAGAIN;
  if (state_ != State::connected || has_sent_end_) return -EPIPE;
  const std::size_t size = bytes.size();
  written_ += size;
  if (size > 1 && world().random.one_in(host().network.split_odds)) {
    const std::size_t first = 1 + world().random.below(size - 1);
    send({Packet::Kind::data, bytes.substr(0, first)});
    bytes.erase(0, first);
  }
  send({Packet::Kind::data, std::move(bytes)});
  return static_cast<ssize_t>(size);
}

ssize_t Socket::read(std::span<const iovec> into) {
  if (unread_.empty()) {
    if (has_got_end_) return 0;
    if (error_ != 0) return -std::exchange(error_, 0);
    return state_ == State::broken ? 0 : -EAGAIN;
  }
  return scatter(unread_, into);
}

void Socket::shut_down() {
  if (state_ == State::connecting) return break_with(ECONNRESET);
  if (state_ == State::connected && !std::exchange(has_sent_end_, true)) send({Packet::Kind::end});
  has_got_end_ = true;
  note_change();
}

void Socket::close() {
  is_closed_ = true;
  if (state_ == State::listening) host().listeners.erase(local_.port);
  for (const auto& caller : std::exchange(backlog_, {})) {
    caller->resets_on_close = true;
    caller->close();
  }
  // A host that has lost its power says nothing, even once it is back.
  if (state_ != State::connected || !host().is_up) return break_with(0);
  if (!resets_on_close && unread_.empty()) return shut_down();
  state_ = State::broken;
  // What is on the wire arrives before the reset, but nothing is sent again.
  if (retries_ > 0) outgoing_.clear();
  send({Packet::Kind::reset});
}

void Socket::reset_both_ends() {
  if (state_ != State::connected) return;
  if (const auto peer = peer_.lock()) peer->break_with(ECONNRESET);
  break_with(ECONNRESET);
}

std::uint32_t Socket::events() const {
  if (state_ == State::listening) return backlog_.empty() ? 0 : POLLIN;
  if (state_ == State::broken)
    return POLLIN | POLLOUT | POLLHUP | POLLRDHUP | (error_ != 0 ? POLLERR : 0);
  if (state_ != State::connected) return 0;
  return POLLOUT | (unread_.empty() ? 0 : POLLIN) | (has_got_end_ ? POLLIN | POLLRDHUP : 0) |
         (has_got_end_ && has_sent_end_ ? POLLHUP : 0);
}

Duration Socket::round_trip() const {
  return remote_host_ == &host() ? 10us : 2 * host().network.latency;
}

void Socket::send(Packet packet) {
  packet.arrives_at = world().now() + host().network.delay(host(), remote_host_);
  outgoing_.push_back(std::move(packet));
  if (!is_delivering_) deliver_at(outgoing_.front().arrives_at);
}

void Socket::deliver_at(Time time) {
  is_delivering_ = true;
  world().at(time, [self = shared_from_this()] { self->deliver(); });
}

/// Packets arrive in order, so only the first one is ever tried.
void Socket::deliver() {
  is_delivering_ = false;
  if (outgoing_.empty()) return;
  const Packet::Kind kind = outgoing_.front().kind;
  const Path path = host().network.path(host(), remote_host_);
  if (path == Path::rejected) return break_with(ECONNRESET);
  if (path == Path::cut) {
    const bool is_opening = kind == Packet::Kind::call || kind == Packet::Kind::answer;
    if (state_ == State::broken || !host().is_up ||
        retries_ == (is_opening ? most_retries_of_a_call : most_retries))
      return break_with(ETIMEDOUT);
    const Duration first = is_opening ? first_retry_of_a_call : first_retry + round_trip();
    return deliver_at(world().now() + std::min(first * (1 << retries_++), longest_retry));
  }
  retries_ = 0;
  const Packet packet = std::move(outgoing_.front());
  outgoing_.pop_front();
  if (!outgoing_.empty()) deliver_at(outgoing_.front().arrives_at);
  if (kind == Packet::Kind::call) return call_listener();
  const auto peer = peer_.lock();
  if (peer && !peer->is_closed_ && peer->state_ != State::broken) {
    acknowledged_ += packet.bytes.size();
    return peer->take(packet);
  }
  if (kind == Packet::Kind::end || kind == Packet::Kind::reset) return;
  // The other host's reset comes after whatever it had sent before.
  world().at(world().now() + round_trip() + host().network.jitter,
             [self = shared_from_this()] { self->break_with(ECONNRESET); });
}

void Socket::call_listener() {
  const auto found = remote_host_->listeners.find(remote_.port);
  if (found == remote_host_->listeners.end()) return break_with(ECONNRESET);
  Socket& listener = *found->second;
  const auto peer = std::make_shared<Socket>(listener.owner_);
  peer_ = peer;
  peer->peer_ = weak_from_this();
  peer->listener_ = listener.shared_from_this();
  peer->state_ = State::connected;
  peer->local_ = remote_;
  peer->remote_ = local_;
  peer->remote_host_ = &host();
  peer->send({Packet::Kind::answer});
  world().at(world().now() + round_trip() + (listener.defers_accept ? longest_deferral : 0s),
             [peer] { peer->enter_backlog(); });
}

void Socket::take(const Packet& packet) {
  if (packet.kind == Packet::Kind::reset) return break_with(ECONNRESET);
  if (packet.kind == Packet::Kind::answer) state_ = State::connected;
  has_got_end_ |= packet.kind == Packet::Kind::end;
  unread_ += packet.bytes;
  enter_backlog();
  note_change();
}

void Socket::enter_backlog() {
  const auto listener = std::move(listener_);
  if (!listener || state_ != State::connected) return;
  if (listener->is_closed_) {
    resets_on_close = true;
    return close();
  }
  listener->backlog_.push_back(shared_from_this());
  listener->note_change();
}

void Socket::break_with(int error) {
  outgoing_.clear();
  if (state_ == State::broken) return;
  error_ = error;
  if (error == ECONNRESET && state_ == State::connecting) error_ = ECONNREFUSED;
  if (error == ECONNRESET && has_got_end_) error_ = EPIPE;
  state_ = State::broken;
  note_change();
}

}  // namespace landfall::sim::plane
