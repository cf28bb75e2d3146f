#include "net/moderator.hpp"

#include <gtest/gtest.h>

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

/// Two tasks of this length wait for each worker whenever a pause begins.
protocol::Duration settled_pause(protocol::Duration task) {
  Moderator moderator;
  for (int turn = 0; turn < 1'000; ++turn) {
    moderator.note_backlog_after_pause(moderator.pause_for(2) < 2 * task ? 1 : 0);
  }
  return moderator.pause_for(2);
}

TEST(Moderator, NeverPausesWithoutABacklogOrForOverHalfAMillisecond) {
  EXPECT_EQ(Moderator().pause_for(0), 0us);
  EXPECT_EQ(Moderator().pause_for(SIZE_MAX), 500us);
}

TEST(Moderator, PausesForAboutAsLongAsTheBacklogLasts) {
  for (const auto task : {20us, 50us, 100us}) {
    EXPECT_GT(settled_pause(task), 3 * task / 2);
    EXPECT_LT(settled_pause(task), 5 * task / 2);
  }
}

}  // namespace
}  // namespace landfall::net
