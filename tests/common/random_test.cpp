#include "common/random.hpp"

#include <gtest/gtest.h>

namespace landfall::common {
namespace {

// Generated graphs and simulator seeds would all change with these.
TEST(SplitMix, GivesTheReferenceSequence) {
  SplitMix random(0);
  EXPECT_EQ(random.next(), 0xe220a8397b1dcdaf);
  EXPECT_EQ(random.next(), 0x6e789e6aa1b965f4);
  EXPECT_EQ(random.next(), 0x06c45d188009454f);
}

}  // namespace
}  // namespace landfall::common
