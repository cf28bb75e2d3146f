#include "replay/run/breakdown.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace landfall::replay {
namespace {

constexpr std::int64_t s = 1'000'000'000;

/// Task 0 needs a tile from rank 1, task 1 needs task 0, and task 2 needs task 1 and a record.
Part three_tasks() {
  Part part;
  part.tasks = {{0, 1, 0}, {0, 2, 0}, {0, 4, 0}};
  part.inputs = {3, 0, 1, 4};
  part.blocks.resize(5);
  part.blocks[3].bytes = max_record_bytes + 1;
  part.blocks[4].bytes = max_record_bytes;
  return part;
}

// Worker 0 runs the first two tasks, and worker 1 the third.
constexpr std::array<Span, 5> spans{
    {{6 * s, 8 * s, 0}, {8 * s, 9 * s, 0}, {12 * s, 14 * s, 1}, {2 * s, 5 * s}, {10 * s, 11 * s}}};

TEST(Breakdown, ChargesEachIdleMomentToWhatHeldUpTheNextTask) {
  const Activities seconds = activities_of(three_tasks(), spans, 2, 1 * s, 15 * s);
  EXPECT_DOUBLE_EQ(seconds[in_task], 5);
  EXPECT_DOUBLE_EQ(seconds[awaits_own_task], 2);
  EXPECT_DOUBLE_EQ(seconds[awaits_other_rank], 1 + 1 + 9);
  EXPECT_DOUBLE_EQ(seconds[awaits_record], 1 + 1);
  EXPECT_DOUBLE_EQ(seconds[awaits_tile], 3);
  EXPECT_DOUBLE_EQ(seconds[awaits_start], 1 + 1 + 1);
  EXPECT_DOUBLE_EQ(seconds[has_finished], 2);
}

TEST(Breakdown, AccountsForEveryWorkerUntilAnyMoment) {
  for (std::int64_t until = 1; until < 16; ++until) {
    double sum = 0;
    for (const double each : activities_of(three_tasks(), spans, 3, 1 * s, until * s)) sum += each;
    EXPECT_DOUBLE_EQ(sum, 3.0 * static_cast<double>(until - 1)) << until;
  }
}

TEST(Breakdown, GivesTheEndOfEachQuarter) {
  EXPECT_THAT(quarters_of(three_tasks(), spans, 1 * s), testing::ElementsAre(7, 8, 13, 13));
}

}  // namespace
}  // namespace landfall::replay
