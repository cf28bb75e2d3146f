#pragma once

#include "bench/harness/session.hpp"
#include "replay/graph/graph.hpp"

namespace landfall::bench {

/// The floor of a graph whose run time is set by the cores of rank 0, its hub. The hub does its
/// tasks' work, and moves its bytes by plain TCP with CRC32C over the job's links. There are no
/// dependencies, matching, confirmations or wake-ups: a worker serves the sockets between two
/// tasks, once a millisecond. Every rank of the team calls it. Returns seconds on rank 0.
double run_hub_alone(Session& session, const replay::Graph& graph);

}  // namespace landfall::bench
