#include <gtest/gtest.h>

#include "launch/base/recovery.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr Clock::time_point start{};

TEST(RestartBudget, GivesEachRestartBackAfterAnHour) {
  RestartBudget budget(2);
  for (const auto time : {0min, 30min}) {
    budget.refresh(start + time, {1});
    budget.spend();
  }
  for (const auto& [time, left] : {std::pair(59min, 0U), {60min, 1U}, {89min, 1U}, {24h, 2U}}) {
    budget.refresh(start + time, {1});
    EXPECT_EQ(budget.left(), left);
  }
}

TEST(RestartBudget, GivesAResumeOnlyTheRestartsOfItsView) {
  RestartBudget budget(5);
  for (const std::uint64_t view : {1, 2, 2}) {
    budget.refresh(start, {1}, view);
    budget.spend();
  }
  budget.give_back_those_of_the_view();
  EXPECT_EQ(budget.left(), 4U);
}

TEST(RestartBudget, GivesNoneBackToAJobThatGetsNoFurther) {
  RestartBudget budget(1);
  budget.refresh(start, {1, 7});
  budget.spend();
  budget.refresh(start + 24h, {1, 7});
  EXPECT_EQ(budget.left(), 0U);
  budget.refresh(start + 24h, {1, 8});
  EXPECT_EQ(budget.left(), 1U);
}

}  // namespace
}  // namespace landfall::launch
