#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "replay/graph/graph.hpp"

namespace landfall::replay {

/// All that decides a pattern: a graph with one kind of traffic, where a shape mixes many.
struct PatternRecipe {
  std::string name;
  Rank ranks = 8;
  unsigned cores = 4;       ///< Of each rank. The solvers make enough tasks to fill them.
  std::uint64_t bytes = 0;  ///< Of its largest block. 0: the pattern's own.
  std::uint32_t steps = 0;  ///< Hops, rounds or iterations. 0: the pattern's own.
  std::uint64_t seed = 1;
};

std::vector<std::string_view> pattern_names();

/// Throws std::invalid_argument.
Graph generate(const PatternRecipe& recipe);

}  // namespace landfall::replay
