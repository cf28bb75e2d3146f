#include "bootstrap/rpc/rpc_loop.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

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
/// Well within a call's timeout.
constexpr auto time_to_clear_queue = 500ms;
constexpr auto pause_without_descriptors = 50ms;
constexpr auto shutdown_grace = 20ms;
constexpr auto longest_poll = 250ms;
constexpr std::size_t accepts_beside_calls = 8;

/// Returns for how long the process was stopped meanwhile, if that was long.
Clock::duration poll_until(std::vector<pollfd>& interests, Clock::time_point deadline) {
  const auto began = Clock::now();
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::clamp(deadline, began, began + longest_poll) - began);
  ::poll(interests.data(), interests.size(), static_cast<int>(timeout.count()));
  const auto took = Clock::now() - began;
  return took > timeout + 4 * longest_poll ? took : Clock::duration{};
}

std::size_t waiting_callers(int listener) {
  tcp_info info{};
  socklen_t length = sizeof info;
  ::getsockopt(listener, IPPROTO_TCP, TCP_INFO, &info, &length);
  return info.tcpi_unacked;  // That is what it counts in a listener.
}

/// A member's first byte is there by the time that its call is accepted.
bool has_not_knocked(const Connection& connection) {
  return connection.stage() == Handshake::Stage::knock;
}

}  // namespace

RpcLoop::RpcLoop(const wire::Secret& secret)
    : secret_(secret),
      max_outbound_(std::clamp<std::size_t>(os::descriptors_to_share() / 2, 2, 2048)),
      max_inbound_(max_outbound_ / 2) {}

void RpcLoop::serve(std::span<const os::Descriptor> listeners, Answerer answerer,
                    CallHandler on_request) {
  listeners_.clear();
  for (const os::Descriptor& listener : listeners) listeners_.push_back(listener.get());
  answerer_ = std::move(answerer);
  on_request_ = std::move(on_request);
}

void RpcLoop::call(const Endpoints& endpoints, Letter message, Clock::duration timeout,
                   CallHandler handler, std::vector<wire::Member> relays) {
  enqueue(endpoints, {}, std::move(message), timeout, std::move(handler), std::move(relays));
}

void RpcLoop::call_member(const wire::Member& member, Letter message, Clock::duration timeout,
                          CallHandler handler, std::vector<wire::Member> relays) {
  enqueue({member.endpoint}, wire::other_endpoints(member, std::nullopt), std::move(message),
          timeout, std::move(handler), std::move(relays));
}

Endpoints RpcLoop::with_detours(Endpoints endpoints) const {
  for (wire::Endpoint& endpoint : endpoints) endpoint = detours_.to(endpoint);
  return endpoints;
}

void RpcLoop::enqueue(const Endpoints& endpoints, Endpoints other_cards, Letter message,
                      Clock::duration timeout, CallHandler handler,
                      std::vector<wire::Member> relays) {
  const Rank target = message.greeting.target_rank;
  const bool is_race = !relays.empty() && proven_relays_.contains(target);
  if (is_race) relays.push_back(proven_relays_.extract(target).mapped());
  std::vector<Bypass> bypasses;
  bypasses.reserve(relays.size() + 1);
  for (const wire::Member& relay : relays)
    bypasses.push_back({with_detours(wire::endpoints_of(relay, std::nullopt)), relay});
  if (!relays.empty()) {
    handler = [=, this, handler = std::move(handler)](Outcome& outcome) {
      for (const auto& [cards, relay] : bypasses) {
        if (relay && outcome.result == Result::answered &&
            std::ranges::count(cards, outcome.remote) > 0)
          proven_relays_[target] = *relay;
      }
      handler(outcome);
    };
  }
  if (!other_cards.empty())
    bypasses.insert(bypasses.end() - (is_race ? 1 : 0), Bypass{std::move(other_cards)});
  queued_.emplace_back(with_detours(endpoints), std::move(message), timeout, std::move(handler),
                       std::move(bypasses));
  if (is_race) queued_.back().race_first_bypass();
}

void RpcLoop::abandon_calls() {
  queued_.clear();
  calls_.clear();
}

void RpcLoop::wait(Clock::time_point deadline, int signal) {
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
  interests.reserve(connections.size() + listeners_.size() + 1);
  for (const Connection* connection : connections) interests.push_back(connection->interest());
  for (const int listener : listeners_)
    interests.push_back({may_accept ? listener : -1, POLLIN, 0});
  interests.push_back({signal, POLLIN, 0});
  time_paused_ += poll_until(interests, deadline);
  interests.pop_back();

  for (std::size_t i = 0; i < connections.size(); ++i) {
    if (interests[i].revents != 0) connections[i]->advance();
  }
  update_inbound();
  for (const pollfd& listener : std::span(interests).subspan(connections.size())) {
    if (listener.revents == 0) continue;
    accept_inbound(listener.fd);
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
  listeners_.clear();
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
/// after a while, which is the shorter the more are waiting. So idle connections cannot lock the
/// job's own ranks out.
Clock::time_point RpcLoop::next_accept() const {
  if (inbound_.size() < max_inbound_ || std::ranges::any_of(inbound_, has_not_knocked))
    return accept_paused_until_;
  std::size_t waiting = 1;
  for (const int listener : listeners_) waiting += waiting_callers(listener);
  const auto share = Clock::duration(time_to_clear_queue) * static_cast<Clock::rep>(max_inbound_) /
                     static_cast<Clock::rep>(waiting);
  return std::max(
      accept_paused_until_,
      inbound_.front().opened_at() + std::min<Clock::duration>(inbound_timeout_when_full, share));
}

void RpcLoop::accept_inbound(int listener) {
  // A rush of callers must not keep this process from its own calls until those have timed out.
  const std::size_t most =
      has_calls() ? std::min(accepts_beside_calls, max_inbound_) : max_inbound_;
  for (std::size_t i = 0; i < most && next_accept() <= Clock::now(); ++i) {
    sockaddr_storage storage{};
    socklen_t length = sizeof storage;
    auto& address = reinterpret_cast<sockaddr&>(storage);
    os::Descriptor socket(::accept4(listener, &address, &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
        accept_paused_until_ = Clock::now() + pause_without_descriptors;
        if (!inbound_.empty()) inbound_.pop_front();
      }
      return;
    }
    if (inbound_.size() >= max_inbound_) {
      auto dropped = std::ranges::find_if(inbound_, has_not_knocked);
      if (dropped == inbound_.end()) dropped = inbound_.begin();
      dropped->say_busy();
      inbound_.erase(dropped);
    }
    // By reference, since `serve` may change the answerer before the greeting comes.
    inbound_.emplace_back(std::move(socket), os::endpoint_of(address),
                          Handshake(secret_, random_value<wire::Nonce>(), std::cref(answerer_)));
    inbound_.back().advance();
    // A caller on this core may have finished already, and its next call must see what this did.
    if (inbound_.back().state() == Connection::State::finished) update_inbound();
  }
}

}  // namespace landfall::bootstrap
