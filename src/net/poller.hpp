#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>
#include <vector>

#include "os/descriptor.hpp"
#include "protocol/base/host.hpp"

namespace landfall::net {

/// Where one progress thread sleeps: until a socket is ready, a deadline passes or it is woken.
class Poller {
 public:
  enum class Timer { none, wanted };
  static constexpr std::chrono::milliseconds for_ever{-1};

  explicit Poller(Timer timer = Timer::wanted);

  // Any thread may call these.

  /// Level-triggered. False if the kernel has no room for another.
  [[nodiscard]] bool try_to_watch(int fd, protocol::Token token, std::uint32_t events, bool is_new);
  /// The same, for what a node cannot do without. Throws.
  void watch(int fd, protocol::Token token, std::uint32_t events, bool is_new);
  void unwatch(int fd);
  void wake();
  /// Readable while `wait` would return at once, so that another poller can watch this one.
  [[nodiscard]] int descriptor() const { return epoll_.get(); }
  [[nodiscard]] bool has_events() const;

  /// Any thread, one at a time. Wakes the poller at `deadline` or before.
  void wake_by(protocol::Time deadline, protocol::Time now);

  /// Returns the sockets that are ready, which may be none.
  std::span<const epoll_event> wait(bool block) {
    return wait_for(block ? for_ever : std::chrono::milliseconds::zero());
  }
  /// `signals`, if given, is the thread's signal mask while it sleeps.
  std::span<const epoll_event> wait_for(std::chrono::milliseconds limit,
                                        const sigset_t* signals = nullptr);
  /// For another thread than the one that waits, which is still told of the same events.
  std::vector<epoll_event> peek();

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
