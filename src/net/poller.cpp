#include "net/poller.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "os/elapsed_clock.hpp"

namespace landfall::net {
namespace {

constexpr protocol::Token no_socket = 0;

int checked(int result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

}  // namespace

Poller::Poller(Timer timer)
    : epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wake_up_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  // Edge-triggered, so each reports once a firing and neither ever needs to be read.
  watch(wake_up_.get(), no_socket, EPOLLIN | EPOLLET, true);
  if (timer == Timer::none) return;
  timer_ = os::Descriptor(checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create"));
  watch(timer_.get(), no_socket, EPOLLIN | EPOLLET, true);
}

bool Poller::try_to_watch(int fd, protocol::Token token, std::uint32_t events, bool is_new) {
  epoll_event event{.events = events, .data = {.u64 = token}};
  return epoll_ctl(epoll_.get(), is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, fd, &event) == 0;
}

void Poller::watch(int fd, protocol::Token token, std::uint32_t events, bool is_new) {
  if (!try_to_watch(fd, token, events, is_new))
    throw std::system_error(errno, std::generic_category(), "epoll_ctl");
}

void Poller::unwatch(int fd) { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr); }

void Poller::wake() { eventfd_write(wake_up_.get(), 1); }

bool Poller::has_events() const {
  pollfd watched{.fd = epoll_.get(), .events = POLLIN, .revents = 0};
  return poll(&watched, 1, 0) > 0;
}

std::vector<epoll_event> Poller::peek() {
  if (!has_events()) return {};
  std::vector<epoll_event> events(events_.size());
  const int count = epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()), 0);
  events.resize(std::max(count, 0));
  // A wake-up is reported only once.
  if (std::erase_if(events, [](const epoll_event& event) { return event.data.u64 == no_socket; }) >
      0)
    wake();
  return events;
}

/// A timer that is set too early is left alone: a spare wake-up costs less than moving it each
/// turn.
void Poller::wake_by(protocol::Time deadline, protocol::Time now) {
  if (deadline == protocol::never || (now < timer_set_for_ && timer_set_for_ <= deadline)) return;
  timer_set_for_ = deadline;
  const auto nanoseconds =
      std::chrono::nanoseconds(os::ElapsedClock::to_steady(deadline).time_since_epoch()).count();
  const itimerspec setting{.it_interval = {},
                           .it_value = {nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

std::span<const epoll_event> Poller::wait_for(std::chrono::milliseconds limit,
                                              const sigset_t* signals) {
  const int count = epoll_pwait(epoll_.get(), events_.data(), static_cast<int>(events_.size()),
                                static_cast<int>(limit.count()), signals);
  const auto end =
      std::remove_if(events_.begin(), events_.begin() + std::max(count, 0),
                     [](const epoll_event& event) { return event.data.u64 == no_socket; });
  return {events_.begin(), end};
}

}  // namespace landfall::net
