#include <gtest/gtest.h>

#include "tests/sim/plane/job/run.hpp"

namespace landfall::sim::plane {
namespace {

class WholeJobs : public testing::TestWithParam<std::size_t> {};

TEST_P(WholeJobs, KeepEveryPromise) {
  const Episode episode = episodes()[GetParam()];
  const std::uint64_t seed = GetParam() + 1;
  const Outcome outcome = run_schedule({seed, episode});
  EXPECT_EQ(outcome.violation, "") << "For the whole story, run: simulate-plane --trace --seed "
                                   << seed << " --episode " << episode.name;
  EXPECT_GT(outcome.tally.commits, 0);
}

INSTANTIATE_TEST_SUITE_P(Episodes, WholeJobs, testing::Range<std::size_t>(0, episodes().size()),
                         [](const auto& test) { return std::string(episodes()[test.param].name); });

/// With the kinds of episode that there were when these seeds were found.
std::string replay(std::uint64_t seed) {
  return run_schedule({.seed = seed, .choice = episodes().first(14)}).violation;
}

/// The keeper is cut off for nearly 5 s, and calls reach it just as a commit's time is up.
TEST(AWholeJob, KeepsItsViewThroughTheLongestHiccupOfItsKeeper) {
  for (const std::uint64_t seed : {7'005'650, 7'010'741}) EXPECT_EQ(replay(seed), "");
}

/// The keeper dies between a rank's first handshake and its answer. Then a link to the next dies.
TEST(AWholeJob, RelaysToAKeeperWhoseFirstAnswerWasLost) {
  for (const std::uint64_t seed : {7'007'658, 8'005'249}) EXPECT_EQ(replay(seed), "");
}

/// Rank 3 misses the roster, and gets one from a running rank that knows of rank 0's crash.
void found_with_a_late_rank(Cluster& cluster) {
  Scheduler& world = Scheduler::instance();
  const auto start = [&](Rank rank, bool is_restarted = false) {
    return &cluster.start_rank(rank, cluster.home_of(rank), is_restarted);
  };
  const Process& keeper = cluster.start_keeper(*cluster.keeper_hosts()[0]);
  Life* const root = start(0);
  start(1);
  start(2);
  Life* const late = start(3);
  world.sleep_for(500ms);
  cluster.set_paused(late->process, true);
  cluster.network.set_path(late->process.host, root->process.host, Path::cut);
  cluster.network.set_path(late->process.host, keeper.host, Path::cut);
  start(4);
  cluster.await(10s, [&] { return root->joined_at != never; });
  world.sleep_for(500ms);
  cluster.kill(root->process);
  world.sleep_for(500ms);
  cluster.set_paused(late->process, false);
  cluster.witness.require(cluster.await(5s, [&] { return late->joined_at != never; }), "premise",
                          "no running rank has given it the roster");
  cluster.heal();
  start(0, /*is_restarted=*/true);
}

TEST(AWholeJob, TakesInAFounderWhoseRosterHadChangedAlready) {
  const Episode episode{.name = "late", .play = [](Cluster&) {}, .found = found_with_a_late_rank};
  EXPECT_EQ(run_schedule({1, episode, Layout{.size = 5}}).violation, "");
}

/// It fails if the library learns anything from the real host, such as the time.
TEST(AWholeJob, ReplaysExactly) {
  const auto play = [](std::uint64_t seed) {
    return run_schedule({.seed = seed, .layout = Layout{.size = 3}}).tally;
  };
  const Tally first = play(1);
  EXPECT_GT(first.commits, 0);
  EXPECT_EQ(first.digest, play(1).digest);
  EXPECT_NE(first.digest, play(2).digest);
}

}  // namespace
}  // namespace landfall::sim::plane
