#include "net/moderator.hpp"

#include <gtest/gtest.h>

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

constexpr protocol::Time start{1h};

/// For a backlog that has lasted long.
protocol::Duration pause_for(Moderator& moderator, std::size_t backlog, protocol::Time now) {
  moderator.note_backlog(backlog, now - 100ms);
  moderator.note_backlog(backlog, now);
  return moderator.pause(8, 4);
}

/// Two tasks of this length wait for each worker whenever a pause begins.
protocol::Duration settled_pause(protocol::Duration task) {
  Moderator moderator;
  protocol::Time now = start;
  for (int turn = 0; turn < 1'000; ++turn, now += 1s) {
    moderator.note_backlog_after_pause(pause_for(moderator, 2, now) < 2 * task ? 1 : 0, now);
  }
  return pause_for(moderator, 2, now);
}

TEST(Moderator, NeverPausesWithoutABacklogOrForOverAMillisecond) {
  Moderator moderator;
  EXPECT_EQ(pause_for(moderator, 0, start), 0us);
  EXPECT_EQ(pause_for(moderator, SIZE_MAX, start + 1s), 1ms);
}

TEST(Moderator, PausesForAboutAsLongAsTheBacklogLasts) {
  for (const auto task : {20us, 50us, 100us}) {
    EXPECT_GT(settled_pause(task), 3 * task / 2);
    EXPECT_LT(settled_pause(task), 5 * task / 2);
  }
}

TEST(Moderator, PausesLessWithFewerSocketsOrMoreWorkers) {
  Moderator moderator;
  pause_for(moderator, 100, start);
  EXPECT_EQ(moderator.pause(4, 4), 1ms);
  EXPECT_EQ(moderator.pause(2, 4), 600us);
  EXPECT_EQ(moderator.pause(1, 16), 500us);
  EXPECT_EQ(moderator.pause(2, 0), moderator.pause(2, 4));
}

TEST(Moderator, HardlyPausesInAShortBurst) {
  Moderator moderator;
  const auto pause_at = [&](protocol::Duration time) {
    moderator.note_backlog(100, start + time);
    return moderator.pause(8, 4);
  };
  EXPECT_EQ(pause_at(0us), 0us);
  EXPECT_EQ(pause_at(100us), 0us);
  EXPECT_EQ(pause_at(800us), 100us);
  moderator.note_backlog_after_pause(0, start + 1ms);
  EXPECT_EQ(pause_at(1s), 0us);
}

}  // namespace
}  // namespace landfall::net
