// In a job whose log can replace ranks, only a majority goes on.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using testing::HasSubstr;

const protocol::Config with_a_log{.needs_a_majority = true};

void expect_failure(Script& script, Rank from, Rank to) {
  const Transfer transfer = script.transfer(from, to);
  script.run_for(error_deadline);
  EXPECT_THAT(transfer.send, LostItsPeer());
  EXPECT_THAT(transfer.receive, LostItsPeer());
}

void expect_arrival(Script& script, Rank from, Rank to, Duration within = 100ms) {
  const Transfer transfer = script.transfer(from, to);
  script.run_for(within);
  EXPECT_THAT(transfer, Arrived());
}

/// Returns when the first of the two has joined.
void replace_both(Script& script, Rank one, Rank other) {
  script.restart(one);
  script.restart(other);
  script.run_until([&] {
    return script.process(one).life().generation + script.process(other).life().generation > 0;
  });
}

TEST(Majority, GoesOnBehindACutWhileTheMinorityStops) {
  for (const Rank size : {5, 40}) {
    Script script({.size = size, .config = with_a_log});
    script.cut_off(ranks(size / 2 + 1, size), 40s);
    script.run_for(8s);
    expect_failure(script, size - 1, size - 2);
    EXPECT_THAT(script.losses(), testing::Contains(HasSubstr("hears no majority")));
    expect_arrival(script, 0, 1);
  }
}

TEST(Majority, IsNeededByNoJobWithoutALog) {
  Script script({.size = 5});
  script.cut_off({3, 4}, 40s);
  script.run_for(20s);
  expect_arrival(script, 3, 4);
}

TEST(Majority, IsNeitherHalfWithoutAKeeper) {
  Script script({.size = 4, .config = with_a_log});
  script.cut_off({2, 3}, 40s);
  script.run_for(8s);
  expect_failure(script, 0, 1);
  expect_failure(script, 2, 3);
}

TEST(Majority, MayBeAwayForAHiccup) {
  for (const Rank size : {5, 40}) {
    sweep(0ms, 1s, 100ms, [size](Duration offset) {
      Script script({.size = size, .config = with_a_log, .warm_up = 5s + offset});
      const Record& waiting = script.await(0, 1);
      script.run_for(10s);
      if (offset % 200ms == 0ms) script.cut_off({0, 1}, hiccup);
      for (Rank rank = 2; rank < size && offset % 200ms != 0ms; ++rank) script.pause(rank, hiccup);
      for (int i = 0; i < 80; ++i) expect_arrival(script, 0, 1);
      EXPECT_THAT(waiting, IsPending());
    });
  }
}

TEST(Majority, CountsNoRankThatHasClosed) {
  Script script({.size = 12, .config = with_a_log});
  for (const Rank rank : ranks(2, 12)) script.close(rank);
  script.run_for(30s);
  expect_arrival(script, 0, 1);
}

TEST(Majority, IsHeardAgainAfterAPauseOfTheWholeJob) {
  for (const Rank size : {2, 5, 40}) {
    Script script({.size = size, .config = with_a_log});
    const Record& waiting = script.await(0, 1);
    for (const Rank rank : ranks(0, size)) script.pause(rank, 60s + rank * 4s / size);
    script.run_for(64s);
    expect_arrival(script, 1, 0, 2s);
    script.run_for(10s);
    EXPECT_THAT(waiting, IsPending());
  }
}

TEST(Majority, IsMissedByNoSessionThatWasIdleUntilTheCutHealed) {
  Script script({.size = 5, .config = with_a_log});
  script.cut_off({3, 4}, 30s);
  script.run_for(30s);
  expect_arrival(script, 3, 4, 5s);
}

TEST(Majority, IsMissedWithinALeaseOfTheCut) {
  sweep(0ms, 1s, 50ms, [](Duration offset) {
    Script script({.size = 5, .config = with_a_log, .warm_up = 3s + offset});
    expect_arrival(script, 3, 4);
    script.cut_off({3, 4}, 40s);
    script.run_for(with_a_log.lose_after());
    expect_failure(script, 3, 4);
  });
}

TEST(Majority, KeepsTheReplacementsOfAPairWaitingForTheLongestLease) {
  for (const Duration timeout : {6s, 20s}) {
    Script script({.size = 5, .config = with_a_log, .peer_timeouts = {{4, timeout}}});
    script.scale_deadlines(4, timeout);
    const Time began = script.now();
    for (const Rank rank : {3, 4}) script.pause(rank, 40s);
    replace_both(script, 3, 4);
    const Duration lease = protocol::Config{.peer_timeout = timeout}.lose_after();
    EXPECT_GT(script.now() - began, lease);
    EXPECT_LT(script.now() - began, lease + timeout / 6);
  }
}

/// The message is there before the pause, so no heartbeat could overtake it.
TEST(Majority, MustBeHeardBeforeTwoThatWakeConfirmAnything) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Script script({.size = 5, .config = with_a_log, .seed = seed});
    Application& four = script.process(4);
    const Record& send = script.send(3, 4);
    script.run_for(10ms);
    const Time back = script.now() + 20s;
    for (const Rank rank : {3, 4}) script.pause(rank, 20s);
    replace_both(script, 3, 4);
    script.run_for(back - script.now());
    const Record& receive =
        script.post(four, {.kind = Record::Kind::receive, .peers = 3, .bytes = 8});
    script.run_for(error_deadline);
    EXPECT_TRUE(send.done && !send.succeeded()) << send;
    EXPECT_TRUE(receive.done && !receive.succeeded()) << receive;
  }
}

TEST(Majority, MustBeHeardAfterALongJoin) {
  protocol::Config config = with_a_log;
  config.join_began = World::dawn - 8s;
  Script whole({.size = 5, .config = config, .warm_up = 0s});
  expect_arrival(whole, 3, 4, 1s);

  Script split({.size = 5, .config = config, .warm_up = 0s});
  split.cut_off({3, 4}, 40s);
  const Transfer transfer = split.transfer(3, 4);
  split.run_for(10s);
  EXPECT_THAT(transfer.send, LostItsPeer());
  EXPECT_THAT(transfer.receive, LostItsPeer());
}

TEST(Majority, KeepsNoReplacementOfTheDeadOrOfALoneProcessWaiting) {
  Script script({.size = 5, .config = with_a_log});
  const auto time_of = [&](absl::FunctionRef<void()> step) {
    const Time began = script.now();
    step();
    return script.now() - began;
  };
  for (const Rank rank : {3, 4}) script.kill(rank);
  EXPECT_LT(time_of([&] { replace_both(script, 3, 4); }), 1s);
  script.run_for(1s);
  script.pause(2, 20s);
  EXPECT_LT(time_of([&] { script.replace(2); }), 1s);
  script.run_for(1s);
  script.pause(1, 20s);
  EXPECT_LT(time_of([&] { script.replace(1); }), 1s);
}

TEST(Majority, WaitsForAPairOnlyOnce) {
  Script script({.size = 5, .config = with_a_log});
  for (const Rank rank : {3, 4}) script.pause(rank, 30s);
  replace_both(script, 3, 4);
  script.run_for(2s);
  script.kill(3);
  const Time began = script.now();
  script.replace(3);
  EXPECT_LT(script.now() - began, 1s);
}

}  // namespace
}  // namespace landfall::sim
