#include "replay/graph/patterns.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "replay/plan/plan.hpp"

namespace landfall::replay {
namespace {

Totals totals_of(const PatternRecipe& recipe) {
  const Graph graph = generate(recipe);
  return Plan(graph, {.ranks = recipe.ranks}).totals();
}

TEST(Patterns, AreValidGraphsThatUseEveryRankOfAnyMachine) {
  for (const std::string_view name : pattern_names()) {
    for (const auto& [ranks, cores] : {std::pair{2U, 1U}, {3U, 16U}, {7U, 1U}, {8U, 4U}}) {
      SCOPED_TRACE(testing::Message() << name << " on " << ranks << "x" << cores);
      const std::uint32_t steps = name == "incast" || name == "busy-sink" ? 250 : 8;
      const PatternRecipe recipe{std::string(name), ranks, cores, 0, steps};
      const Graph graph = generate(recipe);
      std::set<Rank> used;
      for (Row row = 0; row < graph.size(); ++row) {
        used.insert(graph.task(row).rank);
        ASSERT_THAT(graph.inputs(row), testing::Each(testing::Lt(row)));
      }
      EXPECT_EQ(used.size(), ranks);
      EXPECT_EQ(graph.highest_rank(), ranks - 1);
      EXPECT_EQ(graph, generate(recipe));
    }
  }
}

TEST(Patterns, MoveTheBytesAskedFor) {
  EXPECT_EQ(totals_of({.name = "block-chain", .bytes = 1000, .steps = 11}).bytes, 10'000);
  EXPECT_EQ(totals_of({.name = "ranked-fan-out", .ranks = 5, .bytes = 1000}).bytes, 4'000);
  EXPECT_EQ(totals_of({.name = "transpose", .ranks = 4, .steps = 3}).transfers, 3 * 4 * 3);
  EXPECT_EQ(totals_of({.name = "incast", .steps = 250}).transfers, 250);
}

TEST(Patterns, RefuseWhatTheyCannotDraw) {
  EXPECT_THROW(generate(PatternRecipe{.name = "spiral"}), std::invalid_argument);
  EXPECT_THROW(generate(PatternRecipe{.name = "incast", .ranks = 1}), std::invalid_argument);
}

}  // namespace
}  // namespace landfall::replay
