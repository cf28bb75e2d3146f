#include "protocol/session/overflow_trial.hpp"

#include <gtest/gtest.h>

namespace landfall::protocol {
namespace {

/// A sender with an endless backlog, whose pings are answered every 2 ms.
struct Stream {
  /// Returns for how much of that time it overflowed. An overflow moves `gain` times the bytes.
  Duration run(Duration length, double gain) {
    Duration overflowed{};
    for (const Time end = now + length; now < end;) {
      now += 2ms;
      bytes += static_cast<std::uint64_t>(250'000 * (overflows ? gain : 1));
      if (overflows) overflowed += 2ms;
      overflows = trial.review({.at = now,
                                .confirmed_bytes = bytes,
                                .is_full = true,
                                .stays_full = ++answers > 10,
                                .overflows = overflows});
    }
    return overflowed;
  }

  OverflowTrial trial;
  Time now = Time{} + 1s;
  std::uint64_t bytes = 0;
  unsigned answers = 0;
  bool overflows = false;
};

TEST(OverflowTrial, EndsSoonOnALinkThatIsSimplyFullAndIsSeldomRepeated) {
  Stream stream;
  EXPECT_GT(stream.run(200ms, 1), 0ms);
  EXPECT_FALSE(stream.overflows);
  EXPECT_LT(stream.run(300s, 1), 1500ms);
}

TEST(OverflowTrial, LastsOnceItHasGainedEvenIfTheRateFallsAgain) {
  Stream stream;
  stream.run(80ms, 0.7);
  stream.run(100ms, 2);
  EXPECT_EQ(stream.run(10s, 1), 10s);
}

TEST(OverflowTrial, IsNotJudgedByThePausesOfItsSender) {
  Stream stream;
  stream.run(30ms, 4);
  for (int burst = 0; burst < 10; ++burst) {
    stream.now += 500ms;
    EXPECT_EQ(stream.run(20ms, 4), 20ms);
  }
}

TEST(OverflowTrial, ThatRunsOutOfSendsIsRepeatedOnlyIfItWasNoSlower) {
  for (const double gain : {0.8, 1.2}) {
    Stream stream;
    ASSERT_GT(stream.run(40ms, gain), 0ms);
    stream.overflows = false;
    stream.trial.note_end(stream.now, stream.bytes);
    EXPECT_EQ(stream.run(1s, gain) > 0ms, gain > 1);
  }
}

TEST(OverflowTrial, DoesNotBeginWithNoRateToBeat) {
  Stream stream;
  for (int answer = 0; answer < 100; ++answer) {
    stream.now += 200ms;
    stream.run(2ms, 1);
    EXPECT_FALSE(stream.overflows);
  }
}

TEST(OverflowTrial, FindsACapThatComesLater) {
  Stream stream;
  stream.run(300s, 1);
  stream.run(65s, 4);
  EXPECT_EQ(stream.run(1s, 4), 1s);
}

}  // namespace
}  // namespace landfall::protocol
