#include "protocol/bulk/trials.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace landfall::protocol {
namespace {

/// How often each number of peers is in use, of 100 times, if it takes `needed` to fill the link.
std::map<std::uint64_t, int> run(Trials& trials, std::uint64_t needed, std::uint64_t most) {
  std::map<std::uint64_t, int> times;
  for (int i = 0; i < 100; ++i) {
    const std::uint64_t peers = std::min(trials.count(), most);
    ++times[peers];
    trials.note_rate(1e8 * static_cast<double>(std::min(peers, needed)), most);
  }
  return times;
}

TEST(Trials, FollowsTheNumberThatFillsTheLink) {
  Trials trials(8);
  for (const std::uint64_t needed : {1, 16, 4, 2, 1}) {
    EXPECT_GE(run(trials, needed, 32)[needed], 70) << needed;
  }
}

TEST(Trials, UsesEveryPeerIfAllAreNeeded) {
  Trials trials(8);
  run(trials, 1, 3);
  EXPECT_GE(run(trials, 8, 3)[3], 75);
}

TEST(Trials, GrowRareWhileTheyFail) {
  Trials trials(1);
  run(trials, 1, 3);
  EXPECT_GE(run(trials, 1, 3)[1], 96);
}

TEST(Trials, AreRareAfterTheFirstFailureIfReluctant) {
  Trials trials(2);
  trials.set_reluctant(true);
  EXPECT_GE(run(trials, 2, 16)[2], 98);
}

TEST(Trials, ReachTheMostAtOnceWhileEachPays) {
  Trials trials(1);
  trials.note_rate(1e9, 3);
  trials.note_rate(2e9, 3);
  EXPECT_GE(trials.count(), 3);
}

TEST(Trials, ReturnsToTheSettledNumberWhenATrialIsAbandoned) {
  Trials trials(8);
  const std::uint64_t settled = trials.count();
  trials.note_rate(1e9, 32);
  ASSERT_NE(trials.count(), settled);
  trials.abandon_trial();
  EXPECT_EQ(trials.count(), settled);
}

}  // namespace
}  // namespace landfall::protocol
