#include "net/placement_policy.hpp"

#include <gmock/gmock.h>

namespace landfall::net {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using testing::ElementsAre;
using testing::IsEmpty;

/// A rank under a steady load, whose ready queue lends core 0 as soon as it is asked.
struct BusyRank {
  explicit BusyRank(unsigned cores) : policy(cores, now), workers(cores), tasks(cores - 1) {}

  /// Returns for how long the threads had a home.
  Duration run(Duration length) {
    constexpr Duration step = 2ms;
    const auto part = [step](double share) { return duration_cast<Duration>(step * share); };
    Duration at_home{};
    for (const auto end = now + length; now < end;) {
      now += step;
      const bool has_home = !policy.home().empty();
      const Duration waiting = part(has_home ? waiting_at_home : waiting_elsewhere);
      const double computing = has_home && idles_half_the_time_when_lending ? tasks / 2 : tasks;
      policy.handle_sample({.running = part(moving + records),
                            .moving = part(moving),
                            .longest_waiting = waiting,
                            .longest_ready = part(moving + records) + waiting,
                            .process = part(moving + records + computing),
                            .workers = workers,
                            .backlog = backlog},
                           now);
      if (policy.wants_survey()) policy.handle_survey(free_cores);
      if (policy.wants_worker()) policy.handle_loan(0);
      if (has_home) at_home += step;
    }
    return at_home;
  }

  protocol::Time now = protocol::Time{} + 1h;
  PlacementPolicy policy;
  unsigned workers;
  std::size_t backlog = 0;
  PlacementPolicy::Cores free_cores{};
  bool idles_half_the_time_when_lending = false;
  // In cores.
  double tasks;
  double moving = 0.3;
  double records = 0;
  double waiting_elsewhere = 0.6;
  double waiting_at_home = 0;
};

TEST(PlacementPolicy, BorrowsAWorkerSoonAndOnlyWhileTheLoadLasts) {
  BusyRank rank(4);
  EXPECT_GE(rank.run(1s), 960ms);
  rank.moving = 0;
  EXPECT_LE(rank.run(1s), 20ms);
  EXPECT_FALSE(rank.policy.wants_worker());
}

TEST(PlacementPolicy, LeavesThreadsThatDoNotWaitToTheKernel) {
  BusyRank rank(4);
  rank.waiting_elsewhere = 0.1;
  rank.free_cores = {3};
  EXPECT_EQ(rank.run(1s), 0s);
}

TEST(PlacementPolicy, BorrowsOnlyWhenThatFreesACoreAndLeavesAWorker) {
  for (const auto& [cores, workers] : {std::pair{4, 0}, {4, 1}, {4, 3}, {4, 5}, {1, 1}}) {
    BusyRank rank(cores);
    rank.workers = workers;
    rank.moving = 0.9;
    EXPECT_EQ(rank.run(1s), 0s) << workers << " workers on " << cores;
  }
}

TEST(PlacementPolicy, WhileTasksWaitOnlyALargeRankBorrowsAndOnlyWhatItCanUse) {
  const auto borrows = [](unsigned cores, double moving) {
    BusyRank rank(cores);
    rank.backlog = 3;
    rank.moving = moving;
    return rank.run(1s) > 0s;
  };
  EXPECT_FALSE(borrows(4, 1));
  EXPECT_FALSE(borrows(16, 0.3));
  EXPECT_TRUE(borrows(16, 0.8));
  EXPECT_TRUE(borrows(64, 0.3));
}

TEST(PlacementPolicy, UsesTheFreeCoresAndFollowsThem) {
  BusyRank rank(4);
  rank.workers = 0;
  rank.free_cores = {2};
  rank.run(100ms);
  EXPECT_THAT(rank.policy.home(), ElementsAre(2));
  EXPECT_FALSE(rank.policy.wants_worker());
  rank.free_cores = {1, 3};
  rank.run(100ms);
  EXPECT_THAT(rank.policy.home(), ElementsAre(1, 3));
  rank.free_cores = {0, 1, 2, 3};
  rank.run(100ms);
  EXPECT_THAT(rank.policy.home(), IsEmpty());
}

TEST(PlacementPolicy, ReturnsTheWorkerWhenOthersFallIdle) {
  BusyRank rank(4);
  rank.run(1s);
  rank.tasks = 1;
  EXPECT_LE(rank.run(1s), 50ms);
}

TEST(PlacementPolicy, SeldomBorrowsFromAProgramInLockstep) {
  BusyRank rank(16);
  rank.idles_half_the_time_when_lending = true;
  EXPECT_LE(rank.run(20s), 1s);
}

TEST(PlacementPolicy, RecordsAloneNeitherBeginALoanNorKeepOne) {
  BusyRank rank(16);
  rank.backlog = 1;
  rank.records = 0.6;
  EXPECT_GT(rank.run(1s), 0s);
  rank.moving = 0;
  EXPECT_LE(rank.run(1s), 20ms);
}

TEST(PlacementPolicy, SeldomTriesAHomeThatOthersUseToo) {
  BusyRank rank(4);
  rank.waiting_at_home = 0.7;
  EXPECT_LE(rank.run(20s), 500ms);
  rank.waiting_at_home = 0;
  EXPECT_GE(rank.run(20s), 17s);
}

TEST(PlacementPolicy, RestsAfterALoanThatNobodyTookOver) {
  BusyRank rank(4);
  rank.run(1s);
  rank.policy.handle_lapse();
  EXPECT_EQ(rank.run(1s), 0s);
  EXPECT_GT(rank.run(2s), 0s);
}

}  // namespace
}  // namespace landfall::net
