#include "protocol/bulk/steady_progress.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

bool moves_after(SteadyProgress& progress, int quiet_ticks) {
  for (int tick = 0; tick < quiet_ticks; ++tick) EXPECT_FALSE(progress.handle_tick());
  progress.note_bytes();
  return progress.handle_tick();
}

TEST(SteadyProgress, IsASlowFlowButNotABurstAfterSilence) {
  SteadyProgress progress;
  for (int flow = 0; flow < 2; ++flow) {
    EXPECT_FALSE(moves_after(progress, 30));
    EXPECT_FALSE(moves_after(progress, 0));
    EXPECT_TRUE(moves_after(progress, 10));
    EXPECT_TRUE(moves_after(progress, 10));
  }
}

}  // namespace
}  // namespace landfall::protocol
