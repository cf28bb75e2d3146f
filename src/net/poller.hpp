#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "os/descriptor.hpp"
#include "protocol/base/host.hpp"

namespace landfall::net {

/// Where one progress thread sleeps: until a socket is ready, a deadline passes or it is woken.
class Poller {
 public:
  Poller();

  // Any thread may call these four.

  /// Level-triggered. False if the kernel has no room for another.
  [[nodiscard]] bool try_to_watch(int fd, protocol::Token token, std::uint32_t events, bool is_new);
  /// The same, for what a node cannot do without. Throws.
  void watch(int fd, protocol::Token token, std::uint32_t events, bool is_new);
  void unwatch(int fd);
  void wake();

  /// Any thread, one at a time. Wakes the poller at `deadline` or before.
  void wake_by(protocol::Time deadline, protocol::Time now);

  /// Returns the sockets that are ready, which may be none.
  std::span<const epoll_event> wait(bool block);

 private:
  os::Descriptor epoll_;
  os::Descriptor wake_up_;
  os::Descriptor timer_;
  protocol::Time timer_set_for_{};
  /// Each may cost a read and a write, so this bounds a turn. The kernel rotates those that wait.
  std::array<epoll_event, 24> events_{};
};

inline bool is_readable(const epoll_event& event) {
  return (event.events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0;
}
inline bool is_writable(const epoll_event& event) { return (event.events & EPOLLOUT) != 0; }

}  // namespace landfall::net
