#include "membership/switchboard.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "os/descriptor.hpp"

namespace landfall::membership {
namespace {

/// For handshakes, the keeper's own calls and its files.
constexpr std::size_t most_other_descriptors = 3500;

}  // namespace

Switchboard::Switchboard(Handlers handlers)
    : handlers_(std::move(handlers)), poller_(::epoll_create1(EPOLL_CLOEXEC)) {}

bool Switchboard::has_room() const {
  const std::size_t shared = os::descriptors_to_share();
  return lines_.size() < shared - std::min(shared / 2, most_other_descriptors);
}

void Switchboard::hold(os::Descriptor socket) {
  const int key = socket.get();
  epoll_event interest{.events = EPOLLIN, .data = {.fd = key}};
  Line line(std::move(socket));
  if (::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, key, &interest) == 0)
    lines_.emplace(key, Held{std::move(line)});
}

void Switchboard::watch_output(Held& held) {
  if (std::exchange(held.awaits_room, held.line.has_output()) == held.line.has_output()) return;
  const int key = held.line.interest().fd;
  epoll_event interest{.events = held.awaits_room ? EPOLLIN | EPOLLOUT : EPOLLIN,
                       .data = {.fd = key}};
  ::epoll_ctl(poller_.get(), EPOLL_CTL_MOD, key, &interest);
}

void Switchboard::send_news() {
  for (auto& [socket, held] : lines_) {
    if (!std::exchange(held.wants_news, false)) continue;
    held.line.send(Reply(reply::News{}));
    watch_output(held);
  }
}

void Switchboard::take(Held& held, Request request) {
  if (const auto* const vigil = std::get_if<request::Vigil>(&request)) {
    held.vigil = vigil->is_farewell ? std::nullopt : std::optional(vigil->process);
    if (vigil->is_farewell) handlers_.note_end(vigil->process, /*has_closed=*/true);
  } else {
    const auto* const read = std::get_if<request::Read>(&request);
    held.wants_news |=
        std::holds_alternative<request::Report>(request) || (read != nullptr && read->is_spare);
    held.line.send(handlers_.answer(std::move(request)));
  }
}

void Switchboard::serve() {
  std::array<epoll_event, 256> events{};
  const int count = ::epoll_wait(poller_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const auto found = lines_.find(int{event.data.fd});
    if (found == lines_.end()) continue;
    Held& held = found->second;
    held.line.flush();
    while (auto request = held.line.receive<Request>()) {
      take(held, std::move(*request));
      if (!held.line.has_input()) break;
    }
    if (held.line.is_open()) {
      watch_output(held);
      continue;
    }
    if (held.vigil && held.line.state() == Line::State::ended)
      handlers_.note_end(*held.vigil, /*has_closed=*/false);
    // A child that is being started may share the socket, which would keep it in the poller.
    ::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, found->first, nullptr);
    lines_.erase(found);
  }
}

}  // namespace landfall::membership
