#include "protocol/messaging/eager_allowance.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

constexpr std::uint64_t kib = 1 << 10;

EagerAllowance at_a_receiver_with(std::size_t connections) {
  EagerAllowance allowance;
  allowance.set_share(EagerAllowance::share_among(connections));
  return allowance;
}

TEST(EagerAllowance, ShrinksAsTheReceiverGetsCrowded) {
  EXPECT_TRUE(at_a_receiver_with(7).allows(128 * kib));
  EXPECT_FALSE(at_a_receiver_with(1).allows(128 * kib + 1));
  EXPECT_TRUE(at_a_receiver_with(32).allows(64 * kib));
  EXPECT_FALSE(at_a_receiver_with(32).allows(64 * kib + 1));
  EXPECT_TRUE(at_a_receiver_with(511).allows(32 * kib));
  EXPECT_FALSE(at_a_receiver_with(511).allows(32 * kib + 1));
}

TEST(EagerAllowance, GrowsWithAnInvitation) {
  EagerAllowance allowance;
  allowance.set_share(EagerAllowance::share_among(511), 1024 * kib);
  for (int block = 0; block < 4; ++block) {
    EXPECT_TRUE(allowance.allows(256 * kib));
    allowance.count(256 * kib, true, +1);
  }
  EXPECT_FALSE(allowance.allows(256 * kib));
}

TEST(EagerAllowance, ChargesEightMoreBytesAsEight) {
  EagerAllowance allowance = at_a_receiver_with(511);
  for (int record = 0; record < 4096; ++record) allowance.count(8 * kib + 8, true, +1);
  EXPECT_TRUE(allowance.allows(8 * kib + 8));
}

TEST(EagerAllowance, TheNarrowestWindowHoldsAboutOneShareOfRecords) {
  for (const auto& [connections, share] : {std::pair{1, 256 * kib}, {511, 64 * kib}}) {
    const EagerAllowance allowance = at_a_receiver_with(connections);
    EXPECT_EQ(allowance.places_for(8 * kib + 8), 1);
    const std::uint64_t records = FrameWindow::narrowest / allowance.places_for(32 * kib);
    EXPECT_LE(records * EagerAllowance::charge_for(32 * kib), share);
    EXPECT_GT(records * EagerAllowance::charge_for(32 * kib), share / 2);
  }
}

TEST(EagerAllowance, AStreamIsPulledUntilItHasDrained) {
  EagerAllowance allowance = at_a_receiver_with(1);
  allowance.count(216 * kib, true, +1);
  EXPECT_FALSE(allowance.allows(64 * kib));
  allowance.count(64 * kib, false, +1);
  allowance.count(216 * kib, true, -1);
  EXPECT_FALSE(allowance.allows(64 * kib));
  EXPECT_TRUE(allowance.allows(8 * kib));
  allowance.count(64 * kib, false, -1);
  EXPECT_TRUE(allowance.allows(64 * kib));
}

TEST(EagerAllowance, SmallerMessagesPassThoseThatArePulled) {
  EagerAllowance allowance = at_a_receiver_with(1);
  allowance.count(200 * kib, false, +1);
  EXPECT_TRUE(allowance.allows(100 * kib));
  EXPECT_FALSE(allowance.allows(100 * kib + 1));
  allowance.count(12 * kib, false, +1);
  EXPECT_TRUE(allowance.allows(8 * kib));
  EXPECT_FALSE(allowance.allows(12 * kib));
}

}  // namespace
}  // namespace landfall::protocol
