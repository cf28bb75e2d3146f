#include <gtest/gtest.h>

#include "launch/base/recovery.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr Clock::time_point start{};

TEST(RestartBudget, GivesEachRestartBackAfterAnHour) {
  RestartBudget budget(2);
  for (const auto time : {0min, 30min}) {
    budget.refresh(start + time, {});
    budget.spend();
  }
  for (const auto& [time, left] : {std::pair(59min, 0U), {60min, 1U}, {89min, 1U}, {24h, 2U}}) {
    budget.refresh(start + time, {});
    EXPECT_EQ(budget.left(), left);
  }
}

TEST(RestartBudget, GivesAResumeOnlyTheRestartsOfItsView) {
  RestartBudget budget(5);
  for (const std::uint64_t view : {1, 2, 2}) {
    budget.refresh(start, {}, view);
    budget.spend();
  }
  budget.give_back_those_of_the_view();
  EXPECT_EQ(budget.left(), 4U);
}

TEST(RestartBudget, GivesNoneBackToAJobThatGetsNoFurther) {
  RestartBudget budget(1);
  budget.refresh(start, 7);
  budget.spend();
  budget.refresh(start + 24h, 7);
  EXPECT_EQ(budget.left(), 0U);
  budget.refresh(start + 24h, 8);
  EXPECT_EQ(budget.left(), 1U);
}

TEST(Progress, IsNotASaveThatAnEarlierViewHasMade) {
  Progress progress;
  progress.note(1, {{.view = 1, .sequence = 2, .step = 20}});
  const auto mark = progress.mark();
  // A resume has no commit at first. It goes back to the folder's step, and commits that twice.
  progress.note(1, {});
  for (const Progress::Save save : {Progress::Save{2, 3, 10}, {2, 3, 10}, {2, 4, 20}, {3, 5, 20}})
    progress.note(1, save);
  EXPECT_EQ(progress.mark(), mark);
  progress.note(1, {{3, 6, 30}});
  EXPECT_NE(progress.mark(), mark);
}

TEST(Progress, IsEachLaterSaveOfAViewIfStepsDoNotRise) {
  Progress progress;
  progress.note(1, {{1, 1, 0}});
  const auto mark = progress.mark();
  progress.note(1, {{2, 2, 0}});
  EXPECT_EQ(progress.mark(), mark);
  progress.note(1, {{2, 3, 0}});
  EXPECT_NE(progress.mark(), mark);
}

TEST(Progress, BeginsAnewInAScriptsNextStage) {
  Progress progress;
  progress.note(1, {{1, 1, 100}});
  const auto mark = progress.mark();
  progress.note(2, {});
  EXPECT_FALSE(progress.mark());
  progress.note(2, {{2, 1, 5}});
  EXPECT_NE(progress.mark(), mark);
}

}  // namespace
}  // namespace landfall::launch
