#include "replay/graph/benchmarks.hpp"

namespace landfall::replay {

// Fixed before any tuning. Sizes were chosen from the bound and the ideal-link schedule alone.
std::vector<BenchmarkGraph> benchmark_graphs() {
  return {
      // name, cores, {shape, ranks, tasks, seed}
      {"seismic-8x4", 4, {"seismic", 8, 200'000, 1}},
      {"compute-8x4", 4, {"stencil", 8, 12'000, 2}},
      {"path-8x4", 4, {"cholesky", 8, 45'760, 3}},
      {"link-out-8x4", 4, {"scatter", 8, 4'500, 4}},
      {"link-in-8x4", 4, {"gather", 8, 4'500, 5}},
      {"depth-8x4", 4, {"traces", 8, 255'000, 6}},
      {"seismic-2x16", 16, {"seismic", 2, 200'000, 7}},
      {"compute-2x16", 16, {"stencil", 2, 16'000, 8}},
      {"path-2x16", 16, {"cholesky", 2, 45'760, 9}},
      {"link-out-2x16", 16, {"scatter", 2, 4'500, 10}},
      {"link-in-2x16", 16, {"gather", 2, 4'500, 11}},
      {"depth-2x16", 16, {"traces", 2, 153'000, 12}},
  };
}

}  // namespace landfall::replay
