#include <gtest/gtest.h>

#include <algorithm>

#include "tests/sim/launcher/job/schedule.hpp"

namespace landfall::sim::launcher {
namespace {

constexpr Layout usual{.hosts = 4, .spares = 1, .restarts = true, .shrinks = true};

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
  require_work(site, world().now());
}

TEST(ALaunchedJob, CallsItsFirstHostOnlyNowAndThen) {
  EXPECT_EQ(run_schedule({1, Episode{"first_host", restart_the_first_agent}, usual}).violation, "");
}

/// It fails if the launcher learns anything from the real host, such as the time.
TEST(ALaunchedJob, ReplaysExactly) {
  const auto digest_of = [](std::uint64_t seed) {
    return run_schedule({seed, *std::ranges::find(episodes(), "lost_host", &Episode::name), usual})
        .tally.digest;
  };
  const std::uint64_t first = digest_of(1);
  EXPECT_EQ(first, digest_of(1));
  EXPECT_NE(first, digest_of(2));
}

}  // namespace
}  // namespace landfall::sim::launcher
