// Detours that exist, and that the simulator shows to be found too late.

#include "tests/known_issues/known_issue.hpp"
#include "tests/sim/run.hpp"
#include "tests/sim/scripts/script.hpp"
#include "tests/sim/scripts/shared_relays.hpp"

namespace landfall::sim {
namespace {

using test::KnownIssue;

constexpr const char* a_loss = "healthy_pair|had a detour|[0-9] lost [0-9]+ at";
constexpr Duration for_good = 100s;

TEST(Detour, IsFoundWithARoundTripOfNearlyTwoSeconds) {
  const KnownIssue issue(a_loss);
  Script script({.size = 4, .physics = {.latency = 950ms}, .warm_up = 10s});
  for (const Rank rank : ranks(0, 4)) script.scale_deadlines(rank, 60s);
  script.cut_both_ways(0, 1, for_good);
  script.run_until_done(script.transfer(0, 1).send);
  script.run_for(1s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

/// Only two ranks can relay for rank 0, and every host waits for a core.
TEST(Detour, IsFoundForADozenPeersAtOnceAmongBusyHosts) {
  constexpr Rank size = 16;
  sweep(100ms, 500ms, 100ms, [](Duration gap) {
    const KnownIssue issue(a_loss);
    Script script({.size = size, .config = {.eager_bytes = 1024}});
    for (const Rank rank : ranks(0, size)) script.starve(rank, gap + rank * 1ms, 30s);
    script.run_for(2s);
    for (const Rank peer : ranks(3, size)) {
      script.cut_both_ways(0, peer, 30s);
      script.transfer(0, peer, 4000);
      script.transfer(peer, 0, 4000);
    }
    script.run_for(25s);
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

/// Each has two sockets for its trials. About one seed in twelve fails.
TEST(Detour, IsFoundByManyPairsAtOnceWithFewSockets) {
  const KnownIssue issue(a_loss, KnownIssue::Shows::rarely);
  for (const std::uint32_t sockets : {22, 26}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) share_four_relays(sockets, seed);
  }
}

/// Its relay's link fails as the direct one heals. The peer has few sockets, and turns each padded
/// trial away before it is over.
TEST(Detour, IsLeftForAHealedLinkWithFewSockets) {
  const KnownIssue issue("(healthy_pair|error_deadline|no_stall): ", KnownIssue::Shows::rarely);
  for (const Violation& violation : run_schedule(6447, nullptr, Scale::flows).violations)
    ADD_FAILURE() << violation.rule << ": " << violation.text;
}

}  // namespace
}  // namespace landfall::sim
