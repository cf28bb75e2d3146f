// Who counts for a change of holders.

#include "membership/electorate.hpp"

#include <gtest/gtest.h>

#include <set>

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using Kind = Entry::Kind;
using Tie = wire::Majority::Tie;

wire::Member process(Rank rank, std::uint32_t generation = 0) {
  return {.life = 1 + rank + 1000 * generation, .generation = generation, .rank = rank};
}

Job job_of(Rank size) {
  Roster founders;
  for (Rank rank = 0; rank < size; ++rank) founders.push_back(process(rank));
  return Job(founders);
}

bool may_go_on(const Job& job, const std::set<Rank>& side, const std::set<Rank>& joining = {}) {
  const auto stance_of = [&](const wire::Member& each) -> Stance {
    if (!job.holds(each)) return {Stance::Kind::apart};
    if (joining.contains(each.rank)) return {Stance::Kind::joining};
    return {side.contains(each.rank) ? Stance::Kind::with_us : Stance::Kind::apart};
  };
  return count_side(job, stance_of).is_reached();
}

TEST(Majority, IsNeverOnBothSidesAndAlwaysOnOne) {
  const auto is_reached = [](Tie tie, int heard, int unheard) {
    wire::Majority count(tie);
    for (int i = 0; i < heard; ++i) count.add_heard();
    for (int i = 0; i < unheard; ++i) count.add_unheard();
    return count.is_reached();
  };
  for (int size = 1; size < 10; ++size) {
    for (int near = 0; near <= size; ++near)
      EXPECT_NE(is_reached(Tie::wins, near, size - near),
                is_reached(Tie::loses, size - near, near));
  }
  EXPECT_FALSE(is_reached(Tie::wins, 0, 0));
}

TEST(Majority, DatesFromTheLastRankThatItNeeds) {
  for (const Tie tie : {Tie::wins, Tie::loses}) {
    wire::Majority count(tie);
    count.add_unheard();
    EXPECT_EQ(count.heard_since(), std::nullopt);
    for (const auto at : {5s, 9s, 7s}) count.add_heard(Clock::time_point(at));
    EXPECT_EQ(count.heard_since(), Clock::time_point(tie == Tie::wins ? 7s : 5s));
  }
}

TEST(Electorate, ShrinksOnlyWithTheViewAfterASilentLoss) {
  Job job = job_of(5);
  job.follow({Kind::retire, {process(3), process(4)}});
  EXPECT_TRUE(may_go_on(job, {0, 1, 2}));
  EXPECT_FALSE(may_go_on(job, {0, 1}));
  job.begin_view(1);
  EXPECT_TRUE(may_go_on(job, {0, 1}));
}

TEST(Electorate, GivesATieToTheKeepersSideOrElseToTheLowestRank) {
  const auto wins = [](Rank rank, Whereabouts whereabouts) {
    const auto stance_of = [rank](const wire::Member& each) -> Stance {
      return {each.rank == rank ? Stance::Kind::with_us : Stance::Kind::apart};
    };
    return count_side(job_of(2), stance_of, whereabouts).is_reached();
  };
  EXPECT_TRUE(wins(1, Whereabouts::with_the_keeper));
  EXPECT_FALSE(wins(0, Whereabouts::away_from_the_keeper));
  EXPECT_TRUE(wins(0, Whereabouts::without_a_keeper));
  EXPECT_FALSE(wins(1, Whereabouts::without_a_keeper));
}

TEST(Electorate, ShrinksAtOnceWithDeathsAndCloses) {
  Job job = job_of(5);
  job.follow({Kind::retire, {process(3), process(4)}, Entry::witnessed});
  job.follow({Kind::finish, {process(2)}});
  EXPECT_TRUE(may_go_on(job, {0}));
}

TEST(Electorate, KeepsASilentProcessWhoseReplacementHasDiedUntilTheOperatorSpeaks) {
  Job job = job_of(3);
  job.follow({Kind::replace, {process(2, 1)}});
  job.follow({Kind::retire, {process(2, 1)}, Entry::witnessed});
  EXPECT_FALSE(may_go_on(job, {0}));
  job.follow({Kind::retire, {wire::vacancy_after(process(2, 1))}, Entry::declared});
  EXPECT_TRUE(may_go_on(job, {0}));
}

TEST(Electorate, CountsAProcessInJoinForNeitherSide) {
  Job job = job_of(5);
  for (const Rank rank : {3, 4}) job.follow({Kind::replace, {process(rank, 1)}, Entry::witnessed});
  EXPECT_FALSE(may_go_on(job, {0}, {3, 4}));
  EXPECT_TRUE(may_go_on(job, {0, 1}, {3, 4}));
  EXPECT_FALSE(may_go_on(job, {0, 1}));
}

}  // namespace
}  // namespace landfall::membership
