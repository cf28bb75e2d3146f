#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "protocol/base/connection.hpp"
#include "protocol/urgent/serials.hpp"

namespace landfall::protocol {

/// A connection of the `UrgentLane`. It carries copies one way.
///
/// A writer may lose its core at any moment, so writers never wait for each other. Each frame is
/// written by one call, which the kernel does not interleave with another while it has room. All
/// frames therefore have the same position, and the reader tells a repeat by its serial.
struct Pipe {
  Pipe(Rank its_peer, Connection&& its_connection, wire::Position of_frames);

  enum class Outcome : std::uint8_t { written, dropped, broken };

  /// Any thread may call it. A frame that finds the socket full is dropped, since it would come too
  /// late.
  Outcome write(std::span<std::byte> frame);

  const Rank peer;
  const wire::Position position;
  Connection connection;
  std::atomic<bool> has_written = false;
  Serials read;  ///< Its reader's.
  // The lane's lock guards these.
  bool is_open = true;
  bool has_a_reader = false;
  bool is_wanted = false;  ///< By a second reader, meanwhile.

 private:
  std::atomic<std::int64_t> room_bytes_ = 0;  ///< The socket has at least so much.
};

}  // namespace landfall::protocol
