// Detours work with the fewest sockets that `join` accepts, on long paths, and on any card.

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/scripts/shared_relays.hpp"

namespace landfall::sim {
namespace {

constexpr Duration for_good = 100s;

void expect_arrival(Script& script, const std::vector<Transfer>& transfers) {
  for (const Transfer& transfer : transfers) script.run_until_done(transfer.send);
  script.run_for(1s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

TEST(DetourLimits, TheFewestSocketsAreEnoughToRelay) {
  for (std::uint32_t sockets = 16; sockets < 24; ++sockets) {
    SCOPED_TRACE(sockets);
    Script script({.size = 3, .config = {.max_sockets = sockets}});
    script.cut_both_ways(0, 1, for_good);
    expect_arrival(script, {script.transfer(0, 1, tile_bytes), script.transfer(1, 0, tile_bytes)});
  }
}

/// The only relay has room for one pair, and three keep it busy.
TEST(DetourLimits, PairsTakeTurnsAtAFullRelay) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    Script script({.size = 4, .config = {.eager_bytes = 500, .max_sockets = 32}, .seed = seed});
    for (const Rank rank : ranks(0, 3)) script.cut_both_ways(rank, (rank + 1) % 3, for_good);
    std::vector<Transfer> transfers;
    for (int round = 0; round < 30; ++round) {
      for (const Rank from : ranks(0, 3)) {
        for (const Rank to : ranks(0, 3)) transfers.push_back(script.transfer(from, to, 2000));
      }
      script.run_for(500ms);
    }
    expect_arrival(script, transfers);
  }
}

class SharedRelays : public testing::TestWithParam<int> {};

TEST_P(SharedRelays, CarryManyPairsWithAFewDozenSockets) {
  for (const std::uint32_t sockets : {32, 40}) share_four_relays(sockets, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Fixed, SharedRelays, testing::Range(1, 11));

TEST(DetourLimits, AWaitAtAFullRelayIsNoFault) { share_four_relays(22, 7); }

TEST(DetourLimits, AreFoundOnLongPaths) {
  for (const Duration round_trip : {40ms, 100ms, 200ms, 400ms, 600ms}) {
    for (const bool drops_all : {true, false}) {
      for (const std::uint64_t bytes : {4000, 6000}) {
        SCOPED_TRACE(
            fmt::format("{} s, drops all: {}, {} B", seconds(round_trip), drops_all, bytes));
        Script script({.size = 4,
                       .config = {.eager_bytes = 4096},
                       .physics = {.latency = round_trip / 2},
                       .warm_up = 6s});
        // The handshakes alone take longer than the rules give a message on a short path.
        for (const Rank rank : ranks(0, 4)) script.scale_deadlines(rank, 6s + 30 * round_trip);
        expect_arrival(script, {script.transfer(0, 1)});
        drops_all ? script.cut_both_ways(0, 1, for_good) : script.swallow(0, 1, for_good, 1500);
        expect_arrival(script, {script.transfer(0, 1, bytes)});
        expect_arrival(script, {script.transfer(1, 0, bytes)});
      }
    }
  }
}

TEST(DetourLimits, AreFoundForLargePacketsToAPeerThatAnswersSlowly) {
  sweep(100ms, 140ms, 20ms, [](Duration gap) {
    for (const std::uint64_t bytes : {4000, 100'000}) {
      SCOPED_TRACE(bytes);
      Script script({.size = 3, .config = {.eager_bytes = bytes == 4000 ? 64'000U : 1000U}});
      script.starve(1, gap, outage);
      script.network().path(0, 1).spares_small_writes = true;
      script.swallow(0, 1, outage, 1500);
      expect_arrival(script, {script.transfer(0, 1, bytes)});
    }
  });
}

/// The two trade no heartbeats, so nothing has shown the peer which card works.
TEST(DetourLimits, AStrangerCallsBackOnTheSecondCard) {
  Script script({.size = 24, .config = no_relays, .physics = {.has_two_networks = true}});
  script.fail_card(0, 0, for_good);
  script.harm_calls(0, 11, {Harm::Kind::drop_syn}, for_good);
  script.run_for(4s);
  expect_arrival(script, {script.transfer(0, 11), script.transfer(11, 0, tile_bytes)});
}

}  // namespace
}  // namespace landfall::sim
