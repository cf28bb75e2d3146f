// Once a replacement has joined, nobody takes a message from the process that it replaced.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using KeepAway = absl::FunctionRef<void(Script&, Duration)>;

/// Whether a waking rank first reads the message or the news is a matter of chance.
constexpr std::uint64_t draws = 12;

/// Rank 0 sends to rank 1, which is kept away while rank 0 is killed and replaced. If the receive
/// is posted early, the message is still on its way. Otherwise it has arrived.
void expect_rejection(Script& script, KeepAway keep_away, Duration away, bool is_posted_early) {
  SCOPED_TRACE(fmt::format("away for {} s, posted early: {}", seconds(away), is_posted_early));
  script.transfer(0, 1, 8, 1);
  const Record* receive = is_posted_early ? &script.receive(1, 0) : nullptr;
  script.run_for(10ms);
  if (is_posted_early) keep_away(script, away);
  script.send(0, 1);
  script.run_for(10ms);
  if (!is_posted_early) keep_away(script, away);
  const Time back = script.now() + away;
  script.kill(0);
  script.replace(0);
  const Moment joined = script.process(0).life().joined;
  script.run_for(std::max<Duration>(back - script.now(), 0s));
  if (!is_posted_early) receive = &script.receive(1, 0);
  script.run_for(error_deadline);
  EXPECT_TRUE(receive->succeeded() ? receive->done < joined : bool(receive->done)) << *receive;
}

void expect_rejection(KeepAway keep_away) {
  for (const Duration away : {3500ms, 4000ms, 4500ms, 30'000ms}) {
    for (std::uint64_t seed = 1; seed <= draws && !testing::Test::HasFailure(); ++seed) {
      Script script({.size = seed % 3 == 0 ? 3U : 2U, .seed = seed});
      expect_rejection(script, keep_away, away, seed % 4 != 0);
    }
  }
}

TEST(Incarnations, ARankThatWasPausedRejectsTheDeadProcess) {
  expect_rejection([](Script& script, Duration away) { script.pause(1, away); });
}

TEST(Incarnations, ARankThatWasCutOffRejectsTheDeadProcess) {
  expect_rejection([](Script& script, Duration away) { script.cut_off({1}, away); });
}

/// Its firewall refuses calls, as the host of a dead rank does.
TEST(Incarnations, ARankBehindRefusalsIsWaitedForAndRejectsAnEarlyArrival) {
  sweep(0ms, 3s, 500ms, [](Duration delay) {
    Script script({.size = 3});
    script.send(0, 1);
    script.run_for(10ms);
    for (const Rank other : {0, 2}) script.reject(1, other, 30s);
    script.kill(0);
    const Time cut_at = script.now();
    script.replace(0);
    EXPECT_GE(script.now() - cut_at, 30s);
    script.run_for(delay);
    const Record& receive = script.receive(1, 0);
    script.run_for(error_deadline);
    EXPECT_THAT(receive, LostItsPeer());
  });
}

TEST(Incarnations, AnOldProcessThatWakesWithItsReaderGetsNothingInAfterTheJoin) {
  for (const Rank size : {2, 3, 40}) {
    std::uint64_t seed = 0;
    sweep(4100ms, 16s, 1s, [&](Duration pause) {
      Script script({.size = size, .seed = ++seed});
      const Record& receive = script.receive(1, 0);
      script.transfer(0, 1, 8, 1);
      script.run_for(10ms);
      script.pause(1, pause);
      script.send(0, 1);
      script.run_for(10ms);
      script.pause(0, pause - 20ms);
      script.replace(0);
      const Moment joined = script.process(0).life().joined;
      script.run_for(pause + error_deadline);
      EXPECT_TRUE(receive.succeeded() ? receive.done < joined : bool(receive.done)) << receive;
    });
  }
}

/// The old process runs on and answers, so its message may come before the fence, but not after.
TEST(Incarnations, ARankThatWakesTakesNothingOnceTheReplacementHasJoined) {
  for (const bool wakes_briefly : {false, true}) {
    for (std::uint64_t seed = 1; seed <= 10 * draws; ++seed) {
      const Physics uneven{.latency = 1ms, .jitter = wakes_briefly ? 300ms : 60ms};
      Script script({.size = 2, .physics = uneven, .warm_up = 9s, .seed = seed});
      const Record& receive = script.receive(1, 0);
      if (wakes_briefly) {
        script.pause(1, 1500ms);
        script.run_for(1510ms);
      }
      script.pause(1, 4500ms);
      script.send(0, 1);
      script.replace(0);
      const Moment joined = script.process(0).life().joined;
      script.run_for(error_deadline);
      EXPECT_TRUE(receive.succeeded() ? receive.done < joined : bool(receive.done))
          << "seed " << seed;
    }
  }
}

TEST(Incarnations, JoinWaitsOnlyForRanksThatDoNotAcknowledge) {
  Script script({.size = 3});
  const auto time_to_replace = [&](Rank rank) {
    const Time start = script.now();
    script.replace(rank);
    return seconds(script.now() - start);
  };
  script.kill(0);
  EXPECT_LT(time_to_replace(0), 0.1);
  script.kill(1);
  script.pause(2, 20s);
  EXPECT_NEAR(time_to_replace(1), 20, 0.5);
  // The log has retired the other dead rank.
  script.kill(1);
  script.kill(2);
  EXPECT_LT(time_to_replace(1), 0.1);
}

TEST(Incarnations, RanksWhoseHostsDiedTogetherDoNotWaitForEachOther) {
  Script script({.size = 12});
  const auto have_joined = [&] {
    return std::ranges::all_of(std::array<Rank, 4>{2, 3, 4, 5}, [&](Rank rank) {
      return script.process(rank).life().generation == 1;
    });
  };
  // A stopped process keeps its port, so each replacement is where no other can guess.
  for (const Rank rank : {2, 3, 4, 5}) script.pause(rank, 50s);
  for (const Rank rank : {2, 3, 4, 5}) {
    EXPECT_FALSE(script.process(2).life().generation == 1);
    script.restart(rank);
    script.run_for(2s);
  }
  EXPECT_TRUE(have_joined());
}

/// A dial to the stopped process is never answered, and must not stand in for one to the next.
TEST(Incarnations, ACrashIsToldFromSilenceWhileAnOlderProcessIsStillStopped) {
  Script script({.size = 20, .readmits_in_four = 4});
  script.await(3, 13);
  script.pause(13, 30s);
  script.run_for(9s);
  script.replace(13);
  script.run_for(5s);
  const Transfer transfer = script.transfer(13, 3);
  const Record& pending = script.await(3, 13);
  script.run_for(1s);
  EXPECT_THAT(transfer, Arrived());
  EXPECT_THAT(pending, IsPending());
  script.kill(13);
  script.run_for(protocol::Config().longest_hiccup() + 500ms);
  EXPECT_THAT(pending, LostItsPeer());
  EXPECT_THAT(pending.result.error.message, testing::HasSubstr("its process is gone"));
}

}  // namespace
}  // namespace landfall::sim
