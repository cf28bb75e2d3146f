#include "protocol/balancer.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

class Balancing : public testing::Test {
 protected:
  /// A tenth of a second, in which each peer from rank 0 on has so many records.
  void pass(double busy, const std::vector<std::uint64_t>& records) {
    for (Rank rank = 0; rank < records.size(); ++rank) shards_.note_load(rank, records[rank], 0);
    const Shards::Scope scope(1);
    if (shards_.is_split()) shards_.lend();
    balancer_.note_turn(std::chrono::duration_cast<Duration>(busy * 100ms));
    shards_.recall();
    balancer_.review(now_ += 100ms);
    shards_.assign(shards_.are_wanted() ? balancer_.owners() : std::span<const ShardIndex>());
  }

  Config config_;
  Shards shards_{3, 16};
  Time now_{1s};
  Balancer balancer_{config_, shards_, now_};
};

TEST_F(Balancing, SplitsOnlyWhileSeveralPeersFillAThread) {
  pass(0.3, {1000, 1000});
  EXPECT_FALSE(shards_.is_split());
  pass(1.0, {100'000, 1000});
  EXPECT_FALSE(shards_.is_split());
  pass(0.8, {100'000, 100'000});
  EXPECT_TRUE(shards_.is_split());
  pass(0.45, {50'000, 50'000});
  EXPECT_TRUE(shards_.is_split());
  pass(0.1, {1000, 1000});
  EXPECT_FALSE(shards_.is_split());
}

TEST_F(Balancing, SeldomSplitsAnEngineThatHasToBeMergedEachTime) {
  int splits = 0;
  for (int i = 0; i < 100; ++i) {
    pass(1.0, {1000, 1000});
    if (!shards_.is_split()) continue;
    ++splits;
    balancer_.note_merge(now_);
    shards_.assign({});
  }
  EXPECT_GE(splits, 4);
  EXPECT_LE(splits, 10);
}

TEST_F(Balancing, MergesForTheNodesOwnWorkOnlyIfThatLastsAndOneThreadWouldDo) {
  pass(1.0, {1000, 1000});
  for (int i = 0; i < 10; ++i) {
    if (i % 2 == 0) balancer_.note_turn(60ms);
    pass(0.4, {1000, 1000});
    ASSERT_TRUE(shards_.is_split()) << i;
  }
  for (int i = 0; i < 10; ++i) {
    balancer_.note_turn(60ms);
    pass(1.5, {1000, 1000});
    ASSERT_TRUE(shards_.is_split()) << i;
  }
  for (int i = 0; i < 4; ++i) {
    balancer_.note_turn(60ms);
    pass(0.4, {1000, 1000});
  }
  EXPECT_FALSE(shards_.is_split());
}

TEST_F(Balancing, PartsTheBusiestPeersWhicheverTheyAre) {
  pass(1.0, {9000, 10, 10, 9000, 10, 10, 9000});
  EXPECT_EQ(shards_.owner_of(0) * shards_.owner_of(3) * shards_.owner_of(6), 1 * 2 * 3);
}

}  // namespace
}  // namespace landfall::protocol
