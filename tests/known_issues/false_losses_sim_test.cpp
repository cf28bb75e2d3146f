// Healthy peers that the simulator shows to be lost.

#include "tests/known_issues/known_issue.hpp"
#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using test::KnownIssue;

/// The simulator's own rule, and the text of `Script::losses`.
constexpr const char* a_loss = "healthy_pair|[0-9] lost [0-9]+ at";

/// Rank 0 has few sockets, and trades a record with each of 129 hosts that are short of CPU.
TEST(FalseLoss, NotWithFewSocketsAmongManyHostsAndALimitOnCalls) {
  const KnownIssue issue(a_loss);
  constexpr Rank size = 130;
  Script script(
      {.size = size, .config = {.max_sockets = 24}, .physics = {.wake_up = 20ms}, .warm_up = 0s});
  for (const Rank rank : ranks(0, size)) script.starve(rank, 800ms - rank * 2ms, 15s);
  script.network().machine(0).syns_per_second = 10;
  script.await(0, Sources::any());
  for (const Rank peer : ranks(1, size)) {
    script.transfer(0, peer);
    script.transfer(peer, 0);
  }
  script.run_for(20s);
  script.network().machine(0).syns_per_second = 0;
  EXPECT_THAT(script.losses(), IsEmpty());
}

/// Each hop of this ring ages a proof by a round trip, so that every lease ends just as it comes.
/// A job with the usual neighbours needs about 500 ranks for that. No operation may hang meanwhile.
TEST(FalseLoss, NotFromAMajorityThatIsAlwaysHeardLate) {
  const KnownIssue issue(a_loss);
  constexpr Rank size = 24;
  Script script({.size = size, .config = {.watched_each_way = 1, .needs_a_majority = true}});
  for (const Rank rank : ranks(0, size)) script.network().machine(rank).delay = 675ms;
  script.run_for(12s);
  const Transfer transfer = script.transfer(1, 0);
  script.run_for(20s);
  EXPECT_THAT(transfer.send, testing::Not(IsPending()));
  EXPECT_THAT(transfer.receive, testing::Not(IsPending()));
  EXPECT_THAT(script.losses(), IsEmpty());
  for (const Rank rank : ranks(0, size)) script.network().machine(rank).delay = {};
}

/// The rank that closes last has lost its neighbours, has yet to call the new one, and tells
/// nobody.
TEST(FalseLoss, NotOfARankThatClosesAsAReplacementJoins) {
  const KnownIssue issue(a_loss);
  Script script({.size = 3, .config = {.watched_each_way = 1}, .physics = {.latency = 2ms}});
  script.close(2);
  script.run_for(90ms);
  script.close(1);
  script.replace(2);
  script.close(0);
  script.await(2, 0);
  script.run_for(10s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

TEST(FalseLoss, NotBehindAQueueOfThreeSeconds) {
  const KnownIssue issue(a_loss);
  Script script({});
  script.network().machine(0).delay = 3s;
  script.transfer(0, 1, tile_bytes);
  script.run_for(60s);
  EXPECT_THAT(script.losses(), IsEmpty());
  script.network().machine(0).delay = {};
}

/// The first answer on a new connection comes four round trips after the cut has healed.
TEST(FalseLoss, NotFromACutWithResetsOnARoundTripOfOverASecond) {
  const KnownIssue issue(a_loss);
  Script script({.physics = {.latency = 700ms}, .warm_up = 10s});
  script.run_until_done(script.transfer(0, 1).send);
  script.reject(0, 1, hiccup);
  script.transfer(0, 1);
  script.run_for(30s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

/// The path works between two attempts, which are five round trips apart.
TEST(FalseLoss, NotFromTwoHiccupsOfARecordOnALongPath) {
  const KnownIssue issue(a_loss);
  Script script({.physics = {.latency = 300ms}, .warm_up = 8s});
  for (const Rank rank : ranks(0, 2)) script.scale_deadlines(rank, 60s);
  script.run_until_done(script.transfer(0, 1).send);
  script.run_for(20s);
  script.network().path(0, 1).spares_small_writes = true;
  script.swallow(0, 1, 4s, 1500);
  script.transfer(0, 1, 4000);
  script.run_for(6s);
  script.swallow(0, 1, 4s, 1500);
  script.run_for(30s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

TEST(FalseLoss, NotFromTwoOutagesWithAMomentBetween) {
  const KnownIssue issue(a_loss);
  Script script({.physics = {.latency = 10ms}});
  script.run_until_done(script.transfer(0, 1).send);
  script.cut_both_ways(0, 1, hiccup);
  script.transfer(0, 1);
  script.run_for(hiccup + 30ms);
  script.cut_both_ways(0, 1, hiccup);
  script.run_for(30s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

TEST(FalseLoss, NotFromACutWithResetsOfARankThatRunsInShortTurns) {
  sweep(0ms, 800ms, 50ms, [](Duration offset) {
    for (const Rank slow : {0, 1}) {
      const KnownIssue issue(a_loss);
      Script script({});
      script.run_until_done(script.transfer(0, 1).send);
      script.starve(slow, 800ms, 30s);
      script.run_for(3s + offset);
      script.reject(0, 1, hiccup);
      script.transfer(0, 1, 4000);
      script.run_for(20s);
      EXPECT_THAT(script.losses(), IsEmpty());
    }
  });
}

/// A new connection takes longer than the time between two resets. About a third of the seeds fail.
TEST(FalseLoss, NotFromResetsOfARankWithATurnEveryHalfSecond) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const KnownIssue issue(a_loss);
    Script script({.physics = {.socket_bytes = 300}, .seed = seed});
    script.starve(1, 550ms, 30s);
    script.transfer(0, 1, 4000);
    script.transfer(1, 0, 4000);
    for (int times = 0; times < 6; ++times) {
      script.run_for(2s);
      script.reset_connections(0);
    }
    script.run_for(20s);
    EXPECT_THAT(script.losses(), IsEmpty());
  }
}

TEST(FalseLoss, NoTileToSelfFailsFromResetsOfARankWithATurnEveryHalfSecond) {
  sweep(1500ms, 4s, 100ms, [](Duration between) {
    const KnownIssue issue("explained_outcome");
    Script script({});
    script.starve(1, 580ms, 30s);
    script.transfer(1, 1, tile_bytes);
    for (int times = 0; times < 6; ++times) {
      script.run_for(between);
      script.reset_connections(1);
    }
    script.run_for(20s);
  });
}

}  // namespace
}  // namespace landfall::sim
