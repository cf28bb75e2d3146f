#include "protocol/messaging/backlog.hpp"

#include <gtest/gtest.h>

#include "protocol/messaging/frame_window.hpp"
#include "protocol/messaging/reservation.hpp"

namespace landfall::protocol {
namespace {

auto count_down(int& steps) {
  return [&steps] { return --steps > 0; };
}

TEST(Backlog, FinishesASmallTaskAtOnce) {
  Backlog backlog;
  int steps = 10;
  backlog.run(count_down(steps));
  EXPECT_EQ(steps, 0);
  EXPECT_TRUE(backlog.empty());
}

TEST(Backlog, SpreadsALongTaskOverTurnsAndLetsAShortOnePass) {
  Backlog backlog;
  int long_task = 100'000;
  int short_task = 10;
  backlog.run(count_down(long_task));
  backlog.run(count_down(short_task));
  EXPECT_EQ(short_task, 9);
  while (!backlog.empty()) {
    const int before = long_task;
    backlog.take_turn();
    ASSERT_LE(before - long_task, int(backlog.steps_per_turn()));
    ASSERT_EQ(short_task, 0);
  }
  EXPECT_EQ(long_task, 0);
}

TEST(FrameWindow, NeverCountsTooFewAndIsNotHeldShutByOtherFrames) {
  constexpr std::uint64_t lag = 1'000;
  FrameWindow window;
  std::uint64_t sent = 0;
  // One frame in ten is counted, and acknowledgements stay `lag` frames behind.
  while (sent < 20 * lag) {
    if (sent++ % 10 == 0) window.add();
    if (sent < lag) continue;
    window.acknowledge(sent - lag, sent);
    ASSERT_GE(window.count(), lag / 10);
    ASSERT_LE(window.count(), 2 * lag / 10 + 1);
  }
  window.acknowledge(sent, sent);
  EXPECT_EQ(window.count(), 0U);
}

TEST(FrameWindow, CountsAHeavyFrameAsSeveralUntilItIsAcknowledged) {
  FrameWindow window;
  for (int frame = 0; frame < 10; ++frame) window.add(7);
  EXPECT_EQ(window.count(), 70U);
  window.acknowledge(4, 10);
  EXPECT_EQ(window.count(), 42U);
  window.acknowledge(10, 10);
  window.add();
  window.add();
  window.acknowledge(11, 12);
  EXPECT_EQ(window.count(), 1U);
}

TEST(Reservation, GoesRoundTheRefusedSenders) {
  Reservation reservation;
  for (const Rank expected : {1, 4, 7, 1}) {
    for (const Rank rank : {4, 1, 7}) reservation.note_probe_turned_away({.peer = rank});
    reservation.note_taken();
    reservation.handle_tick();
    EXPECT_EQ(reservation.holder(), Key{.peer = expected});
  }
}

TEST(Reservation, IsMadeOnlyWhileOthersAreServedAndLapsesIfItsHolderIsSilent) {
  Reservation reservation;
  reservation.note_probe_turned_away({.peer = 1});
  reservation.handle_tick();
  EXPECT_FALSE(reservation.holder());
  reservation.note_taken();
  reservation.handle_tick();
  EXPECT_TRUE(reservation.holder() && reservation.begin_asking());
  reservation.handle_tick();
  reservation.handle_tick();
  EXPECT_FALSE(reservation.holder());
}

}  // namespace
}  // namespace landfall::protocol
