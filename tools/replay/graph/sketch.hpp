#pragma once

#include <algorithm>
#include <stdexcept>
#include <utility>
#include <vector>

#include "common/random.hpp"
#include "replay/graph/patterns.hpp"

namespace landfall::replay {

using Rows = std::vector<Row>;

/// A pattern's graph while it is being drawn, with its recipe and its random numbers.
class Sketch : public PatternRecipe {
 public:
  /// Stands for an input that does not exist yet, as in a first step. It is skipped.
  static constexpr Row none = ~Row{0};

  explicit Sketch(const PatternRecipe& recipe) : PatternRecipe(recipe), dice(recipe.seed) {}

  /// `rank` is taken modulo the number of ranks.
  Row add(std::uint64_t rank, std::uint64_t work_us, std::uint64_t block_bytes, Rows inputs = {}) {
    constexpr Row most_tasks = 50'000'000;
    if (graph.size() == most_tasks) {
      throw std::invalid_argument(name + " would have over 50 million tasks");
    }
    std::erase(inputs, none);
    std::ranges::sort(inputs);
    inputs.erase(std::unique(inputs.begin(), inputs.end()), inputs.end());
    graph.add({graph.size(), static_cast<Rank>(rank % ranks), work_us, block_bytes}, inputs);
    return graph.size() - 1;
  }

  /// Within a fifth of `work_us`.
  std::uint64_t about(std::uint64_t work_us) {
    return dice.between(work_us - work_us / 5, work_us + work_us / 5);
  }
  /// Any rank but `rank`.
  Rank other_than(Rank rank) { return (rank + dice.between(1, ranks - 1)) % ranks; }

  common::SplitMix dice;
  Graph graph;
};

}  // namespace landfall::replay
