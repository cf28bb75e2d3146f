// Healthy peers that the simulator shows to be lost.

#include "tests/known_issues/known_issue.hpp"
#include "tests/sim/run.hpp"
#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using test::KnownIssue;

/// The simulator's own rule, and the text of `Script::losses`.
constexpr const char* a_loss = "healthy_pair|[0-9] lost [0-9]+ at";

TEST(FalseLoss, NotFromAShortCutOfARankThatRunsInShortTurns) {
  sweep(0ms, 700ms, 100ms, [](Duration offset) {
    const KnownIssue issue(a_loss);
    Script script({});
    script.starve(1, 800ms, 20s);
    script.run_for(3s + offset);
    script.cut_both_ways(0, 1, hiccup);
    script.transfer(0, 1, tile_bytes);
    script.run_for(20s);
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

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

/// Their sockets hold 300 bytes, and a rank waits over 0.5 s for each turn.
TEST(FalseLoss, NotWhenASlowRanksAcknowledgementsWaitBehindItsRecords) {
  const KnownIssue issue("healthy_pair: ");
  for (const std::uint64_t seed : {3815, 12143}) {
    for (const Violation& violation : run_schedule(seed).violations)
      ADD_FAILURE() << violation.rule << ": " << violation.text << ", in seed " << seed;
  }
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

/// That timeout allows a round trip of 10 s.
TEST(FalseLoss, NotOnARoundTripOfOverEightSecondsWithALongTimeout) {
  const KnownIssue issue(a_loss);
  Script script({.config = {.peer_timeout = 30s}});
  script.network().machine(0).delay = 8400ms;
  script.run_for(20s);
  script.transfer(0, 1);
  script.run_for(100s);
  EXPECT_THAT(script.losses(), IsEmpty());
  script.network().machine(0).delay = {};
}

TEST(FalseLoss, NotFromAShortCutOfARankWithATurnEveryFewTenthsOfASecond) {
  sweep(200ms, 400ms, 10ms, [](Duration gap) {
    for (const Rank slow : {0, 1}) {
      const KnownIssue issue(a_loss);
      Script script({.physics = {.latency = 2ms, .socket_bytes = 300}});
      script.starve(slow, gap, 30s);
      script.transfer(0, 1, 4000);
      script.transfer(1, 0, 4000);
      script.run_for(2s);
      script.reject(0, 1, hiccup);
      script.run_for(30s);
      EXPECT_THAT(script.losses(), IsEmpty());
    }
  });
}

TEST(FalseLoss, NotFromResetsOfARankWithATurnEveryHalfSecond) {
  sweep(2s, 4s, 500ms, [](Duration between) {
    const KnownIssue issue(a_loss);
    Script script({.physics = {.socket_bytes = 300}});
    script.starve(1, 550ms, 30s);
    script.transfer(0, 1, 4000);
    script.transfer(1, 0, 4000);
    for (int times = 0; times < 6; ++times) {
      script.run_for(between);
      script.reset_connections(0);
    }
    script.run_for(20s);
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

TEST(FalseLoss, NoTileToSelfFailsFromResetsOfARankWithATurnEveryHalfSecond) {
  sweep(2s, 4s, 500ms, [](Duration between) {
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

/// In this large schedule, rank 53 has a proxy and 64 sockets among 190 busy hosts.
TEST(HeavyFalseLoss, NotBehindAProxyWithFewSocketsAmongManyBusyHosts) {
  const KnownIssue issue("healthy_pair|error_deadline|settles");
  for (const Violation& violation : run_schedule(7'000'094, nullptr, Scale::large).violations)
    ADD_FAILURE() << violation.rule << ": " << violation.text;
}

/// These have not been traced.
TEST(FalseLoss, NotInFreshSchedules) {
  const test::KnownIssue issue("healthy_pair: ");
  for (const std::uint64_t seed : {41'034'944, 41'048'076, 41'057'344}) {
    for (const Violation& violation : run_schedule(seed).violations)
      ADD_FAILURE() << violation.rule << ": " << violation.text << ", in seed " << seed;
  }
}

}  // namespace
}  // namespace landfall::sim
