#include "protocol/base/stall_timer.hpp"

#include <gtest/gtest.h>

#include "protocol/base/config.hpp"

namespace landfall::protocol {
namespace {

constexpr Time start = Time() + 1h;
constexpr Duration hiccup = 5600ms;

/// An attempt that began and failed these times after `start`. The bytes have been owed for so long
/// that their time is up when the hiccup ends.
bool fail(StallTimer& timer, Duration began, Duration failed) {
  timer.note_fault({start + failed, start + began}, start + failed);
  return timer.review(start + failed, never, Config(), start - 1900ms);
}

TEST(StallTimer, TheLongestHiccupFollowsTheTimeout) {
  EXPECT_EQ(Config().longest_hiccup(), hiccup);
}

TEST(StallTimer, OnlyAnAttemptThatBeganAfterTheHiccupGivesTheVerdict) {
  StallTimer timer;
  EXPECT_FALSE(fail(timer, -1h, 0s));
  EXPECT_FALSE(fail(timer, 0s, 1s));
  EXPECT_FALSE(fail(timer, 5s - 1ns, 1min));
  EXPECT_TRUE(fail(timer, hiccup, 1min));
  EXPECT_EQ(timer.started_at(), start);
  EXPECT_EQ(timer.faults(), 4U);
}

TEST(StallTimer, AnAttemptAtTheVeryEndOfAHiccupLeavesTimeForAnother) {
  StallTimer timer;
  for (const Duration time : {0s, 1s}) EXPECT_FALSE(fail(timer, time, time));
  EXPECT_FALSE(fail(timer, hiccup - 1ns, 7400ms));
  EXPECT_TRUE(timer.review(start + 7500ms, never, Config()));
}

TEST(StallTimer, TwoFaultsAreNotEnough) {
  StallTimer timer;
  EXPECT_FALSE(fail(timer, 0s, 0s));
  EXPECT_FALSE(fail(timer, 1min, 1min));
  EXPECT_TRUE(fail(timer, 1min, 1min));
}

TEST(StallTimer, TroubleStartsItOnceAndCountsNoFault) {
  StallTimer timer;
  timer.note_trouble(start);
  timer.note_trouble(start + 1s);
  EXPECT_EQ(timer.started_at(), start);
  EXPECT_EQ(timer.faults(), 0U);
  EXPECT_FALSE(fail(timer, hiccup, hiccup));
  EXPECT_FALSE(fail(timer, hiccup, hiccup));
  EXPECT_TRUE(fail(timer, hiccup, hiccup));
}

StallTimer failing_until(Duration last) {
  StallTimer timer;
  for (const Duration time : {Duration{}, Duration(1s), last})
    timer.note_fault(Fault::at(start + time), start + time);
  return timer;
}

TEST(StallTimer, SlowStepsOfARepairHoldTheVerdictUntilNineSeconds) {
  StallTimer timer = failing_until(5200ms);
  for (const Duration time : {6s, 7s, 8s}) timer.note_step(start + time, 1s, Config());
  EXPECT_FALSE(timer.review(start + 8900ms, never, Config()));
  EXPECT_TRUE(timer.review(start + 9s, never, Config()));
}

/// No operation involved the peer when its verdict was due, and the pair then waited for a socket.
TEST(StallTimer, FaultsFromBeforeALongWaitNoLongerCount) {
  StallTimer timer = failing_until(10s);
  EXPECT_TRUE(timer.review(start + 11s, never, Config()));
  EXPECT_FALSE(timer.review(start + 15s, never, Config()));
  EXPECT_FALSE(timer.outlasts_the_default(start + 15s, Config()));
}

/// Among busy hosts, proofs stop for seconds again and again while bytes wait for their turn.
TEST(StallTimer, AShortSilenceLateInALongWaitIsNoVerdict) {
  StallTimer timer;
  timer.note_trouble(start);
  const Time silent_since = start + 5s;
  EXPECT_FALSE(timer.review(silent_since + 2500ms, silent_since, Config()));
  EXPECT_FALSE(timer.review(silent_since + 5s, silent_since, Config()));
}

TEST(StallTimer, ProgressClearsIt) {
  StallTimer timer;
  for (const Duration time : {0s, 1s, 2s}) EXPECT_FALSE(fail(timer, time, time));
  timer.note_progress();
  EXPECT_FALSE(timer.is_running());
  EXPECT_EQ(timer.faults(), 0U);
  for (const Duration time : {10s, 11s, 12s}) EXPECT_FALSE(fail(timer, time, time));
}

}  // namespace
}  // namespace landfall::protocol
