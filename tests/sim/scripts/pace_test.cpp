// Healthy ranks that keep different paces: one runs only in short bursts, or has a shorter timeout.

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

struct Throttle {
  Duration stopped;
  Duration running;

  [[nodiscard]] std::string describe() const {
    return fmt::format("stopped for {} s, running for {} s", seconds(stopped), seconds(running));
  }

  /// Stops the rank again and again for 25 s, and calls `after_burst` before each new stop.
  void apply(
      Script& script, Rank rank, absl::FunctionRef<void()> after_burst = [] {}) const {
    for (const Time end = script.now() + 25s; script.now() < end;) {
      script.pause(rank, stopped);
      script.run_for(stopped + running);
      after_burst();
    }
  }
};

/// The sender is no neighbour, so its proofs come through other ranks.
TEST(Pace, AThrottledRankKeepsAQuietPeer) {
  for (const Throttle throttle : {Throttle{500ms, 20ms}, {800ms, 1ms}, {1s, 150ms}, {3s, 50ms}}) {
    SCOPED_TRACE(throttle.describe());
    Script script({.size = 20});
    const Record& receive = script.receive(0, 10);
    script.run_for(3s);
    throttle.apply(script, 0);
    script.send(10, 0);
    script.run_for(3s);
    EXPECT_THAT(receive, Succeeded());
    EXPECT_THAT(script.losses(), IsEmpty());
  }
}

TEST(Pace, AThrottledRankIsKeptByThePeerThatAwaitsIt) {
  for (const Throttle throttle : {Throttle{2s, 30ms}, {4s, 30ms}, {hiccup, 30ms}}) {
    SCOPED_TRACE(throttle.describe());
    sweep(0ms, 300ms, 100ms, [&](Duration phase) {
      Script script({});
      const Record& receive = script.receive(0, 1);
      script.run_for(1s + phase);
      throttle.apply(script, 1);
      script.send(1, 0);
      script.run_for(3s);
      EXPECT_THAT(receive, Succeeded());
      EXPECT_THAT(script.losses(), IsEmpty());
    });
  }
}

/// It never runs for long enough to settle a proof, but every rank answers in each burst.
TEST(Pace, AThrottledRankCompletesReceivesInEveryBurst) {
  for (const Throttle throttle : {Throttle{1500ms, 300ms}, {4500ms, 600ms}}) {
    SCOPED_TRACE(throttle.describe());
    Script script({.size = 3});
    std::vector<const Record*> receives;
    while (receives.size() < 20) receives.push_back(&script.receive(0, 1));
    script.run_for(1s);
    std::size_t sent = 0;
    throttle.apply(script, 0, [&] {
      if (sent > 0) {
        EXPECT_THAT(*receives.at(sent - 1), Succeeded());
      }
      // The receiver is stopped again before this one can reach it.
      script.send(1, 0);
      ++sent;
    });
    EXPECT_THAT(script.losses(), IsEmpty());
  }
}

/// No news will ever come from the absent rank, so each proof has to settle.
TEST(Pace, AThrottledRankCompletesReceivesWhateverBecameOfAThirdRank) {
  using Fate = void (*)(Script&);
  const std::array<Fate, 5> fates{
      [](Script& script) { script.kill(2); }, [](Script& script) { script.power_off(2); },
      [](Script& script) { script.pause(2, 200s); },
      [](Script& script) { script.close(2), script.power_off(3); },
      [](Script& script) { script.kill(2), script.kill(3), script.replace(3); }};
  for (const Throttle throttle :
       {Throttle{900ms, 100ms}, {300ms, 1ms}, {800ms, 1ms}, {4500ms, 600ms}, {4s, 30ms}}) {
    for (std::size_t fate = 0; fate < fates.size(); ++fate) {
      SCOPED_TRACE(fmt::format("{}, fate {}", throttle.describe(), fate));
      Script script({.size = 4});
      fates[fate](script);
      throttle.apply(script, 0);
      for (int round = 0; round < 4; ++round) {
        const Transfer transfer = script.transfer(1, 0);
        const Time due = script.now() + 2 * throttle.stopped + 2s;
        throttle.apply(script, 0, [&] {
          if (script.now() > due) {
            ASSERT_THAT(transfer.receive, Succeeded());
          }
        });
      }
    }
  }
}

/// It takes more turns to answer a grant than to answer a call.
TEST(Pace, AStarvedSenderOfTilesIsNotOvertaken) {
  sweep(300ms, 800ms, 50ms, [](Duration gap) {
    Script script({.size = 4, .config = {.eager_bytes = 0, .min_window_bytes = 256}});
    script.process(0).process().engine().messaging().limit_steps_per_turn(1024);
    script.starve(0, gap, 60s);
    std::vector<Transfer> transfers;
    for (const Rank peer : ranks(1, 4)) transfers.push_back(script.transfer(0, peer, 3000));
    script.run_for(70s);
    EXPECT_THAT(transfers, Each(Arrived()));
  });
}

/// Its workers use up its CPU quota, so the process runs while the library's threads wait.
TEST(Pace, ARankUnderAQuotaLosesOnlyTheStoppedPeerAndInTime) {
  for (const Duration gap : {Duration(1200ms), Duration(1600ms), Duration(2s)}) {
    SCOPED_TRACE(fmt::format("its threads run every {} s", seconds(gap)));
    Script script({.size = 20});
    const Record& from_healthy = script.await(0, 10);
    const Record& from_stopped = script.await(0, 11);
    const auto run_under_quota = [&](Duration duration) {
      for (const Time end = script.now() + duration - gap; script.now() <= end;) {
        script.pause(0, gap - 1ms);
        script.process(0).station().cpu_time += gap / 2;
        script.run_for(gap);
      }
    };
    run_under_quota(20s);
    script.pause(11, outage);
    run_under_quota(10s);
    EXPECT_THAT(from_stopped, LostItsPeer());
    run_under_quota(120s);
    EXPECT_THAT(from_healthy, IsPending());
  }
}

TEST(Pace, ARankWithAShorterTimeoutKeepsItsHealthyPeers) {
  for (const Duration timeout : {200ms, 500ms, 1000ms}) {
    SCOPED_TRACE(fmt::format("its timeout is {} s", seconds(timeout)));
    Script script({.size = 20, .peer_timeouts = {{0, timeout}}});
    const std::array receives{&script.receive(0, 1), &script.receive(0, 10)};
    script.run_for(10s);
    script.send(1, 0);
    script.send(10, 0);
    script.run_for(1s);
    EXPECT_THAT(receives, Each(Pointee(Succeeded())));
    EXPECT_THAT(script.losses(), IsEmpty());
  }
}

}  // namespace
}  // namespace landfall::sim
