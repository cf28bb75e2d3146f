#pragma once

#include "bench/harness/session.hpp"

namespace landfall::bench {

/// What the path can carry: every sender writes to a blocking socket of its own for `seconds`, and
/// rank 0 reads each on a thread. Every rank of the team calls it. Returns Gbit/s on rank 0.
double measure_plain_tcp(Session& session, double seconds);

}  // namespace landfall::bench
