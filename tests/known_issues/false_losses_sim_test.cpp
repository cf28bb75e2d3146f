// Healthy peers that the simulator shows to be lost.

#include "tests/known_issues/known_issue.hpp"
#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using test::KnownIssue;

/// The simulator's own rule, and the text of `Script::losses`.
constexpr const char* a_loss = "healthy_pair|[0-9] lost [0-9]+ at";

TEST(FalseLoss, NotFromTwoShortCutsCloseTogether) {
  sweep(0s, 1500ms, 500ms, [](Duration offset) {
    const KnownIssue issue(a_loss);
    Script script({.size = 24});
    for (const Rank rank : ranks(0, 24)) script.await(rank, Sources::any());
    script.run_for(5s + offset);
    script.cut_off({0}, 4800ms);
    script.run_for(5s);
    for (const Rank peer : ranks(12, 24)) script.cut_both_ways(0, peer, 1500ms);
    script.run_for(10s);
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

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
TEST(FalseLoss, NotOnARoundTripOfOverFourSecondsWithALongTimeout) {
  const KnownIssue issue(a_loss);
  Script script({.config = {.peer_timeout = 30s}});
  script.network().machine(0).delay = 4400ms;
  script.run_for(20s);
  script.transfer(0, 1);
  script.run_for(100s);
  EXPECT_THAT(script.losses(), IsEmpty());
  script.network().machine(0).delay = {};
}

}  // namespace
}  // namespace landfall::sim
