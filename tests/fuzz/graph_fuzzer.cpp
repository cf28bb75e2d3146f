#include <cstdlib>
#include <stdexcept>

#include "replay/graph/graph_file.hpp"
#include "replay/plan/simulation.hpp"

/// Any bytes are refused with std::invalid_argument, or give a graph that runs to its end in the
/// narrowest window, no faster than its bound.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace landfall::replay;
  Graph graph;
  try {
    graph = parse_graph({data, size});
  } catch (const std::invalid_argument&) {
    return 0;
  }
  const Plan plan(graph, {.ranks = 3, .cores = 2});
  const double seconds =
      simulate_ideal_links(plan, {.memory_bytes = 1, .receives = 1, .bulk_sends = 1});
  if (seconds < plan.totals().lower_bound_seconds() * 0.999999) std::abort();
  return 0;
}
