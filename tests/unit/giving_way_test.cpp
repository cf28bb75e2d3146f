#include "net/giving_way.hpp"

#include <gtest/gtest.h>

namespace landfall::net {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

struct Outcome {
  double share_of_turns = 0;
  double share_of_time_lost = 0;  ///< To long absences.
};

/// A message comes every millisecond for a minute, and one task in `period` is long.
Outcome run(int period, Duration long_task) {
  GivingWay giving_way;
  int yields = 0;
  Duration lost{};
  constexpr int turns = 60'000;
  Time now{1s};
  for (int turn = 1; turn <= turns; ++turn, now += 1ms) {
    if (!giving_way.is_wanted(now)) continue;
    const bool is_long = turn % period == 0;
    giving_way.note_absence(now, now + (is_long ? long_task : 40us));
    ++yields;
    if (is_long) lost += long_task;
  }
  return {1.0 * yields / turns, std::chrono::duration<double>(lost) / 60s};
}

TEST(GivingWay, GoesOnThroughRareHiccups) { EXPECT_GT(run(100, 300us).share_of_turns, 0.9); }

TEST(GivingWay, CostsLongTasksNextToNothing) {
  for (const int period : {1, 3, 10}) EXPECT_LT(run(period, 4ms).share_of_time_lost, 0.002);
}

}  // namespace
}  // namespace landfall::net
