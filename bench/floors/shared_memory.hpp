#pragma once

#include "bench/harness/parameters.hpp"
#include "replay/graph/graph.hpp"
#include "replay/run/report.hpp"

namespace landfall::bench {

/// Runs the graph with every rank in this process, on the cores that it would have in a job. A
/// message then costs one copy and one push into the receiver's ready queue, which is the least
/// that any system with sleeping workers can spend. The link's rate plays no part.
replay::Report run_over_shared_memory(const Parameters& parameters, const replay::Graph& graph);

}  // namespace landfall::bench
