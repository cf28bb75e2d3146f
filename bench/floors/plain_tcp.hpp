#pragma once

#include "bench/harness/session.hpp"

// The limits that a system's figures stand beside: blocking sockets, with a thread for each. Every
// rank of the team calls these, and the result is on rank 0.
namespace landfall::bench {

/// Gbit/s when each sender writes to `flows` connections. Both ends take the CRC32C of every byte.
/// The bytes come from, and go to, `memory_bytes` in all, since that decides which cache they fit.
double measure_plain_tcp(Session& session, double seconds, unsigned flows = 1,
                         std::size_t memory_bytes = 0);

/// Percentiles of the wait of rank 1's records for a thread on rank 0 that sleeps between them.
Figures measure_bare_records(Session& session, double seconds, double records_per_second);

}  // namespace landfall::bench
