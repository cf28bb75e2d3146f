#pragma once

#include <sys/socket.h>

#include <array>

#include "launch/process/system.hpp"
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

}  // namespace landfall::launch
