#include "protocol/session/long_turn.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

class LongTurns : public testing::Test {
 protected:
  /// How many reads of 64 records one turn makes, if each takes `each`.
  unsigned reads_in_a_turn(Duration each) {
    turn_.begin();
    lasted_ = each;
    unsigned reads = 1;
    for (; turn_.goes_on_after(256 << 10, 64); lasted_ += each) ++reads;
    return reads;
  }

  Duration lasted_{};
  LongTurn turn_{[this] { return lasted_; }};
};

TEST_F(LongTurns, GiveAStreamSeveralReadsWhileTheyAreQuick) {
  EXPECT_EQ(reads_in_a_turn(150us), 3);
  EXPECT_EQ(reads_in_a_turn(1ms), 1);
  EXPECT_TRUE(turn_.has_served_a_stream());
}

TEST_F(LongTurns, EndEvenIfTheClockStandsStill) { EXPECT_EQ(reads_in_a_turn(0us), 4); }

TEST_F(LongTurns, AreNotForABlockOrAFewRecords) {
  reads_in_a_turn(0us);
  turn_.begin();
  EXPECT_FALSE(turn_.goes_on_after(256 << 10, 12));
  EXPECT_FALSE(turn_.goes_on_after(64 << 10, 64));
  EXPECT_FALSE(turn_.has_served_a_stream());
}

}  // namespace
}  // namespace landfall::protocol
