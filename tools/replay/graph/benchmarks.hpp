#pragma once

#include <string_view>
#include <vector>

#include "replay/graph/shapes.hpp"

namespace landfall::replay {

/// A graph of the `graph` scenario, for `recipe.ranks` ranks of `cores` cores on 10 Gbit/s links.
struct BenchmarkGraph {
  std::string_view name;  ///< What limits it, then its ranks and cores: "compute-8x4".
  unsigned cores;
  Recipe recipe;
};

inline constexpr double benchmark_link_bits_per_second = 10e9;

std::vector<BenchmarkGraph> benchmark_graphs();

}  // namespace landfall::replay
