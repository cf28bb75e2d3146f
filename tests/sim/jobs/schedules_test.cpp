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

/// The keeper is cut off for nearly 5 s, and calls reach it just as a commit's time is up.
TEST(AWholeJob, KeepsItsViewThroughTheLongestHiccupOfItsKeeper) {
  for (const std::uint64_t seed : {7'005'650, 7'010'741})
    EXPECT_EQ(run_schedule({.seed = seed}).violation, "");
}

/// The keeper dies between a rank's first handshake and its answer. Then a link to the next dies.
TEST(AWholeJob, RelaysToAKeeperWhoseFirstAnswerWasLost) {
  for (const std::uint64_t seed : {7'007'658, 8'005'249})
    EXPECT_EQ(run_schedule({.seed = seed}).violation, "");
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
