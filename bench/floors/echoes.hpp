#pragma once

#include "bench/fat/chains.hpp"
#include "bench/fat/tile_streams.hpp"

// The floors of the fat rank. The session keeps what these make.
namespace landfall::bench::fat {

/// An echo costs one copy, and two jobs in the ready queue. So this measures the queue.
Courier& courier_by_memory(Session& session, Chains& chains);

/// A connection between rank 0 and each neighbour, with no header, matching, checksum or
/// confirmation. Between two tasks, a worker writes from the program's buffers and reads straight
/// into them, once a millisecond for each connection. Tiles have blocking sockets, and CRC32C.
struct BareTcp {
  Courier* courier = nullptr;  ///< On rank 0.
  FindTilePath tiles{};
};
/// Every rank calls it, and only rank 0 has `chains`.
BareTcp connect_by_bare_tcp(Session& session, Chains* chains);

}  // namespace landfall::bench::fat
