#include "membership/hotline.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "bootstrap/rpc/rpc_loop.hpp"
#include "os/socket.hpp"
#include "wire/checksum.hpp"

namespace landfall::membership {
namespace {

/// A greeting and its report follow it.
struct Header {
  std::uint32_t bytes = 0;
  std::uint32_t checksum = 0;
};

constexpr std::size_t largest_letter = 1 << 20;

/// Firewalls forget a connection that has been silent for some minutes.
void keep_alive(const os::Descriptor& socket) {
  const int yes = 1;
  const int seconds = 30;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &yes, sizeof yes);
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof seconds);
}

}  // namespace

Hotline::Hotline(os::Descriptor socket) : socket_(std::move(socket)) {
  const int yes = 1;
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  keep_alive(socket_);
}

void Hotline::break_off() {
  os::reset_on_close(socket_);
  state_ = State::broken;
}

void Hotline::send(const wire::Letter& letter) {
  std::string body;
  wire::append(body, wire::bytes_of(letter.greeting));
  body += letter.report;
  std::string bytes;
  wire::append(bytes, wire::bytes_of(Header{static_cast<std::uint32_t>(body.size()),
                                            wire::checksum(std::as_bytes(std::span(body)))}));
  bytes += body;
  if (::send(socket(), bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) break_off();
}

bool Hotline::read_up_to(std::size_t size) {
  while (state_ == State::open && input_.size() < size) {
    const std::size_t had = input_.size();
    input_.resize(size);
    const ssize_t read = ::recv(socket(), &input_[had], size - had, 0);
    const bool must_wait = read < 0 && errno == EAGAIN;
    input_.resize(had + static_cast<std::size_t>(std::max<ssize_t>(read, 0)));
    if (must_wait) return false;
    if (read == 0 && had == 0) {
      state_ = State::ended;
    } else if (read <= 0) {
      break_off();
    }
  }
  return state_ == State::open;
}

/// It reads no further than the letter, so the socket stays readable if there is another.
std::optional<wire::Letter> Hotline::receive() {
  if (!read_up_to(sizeof(Header))) return std::nullopt;
  const auto header = wire::load<Header>(std::as_bytes(std::span(input_)));
  if (header.bytes < sizeof(wire::Greeting) || header.bytes > largest_letter) break_off();
  if (!read_up_to(sizeof header + header.bytes)) return std::nullopt;
  const std::string body = std::exchange(input_, {}).substr(sizeof header);
  const auto bytes = std::as_bytes(std::span(body));
  if (wire::checksum(bytes) == header.checksum)
    return wire::Letter{wire::load<wire::Greeting>(bytes), body.substr(sizeof(wire::Greeting))};
  break_off();
  return std::nullopt;
}

Hotlines::Hotlines(std::function<wire::Letter(const wire::Run&)> notice)
    : notice_(std::move(notice)),
      most_(bootstrap::descriptor_limit() / 3),
      poller_(::epoll_create1(EPOLL_CLOEXEC)) {}

void Hotlines::hold(os::Descriptor socket, const wire::Run& run, bool is_quiet) {
  Hotline line(std::move(socket));
  const int key = line.socket();
  epoll_event interest{.events = EPOLLIN, .data = {.fd = key}};
  if (lines_.size() >= most_ || ::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, key, &interest) != 0)
    return line.break_off();
  const wire::Letter notice = notice_(run);
  line.send(notice);
  if (line.state() == Hotline::State::open)
    lines_.emplace(key, Held{std::move(line), run, is_quiet, notice.greeting});
}

void Hotlines::notify() {
  std::map<wire::Run, wire::Letter> notices;
  for (auto& [socket, held] : lines_) {
    if (!notices.contains(held.run)) notices[held.run] = notice_(held.run);
    const wire::Letter& notice = notices[held.run];
    const bool is_same =
        std::ranges::equal(wire::bytes_of(notice.greeting), wire::bytes_of(held.last_notice));
    if (!held.is_quiet || !is_same) held.line.send(notice);
    held.last_notice = notice.greeting;
  }
  std::erase_if(lines_,
                [](const auto& held) { return held.second.line.state() != Hotline::State::open; });
}

void Hotlines::serve(const std::function<wire::Letter(const wire::Letter&)>& answer) {
  std::array<epoll_event, 256> events{};
  const int count = ::epoll_wait(poller_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const auto found = lines_.find(int{event.data.fd});
    if (found == lines_.end()) continue;
    Hotline& line = found->second.line;
    if (const auto request = line.receive()) {
      // `answer` may send notices, and so drop this line.
      const int key = found->first;
      const wire::Letter reply = answer(*request);
      if (!lines_.contains(key)) continue;
      line.send(reply);
    }
    if (line.state() != Hotline::State::open) lines_.erase(found);
  }
}

}  // namespace landfall::membership
