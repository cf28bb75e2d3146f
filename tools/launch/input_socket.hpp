#pragma once

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <string>
#include <string_view>
#include <utility>

#include "launch/system.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {

/// A child's standard input. Unlike a pipe, it can be written to with no risk of SIGPIPE.
struct InputSocket {
  os::Descriptor ours;
  os::Descriptor childs;

  static InputSocket open() {
    std::array<int, 2> ends{};
    checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()),
            "open a socket (see ulimit -n)");
    return {os::Descriptor(ends[0]), os::Descriptor(ends[1])};
  }
};

/// Writes to our end without waiting, since ssh reads nothing until it has connected.
class InputQueue {
 public:
  InputQueue() = default;
  explicit InputQueue(os::Descriptor socket) : socket_(std::move(socket)) {}

  void write(std::string_view text) {
    unsent_.append(text);
    flush();
  }

  /// False if some is left. Errors are ignored: if the child has ended, its exit code says why.
  bool flush() {
    if (unsent_.empty()) return true;
    const ssize_t sent =
        ::send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent >= 0 || errno != EAGAIN) unsent_.erase(0, sent >= 0 ? sent : unsent_.size());
    return unsent_.empty();
  }

 private:
  os::Descriptor socket_;
  std::string unsent_;
};

}  // namespace landfall::launch
