#include "bootstrap/switchboard.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "bootstrap/secret.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;

constexpr auto longest_visit = 10s;
constexpr auto longest_visit_when_crowded = 250ms;
constexpr auto pause_without_descriptors = 50ms;
constexpr auto parting_grace = 20ms;

std::size_t half_of_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<std::size_t>(limit.rlim_cur / 2, 2, 2048);
}

void poll_until(std::vector<pollfd>& interests, Clock::time_point deadline) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  const auto timeout = std::clamp<std::chrono::milliseconds>(left, 0ms, longest_visit);
  ::poll(interests.data(), interests.size(), static_cast<int>(timeout.count()));
}

}  // namespace

Switchboard::Switchboard(const wire::Secret& secret)
    : secret_(secret), most_lines_(half_of_descriptor_limit()), most_visitors_(most_lines_ / 2) {}

void Switchboard::serve(const os::Descriptor& listener, Answerer answerer, CallHandler on_letter) {
  listener_ = listener.get();
  answerer_ = std::move(answerer);
  on_letter_ = std::move(on_letter);
}

void Switchboard::call(const Endpoints& endpoints, Letter letter, Clock::duration timeout,
                       CallHandler handler) {
  queued_.emplace_back(endpoints, std::move(letter), timeout, std::move(handler));
}

void Switchboard::abandon_calls() {
  queued_.clear();
  calls_.clear();
}

void Switchboard::wait(Clock::time_point deadline) {
  if (update_calls()) deadline = Clock::now();
  std::vector<Line*> lines;
  for (Call& call : calls_) {
    deadline = std::min(deadline, call.next_update());
    for (Line& line : call.lines()) lines.push_back(&line);
  }
  for (Line& line : visitors_) lines.push_back(&line);
  if (!visitors_.empty()) {
    deadline = std::min(deadline, visitors_.front().opened_at() + longest_visit);
  }
  const bool may_accept = next_accept() <= Clock::now();
  if (!may_accept) deadline = std::min(deadline, next_accept());

  std::vector<pollfd> interests;
  interests.reserve(lines.size() + 1);
  for (const Line* line : lines) interests.push_back(line->interest());
  interests.push_back({may_accept ? listener_ : -1, POLLIN, 0});
  poll_until(interests, deadline);

  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (interests[i].revents != 0) lines[i]->advance();
  }
  update_visitors();
  if (interests.back().revents != 0) accept_visitors();
  update_calls();
}

void Switchboard::wait_for(Clock::duration duration) {
  const auto deadline = Clock::now() + duration;
  while (Clock::now() < deadline) wait(deadline);
}

void Switchboard::finish_calls() {
  while (has_calls()) wait(Clock::time_point::max());
}

void Switchboard::stop_serving() {
  listener_ = -1;
  const auto deadline = Clock::now() + parting_grace;
  while (!visitors_.empty() && Clock::now() < deadline) wait(deadline);
  visitors_.clear();
}

/// True if a call has ended.
bool Switchboard::update_calls() {
  const auto now = Clock::now();
  std::list<Call> ended;
  std::size_t lines = 0;
  for (auto call = calls_.begin(); call != calls_.end() || !queued_.empty();) {
    if (call == calls_.end()) {
      if (lines >= most_lines_) break;
      call = queued_.begin();
      calls_.splice(calls_.end(), queued_, call);
    }
    if (call->update(secret_, now)) {
      ended.splice(ended.end(), calls_, call++);
    } else {
      lines += call++->share_of_lines();
    }
  }
  for (Call& call : ended) call.report();
  return !ended.empty();
}

void Switchboard::update_visitors() {
  const auto now = Clock::now();
  for (auto line = visitors_.begin(); line != visitors_.end();) {
    if (line->state() == Line::State::finished) {
      Outcome outcome = line->conclude();
      on_letter_(outcome);
    }
    const bool stays =
        line->state() == Line::State::open && now < line->opened_at() + longest_visit;
    line = stays ? std::next(line) : visitors_.erase(line);
  }
}

/// When crowded, the oldest visitor makes room, so silent strangers cannot keep members out.
Clock::time_point Switchboard::next_accept() const {
  if (visitors_.size() < most_visitors_) return accept_paused_until_;
  return std::max(accept_paused_until_, visitors_.front().opened_at() + longest_visit_when_crowded);
}

void Switchboard::accept_visitors() {
  for (std::size_t i = 0; i < most_visitors_ && next_accept() <= Clock::now(); ++i) {
    sockaddr_storage storage{};
    socklen_t length = sizeof storage;
    auto& address = reinterpret_cast<sockaddr&>(storage);
    os::Descriptor socket(::accept4(listener_, &address, &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
        accept_paused_until_ = Clock::now() + pause_without_descriptors;
        if (!visitors_.empty()) visitors_.pop_front();
      }
      return;
    }
    if (visitors_.size() >= most_visitors_) visitors_.pop_front();
    // By reference, since `serve` may change the answerer before the greeting comes.
    visitors_.emplace_back(std::move(socket), os::endpoint_of(address),
                           Handshake(secret_, random_value<wire::Nonce>(), std::cref(answerer_)));
  }
}

}  // namespace landfall::bootstrap
