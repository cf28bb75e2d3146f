#include "protocol/health/failure_detector.hpp"

#include <gmock/gmock.h>

#include <functional>

namespace landfall::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class FailureDetectorTest : public testing::Test {
 protected:
  static constexpr Rank peer = 1;
  static constexpr FailureDetector::Epoch epoch = 7;

  [[nodiscard]] Time now() const { return clock.wall(); }
  void await() { detector.set_awaited(peer, epoch, now()); }

  /// Gives `evidence` and then polls, at every tick.
  void run_for(Duration duration, const std::function<void()>& evidence = {}) {
    for (const Time end = now() + duration; now() < end;) {
      clock.advance(now() + config.tick());
      if (evidence) evidence();
      std::ranges::move(detector.poll().losses, std::back_inserter(losses));
    }
  }

  void expect_loss_after(Duration duration, const std::function<void()>& evidence = {}) {
    run_for(duration - config.tick(), evidence);
    EXPECT_EQ(losses.size(), 0U);
    run_for(config.tick(), evidence);
    ASSERT_EQ(losses.size(), 1U);
    EXPECT_EQ(losses[0].rank, peer);
    EXPECT_EQ(losses[0].epoch, epoch);
  }

  Config config;
  AwakeClock clock{Time{1h}, 1s};
  FailureDetector detector{config, clock, 2};
  std::vector<FailureDetector::Loss> losses;
};

TEST_F(FailureDetectorTest, LosesASilentPeerOnceForEachWait) {
  await();
  expect_loss_after(config.lose_after());
  EXPECT_THAT(losses.at(0).why, Not(HasSubstr("path")));
  run_for(20s);
  EXPECT_EQ(losses.size(), 1U);
}

TEST_F(FailureDetectorTest, LosesNobodyWhoIsNotAwaitedAndCountsFromTheStartOfTheWait) {
  run_for(20s);
  await();
  expect_loss_after(config.lose_after());
}

TEST_F(FailureDetectorTest, KeepsAPeerWithProofsAndDatesThemFromTheQuestion) {
  await();
  run_for(20s, [&] { detector.note_running(peer, now() - 2s); });
  expect_loss_after(config.lose_after() - 2s);
}

TEST_F(FailureDetectorTest, HasAPeerCalledBeforeItsFlowCountsAndForAsLongAsItDoes) {
  await();
  const auto flow = [&] { detector.note_progress(peer, now()); };
  run_for(config.suspect_after(), flow);
  EXPECT_TRUE(detector.is_worth_asking(peer));
  EXPECT_EQ(detector.silence_of(peer), config.suspect_after());
  run_for(10s, flow);
  EXPECT_FALSE(detector.is_suspected(peer));
  EXPECT_TRUE(detector.is_worth_asking(peer));
}

TEST_F(FailureDetectorTest, KeepsAPeerWhoseSteadyBytesHoldUpAllElse) {
  await();
  run_for(30s, [&] { detector.note_progress(peer, now()); });
  EXPECT_EQ(losses.size(), 0U);
}

TEST_F(FailureDetectorTest, KeepsAPeerWhoseFlowIsInterruptedByRetransmissions) {
  await();
  int ticks = 0;
  run_for(30s, [&] {
    if (++ticks % 20 < 10) detector.note_progress(peer, now());
  });
  EXPECT_EQ(losses.size(), 0U);
}

TEST_F(FailureDetectorTest, TakesNoProofFromSingleBursts) {
  await();
  int ticks = 0;
  expect_loss_after(config.lose_after(), [&] {
    if (++ticks % 10 == 0) detector.note_progress(peer, now());
  });
}

TEST_F(FailureDetectorTest, CountsItsOwnPauseAsOneSecond) {
  await();
  clock.advance(now() + 10min);
  expect_loss_after(config.lose_after() - 1s);
}

TEST_F(FailureDetectorTest, ReportsEachChangeOfSuspicionOnce) {
  run_for(config.suspect_after() - config.tick());
  EXPECT_FALSE(detector.is_suspected(peer));
  clock.advance(now() + config.tick());
  EXPECT_THAT(detector.poll().suspicion_changed, ElementsAre(peer));
  EXPECT_THAT(detector.poll().suspicion_changed, IsEmpty());
  detector.note_running(peer, now());
  EXPECT_THAT(detector.poll().suspicion_changed, ElementsAre(peer));
  EXPECT_FALSE(detector.is_suspected(peer));
}

TEST_F(FailureDetectorTest, ReportsNoSuspicionWhileProofsComeLate) {
  run_for(5s);
  detector.note_running(peer, now() - 4s);
  EXPECT_THAT(detector.poll().suspicion_changed, ElementsAre(peer));
  clock.advance(now() + 1s);
  detector.note_running(peer, now() - 3s);
  EXPECT_THAT(detector.poll().suspicion_changed, IsEmpty());
  EXPECT_TRUE(detector.is_suspected(peer));
  EXPECT_FALSE(detector.is_unheard(peer));
  for (int second = 0; second < 2; ++second) clock.advance(now() + 1s);
  EXPECT_TRUE(detector.is_unheard(peer));
  EXPECT_THAT(detector.poll().suspicion_changed, ElementsAre(peer));
}

TEST_F(FailureDetectorTest, KeepsItsSuspicionWhenTheLastProofComesAgainByAQuickerWay) {
  Proofs heartbeats(2);
  const Time last_proof = now();
  run_for(7s);
  heartbeats.set_all(last_proof + wire::age_unit);
  detector.note_heartbeats(heartbeats);
  EXPECT_THAT(detector.poll().suspicion_changed, IsEmpty());
  EXPECT_TRUE(detector.is_unheard(peer));
  heartbeats.set_all(last_proof + config.pace());
  detector.note_heartbeats(heartbeats);
  EXPECT_THAT(detector.poll().suspicion_changed, ElementsAre(peer));
}

TEST_F(FailureDetectorTest, TakesFourCertainRefusalsAfterABrokenConnectionForACrash) {
  for (int i = 0; i < 10; ++i) EXPECT_FALSE(detector.note_refused(peer, true));
  detector.note_broken_connection(peer);
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(detector.note_refused(peer, true));
  EXPECT_TRUE(detector.note_refused(peer, true));
  EXPECT_FALSE(detector.note_refused(peer, true));
}

TEST_F(FailureDetectorTest, TakesOtherRefusalsForACrashOnceTheyHaveOutlastedAHiccup) {
  run_for(2s);
  detector.note_broken_connection(peer);
  run_for(config.longest_hiccup() - config.tick(),
          [this] { EXPECT_FALSE(detector.note_refused(peer, false)); });
  run_for(config.tick());
  EXPECT_TRUE(detector.note_refused(peer, false));
}

TEST_F(FailureDetectorTest, WaitsNoLongerForThatWithADebuggersTimeout) {
  detector.note_broken_connection(peer);
  run_for(config.longest_hiccup());
  config.peer_timeout = 1h;
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(detector.note_refused(peer, false));
  EXPECT_TRUE(detector.note_refused(peer, false));
}

TEST_F(FailureDetectorTest, ForgetsABrokenConnectionOnlyForALaterProofOrAReplacement) {
  detector.note_broken_connection(peer);
  detector.note_running(peer, now() - 1ms);
  EXPECT_TRUE(detector.may_have_crashed(peer));
  detector.note_running(peer, now());
  EXPECT_FALSE(detector.may_have_crashed(peer));
  detector.note_broken_connection(peer);
  detector.note_replaced(peer);
  EXPECT_FALSE(detector.may_have_crashed(peer));
}

}  // namespace
}  // namespace landfall::protocol
