#include "protocol/session/tail_probe.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

constexpr Time start{1s};

TEST(TailProbe, TimesAMessageThatHasNoAnswerUntilItIsProbed) {
  TailProbe probe;
  EXPECT_EQ(probe.look(5, 4, start), 0ms);
  EXPECT_EQ(probe.look(5, 4, start + 3ms), 3ms);
  probe.finish();
  EXPECT_FALSE(probe.look(5, 4, start + 6ms));
  EXPECT_FALSE(probe.look(5, 5, start + 9ms));
  EXPECT_EQ(probe.look(6, 5, start + 12ms), 0ms);
}

TEST(TailProbe, StartsAgainWheneverThePeerAcknowledges) {
  TailProbe probe;
  for (int look = 0; look < 10; ++look) EXPECT_EQ(probe.look(100, look, start + look * 3ms), 0ms);
}

}  // namespace
}  // namespace landfall::protocol
