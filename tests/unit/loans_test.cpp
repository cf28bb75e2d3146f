#include <gtest/gtest.h>

#include <array>

#include "tests/unit/bulk_rig.hpp"
#include "wire/checksum.hpp"

namespace landfall::protocol::test {
namespace {

/// A tile whose last lent chunk is still on its way when all that could pass it have arrived.
class LateLoan : public testing::Test {
 protected:
  static BulkRig::Message& start_tile(BulkRig& rig) {
    rig.bytes_per_second = 5'000'000;
    return rig.start(0, 1, 5 << 20);
  }

  void SetUp() override {
    BulkRig rehearsal(2);
    const auto& same = start_tile(rehearsal);
    ASSERT_TRUE(rehearsal.run_for(5s, [&] { return same.is_released; }));
    ASSERT_FALSE(rehearsal.loans.empty());
    rig.held_loan = rehearsal.loans.size() - 1;
    rig.run_for(rehearsal.now + 400ms);
    ASSERT_FALSE(tile.is_released);
    ASSERT_EQ(tile.received.back(), tile.sent.back());
    lent = rig.loans.at(*rig.held_loan);
  }

  void fail_the_send() { rig.host(0).bulk.supplier().withdraw(tile.send.id); }

  bool completes() {
    rig.held_loan.reset();
    return rig.run_for(1s, [&] { return tile.is_released; });
  }

  BulkRig rig{2};
  BulkRig::Message& tile = start_tile(rig);
  std::span<std::byte> lent;
};

TEST_F(LateLoan, IsDeliveredWhileItsSendIsPending) {
  EXPECT_TRUE(completes());
  EXPECT_TRUE(tile.has_arrived());
  EXPECT_EQ(rig.corruptions, 0U);
}

TEST_F(LateLoan, IsNotDeliveredAfterItsSendHasFailedThoughItsChecksumStillHolds) {
  fail_the_send();
  const std::uint32_t checksum = wire::checksum(lent);
  constexpr std::array<unsigned char, 5> polynomial{0xf1, 0x76, 0xec, 0x05, 0x01};
  for (std::size_t i = 0; i < polynomial.size(); ++i) lent[i] ^= std::byte{polynomial[i]};
  ASSERT_EQ(wire::checksum(lent), checksum);
  EXPECT_FALSE(completes());
}

TEST_F(LateLoan, ThatChangesAfterItsSendHasFailedIsNoFaultOfThePath) {
  fail_the_send();
  lent.front() ^= std::byte{1};
  EXPECT_FALSE(completes());
  EXPECT_EQ(rig.corruptions, 0U);
}

TEST_F(LateLoan, ThatThePathDamagesIsRepairedAndReported) {
  lent.front() ^= std::byte{1};
  rig.held_loan.reset();
  std::byte& copy = tile.received[lent.data() - tile.sent.data()];
  copy = ~lent.front();
  ASSERT_TRUE(rig.run_for(1s, [&] { return copy == lent.front(); }));
  lent.front() ^= std::byte{1};
  EXPECT_TRUE(completes());
  EXPECT_TRUE(tile.has_arrived());
  EXPECT_EQ(rig.corruptions, 1U);
}

}  // namespace
}  // namespace landfall::protocol::test
