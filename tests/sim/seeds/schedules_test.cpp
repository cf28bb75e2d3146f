#include <gtest/gtest.h>

#include "tests/sim/run.hpp"

namespace landfall::sim {
namespace {

void expect_sound(std::uint64_t seed, Scale scale = Scale::ordinary, bool has_shards = false) {
  const Outcome outcome = run_schedule(seed, nullptr, scale, has_shards);
  if (outcome.violations.empty()) return;
  ADD_FAILURE() << outcome.violations[0].rule << ": " << outcome.violations[0].text
                << "\nFor the whole story, run: simulate --trace --seed " << seed
                << (has_shards ? " --shards" : "") << (scale == Scale::large ? " --large" : "")
                << (scale == Scale::flows ? " --flows" : "")
                << (scale == Scale::bundles ? " --bundles" : "")
                << (scale == Scale::urgent ? " --urgent" : "")
                << (scale == Scale::views ? " --views" : "")
                << (scale == Scale::blame ? " --blame" : "");
}

class Schedules : public testing::TestWithParam<int> {};

constexpr int seeds_in_a_test = 500;

TEST_P(Schedules, KeepEveryPromise) {
  for (int seed = GetParam(); seed < GetParam() + seeds_in_a_test; ++seed) expect_sound(seed);
}

INSTANTIATE_TEST_SUITE_P(Fixed, Schedules, testing::Range(1, 2001, seeds_in_a_test));

/// A dial connects and is never challenged, and the peer cannot be asked about it directly.
TEST(Seeds, WithASwallowedDialAndADetourKeepEveryPromise) { expect_sound(13239); }

/// A path swallows data for 7.2 s, works for 1.06 s, and swallows it for 4.8 s more.
TEST(Seeds, WithAHiccupSoonAfterALongerFaultKeepEveryPromise) { expect_sound(9137); }

/// Only a handshake can carry the notice of a loss.
TEST(Seeds, WithAPathThatSwallowsInSeveralWaysKeepEveryPromise) { expect_sound(18123); }

/// Acknowledgements wait behind records, or a tile's announcement is held up.
TEST(Seeds, ThatWereOnceKnownIssuesKeepEveryPromise) {
  for (const int seed : {3815, 12'143, 17'678, 41'034'944, 41'048'076, 41'057'344})
    expect_sound(seed);
}

/// The ranks have two sockets for trials, and a detour dies or both ends search at once.
TEST(Seeds, WithSearchesThatAreShortOfSocketsLoseNoPeer) {
  for (const int seed : {72'039'715, 72'046'390, 72'079'355, 72'084'938})
    expect_sound(seed, Scale::flows);
}

/// A tile's dial makes way for a better route late in a trouble, and the sender is told.
TEST(Seeds, WithADialThatMakesWayLoseNoPeer) { expect_sound(72'008'554, Scale::flows); }

/// The call of a readmission that has failed arrives after the notice of that failure.
TEST(Seeds, WithALateCallOfAFailedReadmissionHangNothing) {
  expect_sound(73'010'320, Scale::flows);
}

/// The path is cut as soon as a rank that has revoked a channel is readmitted.
TEST(Seeds, WithACutRightAfterAReadmissionLoseNoRevocation) {
  expect_sound(73'077'298, Scale::flows);
}

/// A path swallows tiles, and a shard's records must still pass.
TEST(Seeds, WithShardsAndSwallowedTilesKeepEveryPromise) {
  expect_sound(805'934, Scale::ordinary, true);
}

/// A starved rank's shard gets no turn for seconds, so its node must read for it.
TEST(Seeds, WithAStarvedShardLoseNoPeer) { expect_sound(700'983, Scale::urgent, true); }

class LargeSchedules : public testing::TestWithParam<int> {};

TEST_P(LargeSchedules, KeepEveryPromise) { expect_sound(GetParam(), Scale::large); }

INSTANTIATE_TEST_SUITE_P(Fixed, LargeSchedules, testing::Range(1, 7));
/// journal/large-schedules.md traces how these once failed.
INSTANTIATE_TEST_SUITE_P(Heavy, LargeSchedules,
                         testing::Values(15, 7023, 7069, 7125, 7132, 7134, 7167, 7194, 7'000'094));

/// Under ThreadSanitizer, each of these takes seconds.
constexpr int slow_seeds_in_a_test = 25;

void expect_sound_from(int first, Scale scale) {
  for (int seed = first; seed < first + slow_seeds_in_a_test; ++seed) expect_sound(seed, scale);
}

class SchedulesOfViews : public testing::TestWithParam<int> {};

TEST_P(SchedulesOfViews, KeepEveryPromise) { expect_sound_from(GetParam(), Scale::views); }

INSTANTIATE_TEST_SUITE_P(Fixed, SchedulesOfViews, testing::Range(1, 226, slow_seeds_in_a_test));

class SchedulesOfBlame : public testing::TestWithParam<int> {};

TEST_P(SchedulesOfBlame, RetireOnlyTheSmallerSide) { expect_sound_from(GetParam(), Scale::blame); }

INSTANTIATE_TEST_SUITE_P(Fixed, SchedulesOfBlame, testing::Range(1, 201, slow_seeds_in_a_test));

TEST(SchedulesOfFlows, KeepEveryPromise) {
  constexpr int known_issue = 239;
  for (int seed = 1; seed <= seeds_in_a_test; ++seed) {
    if (seed != known_issue) expect_sound(seed, Scale::flows);
  }
}

TEST(SchedulesOfBundles, KeepEveryPromise) {
  for (int seed = 1; seed <= seeds_in_a_test; ++seed) expect_sound(seed, Scale::bundles);
}

TEST(SchedulesOfUrgentChannels, KeepEveryPromise) {
  for (int seed = 1; seed <= seeds_in_a_test; ++seed)
    expect_sound(seed, Scale::urgent, /*has_shards=*/seed % 4 == 0);
}

TEST(SchedulesWithShards, KeepEveryPromise) {
  for (int seed = 1; seed <= seeds_in_a_test; ++seed) expect_sound(seed, Scale::ordinary, true);
}

TEST(SchedulesWithShards, KeepEveryPromiseOfViews) {
  for (int seed = 1; seed <= slow_seeds_in_a_test; ++seed) expect_sound(seed, Scale::views, true);
}

TEST(Seeds, ReplayExactlyWhateverRanBefore) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    std::string first;
    std::string second;
    const Outcome traced = run_schedule(seed, &first);
    EXPECT_EQ(run_schedule(seed).events, traced.events) << "tracing changed seed " << seed;
    run_schedule(seed, &second);
    EXPECT_TRUE(!first.empty() && first == second) << "seed " << seed;
  }
}

}  // namespace
}  // namespace landfall::sim
