#include "bootstrap/rpc_loop.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "bootstrap/secret.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;

constexpr auto inbound_timeout = 10s;
constexpr auto inbound_timeout_when_full = 250ms;
constexpr auto pause_without_descriptors = 50ms;
constexpr auto shutdown_grace = 20ms;
constexpr auto longest_poll = 250ms;

std::size_t half_of_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<std::size_t>(limit.rlim_cur / 2, 2, 2048);
}

/// Returns for how long the process was stopped meanwhile, if that was long.
Clock::duration poll_until(std::vector<pollfd>& interests, Clock::time_point deadline) {
  const auto began = Clock::now();
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::clamp(deadline, began, began + longest_poll) - began);
  ::poll(interests.data(), interests.size(), static_cast<int>(timeout.count()));
  const auto took = Clock::now() - began;
  return took > timeout + 4 * longest_poll ? took : Clock::duration{};
}

/// A member's first byte is there by the time that its call is accepted.
bool has_not_knocked(const Connection& connection) {
  return connection.stage() == Handshake::Stage::knock;
}

}  // namespace

RpcLoop::RpcLoop(const wire::Secret& secret)
    : secret_(secret), max_outbound_(half_of_descriptor_limit()), max_inbound_(max_outbound_ / 2) {}

void RpcLoop::serve(const os::Descriptor& listener, Answerer answerer, CallHandler on_request) {
  listener_ = listener.get();
  answerer_ = std::move(answerer);
  on_request_ = std::move(on_request);
}

void RpcLoop::call(const Endpoints& endpoints, Letter message, Clock::duration timeout,
                   CallHandler handler) {
  queued_.emplace_back(endpoints, std::move(message), timeout, std::move(handler));
}

void RpcLoop::abandon_calls() {
  queued_.clear();
  calls_.clear();
}

void RpcLoop::wait(Clock::time_point deadline) {
  if (update_calls()) deadline = Clock::now();
  std::vector<Connection*> connections;
  for (Call& call : calls_) {
    deadline = std::min(deadline, call.next_update());
    for (Connection& connection : call.connections()) connections.push_back(&connection);
  }
  for (Connection& connection : inbound_) connections.push_back(&connection);
  if (!inbound_.empty()) {
    deadline = std::min(deadline, inbound_.front().opened_at() + inbound_timeout);
  }
  const bool may_accept = next_accept() <= Clock::now();
  if (!may_accept) deadline = std::min(deadline, next_accept());

  std::vector<pollfd> interests;
  interests.reserve(connections.size() + 1);
  for (const Connection* connection : connections) interests.push_back(connection->interest());
  interests.push_back({may_accept ? listener_ : -1, POLLIN, 0});
  time_paused_ += poll_until(interests, deadline);

  for (std::size_t i = 0; i < connections.size(); ++i) {
    if (interests[i].revents != 0) connections[i]->advance();
  }
  update_inbound();
  if (interests.back().revents != 0) {
    accept_inbound();
    update_inbound();
  }
  update_calls();
}

void RpcLoop::wait_for(Clock::duration duration) {
  const auto deadline = Clock::now() + duration;
  while (Clock::now() < deadline) wait(deadline);
}

void RpcLoop::finish_calls() {
  while (has_calls()) wait(Clock::time_point::max());
}

void RpcLoop::stop_serving() {
  listener_ = -1;
  const auto deadline = Clock::now() + shutdown_grace;
  while (!inbound_.empty() && Clock::now() < deadline) wait(deadline);
  inbound_.clear();
}

/// True if a call has ended.
bool RpcLoop::update_calls() {
  const auto now = Clock::now();
  std::list<Call> ended;
  std::size_t connections = 0;
  for (auto call = calls_.begin(); call != calls_.end() || !queued_.empty();) {
    if (call == calls_.end()) {
      if (connections >= max_outbound_) break;
      call = queued_.begin();
      calls_.splice(calls_.end(), queued_, call);
    }
    if (call->update(secret_, now)) {
      ended.splice(ended.end(), calls_, call++);
    } else {
      connections += call++->max_connections();
    }
  }
  for (Call& call : ended) call.report();
  return !ended.empty();
}

void RpcLoop::update_inbound() {
  const auto now = Clock::now();
  for (auto connection = inbound_.begin(); connection != inbound_.end();) {
    if (connection->state() == Connection::State::finished) {
      Outcome outcome = connection->conclude();
      on_request_(outcome);
    }
    const bool stays = connection->state() == Connection::State::open &&
                       now < connection->opened_at() + inbound_timeout;
    connection = stays ? std::next(connection) : inbound_.erase(connection);
  }
}

/// At the limit, a caller that has said nothing makes way for a new one at once, and any other
/// after a while. So idle connections cannot lock the job's own ranks out.
Clock::time_point RpcLoop::next_accept() const {
  if (inbound_.size() < max_inbound_ || std::ranges::any_of(inbound_, has_not_knocked))
    return accept_paused_until_;
  return std::max(accept_paused_until_, inbound_.front().opened_at() + inbound_timeout_when_full);
}

void RpcLoop::accept_inbound() {
  for (std::size_t i = 0; i < max_inbound_ && next_accept() <= Clock::now(); ++i) {
    sockaddr_storage storage{};
    socklen_t length = sizeof storage;
    auto& address = reinterpret_cast<sockaddr&>(storage);
    os::Descriptor socket(::accept4(listener_, &address, &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
        accept_paused_until_ = Clock::now() + pause_without_descriptors;
        if (!inbound_.empty()) inbound_.pop_front();
      }
      return;
    }
    if (inbound_.size() >= max_inbound_) {
      const auto idle = std::ranges::find_if(inbound_, has_not_knocked);
      inbound_.erase(idle != inbound_.end() ? idle : inbound_.begin());
    }
    // By reference, since `serve` may change the answerer before the greeting comes.
    inbound_.emplace_back(std::move(socket), os::endpoint_of(address),
                          Handshake(secret_, random_value<wire::Nonce>(), std::cref(answerer_)));
    inbound_.back().advance();
  }
}

}  // namespace landfall::bootstrap
