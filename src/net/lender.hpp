#pragma once

#include <sys/types.h>

#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "os/descriptor.hpp"

namespace landfall::net {

/// Gives a socket the pages of a buffer, through a pipe, which saves the kernel a copy. Any thread
/// that blocks SIGPIPE may call it.
class Lender {
 public:
  /// It opens its pipes as calls first need them, and none if descriptors are scarce.
  explicit Lender(unsigned most_pipes);

  /// Returns what `send` would. Nothing if no byte has gone, and these bytes must be copied.
  std::optional<ssize_t> lend(int socket, std::span<const std::byte> bytes);

 private:
  /// It is empty between calls.
  struct Pipe {
    os::Descriptor out;
    os::Descriptor in;
  };

  std::optional<Pipe> take_pipe();
  void give_back(Pipe pipe, std::size_t left_bytes);

  std::mutex mutex_;
  std::vector<Pipe> idle_;
  unsigned unopened_;
  os::Descriptor drain_;  ///< Takes what a full socket has left in a pipe.
};

}  // namespace landfall::net
