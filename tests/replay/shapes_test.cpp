#include "replay/graph/shapes.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include <fmt/format.h>

#include "replay/graph/benchmarks.hpp"
#include "replay/plan/plan.hpp"

namespace landfall::replay {
namespace {

class Shape : public testing::TestWithParam<ShapeInfo> {
 protected:
  static Recipe recipe(Rank ranks, std::uint64_t tasks) {
    return {.shape = std::string(GetParam().name), .ranks = ranks, .tasks = tasks};
  }
};

TEST_P(Shape, HasExactlyTheTasksAskedForOnAnyRanks) {
  for (const Rank ranks : {1, 2, 7, 9, 1000}) {
    for (const std::uint64_t tasks : {1, 2, 17, 3000}) {
      const Graph graph = generate(recipe(ranks, tasks));
      ASSERT_EQ(graph.size(), tasks);
      ASSERT_LT(graph.highest_rank(), ranks);
      for (Row row = 0; row < tasks; ++row) {
        ASSERT_THAT(graph.inputs(row), testing::Each(testing::Lt(row)));
      }
    }
  }
}

TEST_P(Shape, CrossesRanksAndSpansRecordsToTiles) {
  for (const Rank ranks : {2, 3, 8, 64}) {
    for (const std::uint64_t tasks : {200, 1000, 20'000}) {
      SCOPED_TRACE(fmt::format("{} ranks, {} tasks", ranks, tasks));
      const Graph graph = generate(recipe(ranks, tasks));
      const Totals totals = Plan(graph, {.ranks = ranks}).totals();
      EXPECT_GE(totals.crossing_edges * 10, totals.edges * 3);
      std::vector<std::uint64_t> sizes(graph.size());
      for (Row row = 0; row < graph.size(); ++row) sizes[row] = graph.task(row).bytes;
      EXPECT_EQ(std::ranges::min(sizes), 4096);
      EXPECT_EQ(std::ranges::max(sizes), 256 << 20);
    }
  }
}

TEST_P(Shape, DependsOnTheSeedAlone) {
  Recipe other = recipe(8, 2000);
  EXPECT_EQ(generate(other), generate(recipe(8, 2000)));
  other.seed = 2;
  EXPECT_NE(generate(other), generate(recipe(8, 2000)));
}

TEST_P(Shape, ScalesBlocksDownToRecords) {
  Recipe small = recipe(8, 2000);
  small.block_scale = 0;
  const Graph graph = generate(small);
  for (Row row = 0; row < graph.size(); ++row) ASSERT_EQ(graph.task(row).bytes, 4096);
}

INSTANTIATE_TEST_SUITE_P(All, Shape, testing::ValuesIn(shapes()),
                         [](const auto& info) { return std::string(info.param.name); });

// Results are compared across commits, so a change to a shape must not move these graphs.
TEST(BenchmarkGraphs, StayAsTheyWereFixed) {
  std::uint64_t fingerprints = 0;
  for (const BenchmarkGraph& benchmark : benchmark_graphs()) {
    const Graph graph = generate(benchmark.recipe);
    const Totals totals =
        Plan(graph, {benchmark.recipe.ranks, benchmark.cores, benchmark_link_bits_per_second})
            .totals();
    EXPECT_GE(totals.crossing_edges * 10, totals.edges * 3) << benchmark.name;
    EXPECT_NEAR(totals.lower_bound_seconds(), 2, 1) << benchmark.name;
    fingerprints ^= totals.fingerprint;
  }
  EXPECT_EQ(fingerprints, 3835613902930397977U);
}

}  // namespace
}  // namespace landfall::replay
