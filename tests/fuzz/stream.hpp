#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdlib>
#include <string_view>

#include "os/descriptor.hpp"

namespace landfall::test {

/// A connection within this process, for a parser that reads its own socket.
struct Stream {
  Stream() {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) != 0) std::abort();
    parsers_end = os::Descriptor(ends[0]);
    own_end = os::Descriptor(ends[1]);
  }

  /// Sends the input in pieces, whose size its first byte gives, and then the end of the stream.
  /// Calls `read` after each.
  void feed(std::string_view input, auto read) const {
    const std::size_t size = input.empty() ? 1 : 1 + static_cast<unsigned char>(input.front());
    for (std::size_t at = 1; at < input.size(); at += size) {
      const std::string_view piece = input.substr(at, size);
      ::send(own_end.get(), piece.data(), piece.size(), MSG_NOSIGNAL);
      read();
    }
    ::shutdown(own_end.get(), SHUT_WR);
    read();
  }

  os::Descriptor parsers_end;
  os::Descriptor own_end;
};

}  // namespace landfall::test
