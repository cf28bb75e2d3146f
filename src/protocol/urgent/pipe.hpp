#pragma once

#include <atomic>
#include <vector>

#include "protocol/base/connection.hpp"

namespace landfall::protocol {

/// A connection of the `UrgentLane`. It carries copies one way.
struct Pipe {
  Pipe(Rank its_peer, Connection&& its_connection)
      : peer(its_peer), connection(std::move(its_connection)) {}

  const Rank peer;
  Connection connection;
  // The lane's lock guards these.
  bool is_open = true;
  bool is_in_use = false;          ///< One thread at a time reads or writes.
  bool is_wanted = false;          ///< By a second reader, meanwhile.
  std::vector<std::byte> waiting;  ///< Frames that others have left to its writer.
  std::atomic<bool> has_written = false;
};

}  // namespace landfall::protocol
