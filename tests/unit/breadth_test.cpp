#include "protocol/bulk/breadth.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace landfall::protocol {
namespace {

/// How often each number of peers is in use, of 100 times, if it takes `needed` to fill the link.
std::map<std::uint64_t, int> run(Breadth& breadth, std::uint64_t needed, std::uint64_t most) {
  std::map<std::uint64_t, int> times;
  for (int i = 0; i < 100; ++i) {
    const std::uint64_t peers = std::min(breadth.peers(), most);
    ++times[peers];
    breadth.note_rate(1e8 * static_cast<double>(std::min(peers, needed)), most);
  }
  return times;
}

TEST(Breadth, FollowsTheNumberOfPeersThatFillsTheLink) {
  Breadth breadth;
  for (const std::uint64_t needed : {1, 16, 4, 2, 1}) {
    EXPECT_GE(run(breadth, needed, 32)[needed], 70) << needed;
  }
}

TEST(Breadth, UsesEveryPeerIfAllAreNeeded) {
  Breadth breadth;
  run(breadth, 1, 3);
  EXPECT_GE(run(breadth, 8, 3)[3], 75);
}

TEST(Breadth, ReturnsToTheSettledNumberWhenATrialIsAbandoned) {
  Breadth breadth;
  const std::uint64_t settled = breadth.peers();
  breadth.note_rate(1e9, 32);
  ASSERT_NE(breadth.peers(), settled);
  breadth.abandon_trial();
  EXPECT_EQ(breadth.peers(), settled);
}

}  // namespace
}  // namespace landfall::protocol
