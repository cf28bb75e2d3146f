#include <gtest/gtest.h>

#include <algorithm>

#include "tests/sim/launcher/job/schedule.hpp"

namespace landfall::sim::launcher {
namespace {

constexpr Layout usual{.hosts = 4, .spares = 1, .restarts = true, .shrinks = true};

Episode named(std::string_view name) {
  return *std::ranges::find(episodes(), name, &Episode::name);
}

class LaunchedJobs : public testing::TestWithParam<std::size_t> {};

TEST_P(LaunchedJobs, KeepEveryPromise) {
  const Episode episode = episodes()[GetParam()];
  const plane::Outcome outcome = run_schedule({1, episode});
  EXPECT_EQ(outcome.violation, "")
      << "For the whole story, run: simulate-launcher --trace --seed 1 --episode " << episode.name;
  EXPECT_TRUE(outcome.tally.has_finished);
}

INSTANTIATE_TEST_SUITE_P(Episodes, LaunchedJobs, testing::Range<std::size_t>(0, episodes().size()),
                         [](const auto& test) { return std::string(episodes()[test.param].name); });

/// The new supervisor's agent calls the first host, which has an agent again.
void restart_the_first_agent(Site& site) {
  Host& first = *site.hosts().front();
  lose_host(site, first);
  world().sleep_for(5s);
  first.is_up = true;
  site.start_agent(first);
  world().sleep_for(20s);
  const std::uint64_t before = first.calls;
  world().sleep_for(3s);
  site.witness.require(first.calls - before <= 50, "pauses", "it has had {} calls in 3 s",
                       first.calls - before);
}

TEST(ALaunchedJob, CallsItsFirstHostOnlyNowAndThen) {
  EXPECT_EQ(run_schedule({1, Episode{"first_host", restart_the_first_agent}, usual}).violation, "");
}

// These three are races, which their seeds may miss once the code has changed.

/// The plan falls due just after a commit, which the keeper still has in a member's last report.
TEST(ALaunchedJob, UndoesNoStepForAHostThatReturnsJustAfterACommit) {
  EXPECT_EQ(run_schedule({41, named("notices_to_half")}).violation, "");
}

/// The host has left during a handover, so the next supervisor still counts it as being drained.
TEST(ALaunchedJob, KeepsTheNewAgentOfAHostThatHasLeft) {
  EXPECT_EQ(run_schedule({89, named("notices_to_half")}).violation, "");
}

TEST(ALaunchedJob, KeepsTheRanksOfAHostThatIsLateAfterAnOutage) {
  for (const std::uint64_t seed : {20'004, 20'024, 20'178})
    EXPECT_EQ(run_schedule({seed, named("outage")}).violation, "") << seed;
}

/// It fails if the launcher learns anything from the real host, such as the time.
TEST(ALaunchedJob, ReplaysExactly) {
  const auto digest_of = [](std::uint64_t seed) {
    return run_schedule({seed, named("lost_host"), usual}).tally.digest;
  };
  const std::uint64_t first = digest_of(1);
  EXPECT_EQ(first, digest_of(1));
  EXPECT_NE(first, digest_of(2));
}

}  // namespace
}  // namespace landfall::sim::launcher
