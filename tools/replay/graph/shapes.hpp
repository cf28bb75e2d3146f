#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/graph/graph.hpp"

namespace landfall::replay {

/// All that decides a generated graph. The same recipe gives the same graph on every machine.
struct Recipe {
  std::string shape = "seismic";
  Rank ranks = 8;
  std::uint64_t tasks = 10'000;
  std::uint64_t seed = 1;
  double work_scale = 1;
  double block_scale = 1;  ///< Applies to blocks over 4 KiB, and shrinks none below that.
};

struct ShapeInfo {
  std::string_view name;
  std::string_view description;
};
std::vector<ShapeInfo> shapes();

/// Takes the tasks in turn. A generated task's id is its row.
using TaskSink = std::function<void(const Task&, std::span<const Row> inputs)>;

/// Makes exactly `recipe.tasks` tasks, without holding the graph. Throws std::invalid_argument.
void generate(const Recipe& recipe, const TaskSink& sink);
Graph generate(const Recipe& recipe);

}  // namespace landfall::replay
