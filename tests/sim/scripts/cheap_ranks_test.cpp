// A rank pays for the peers that it deals with, and little for the size of its job.

#include <malloc.h>

#include <ctime>

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

std::vector<Rank> peers_in_use(Script& script, Rank rank) {
  std::vector<Rank> ranks;
  for (const protocol::Peer& peer : script.process(rank).process().engine().peers().in_use())
    ranks.push_back(peer.rank());
  return ranks;
}

TEST(CheapRank, KeepsNoStateForPeersThatItOnlyWatches) {
  Script script({.size = 40});
  protocol::Engine& engine = script.process(0).process().engine();
  engine.watch(Sources::any());
  script.transfer(0, 7);
  script.run_for(3s);
  EXPECT_EQ(engine.snapshot().peers.at(9).rank, 9U);
  EXPECT_THAT(peers_in_use(script, 0), ElementsAre(0, 7));
  script.power_off(9);
  script.run_for(9s);
  EXPECT_EQ(engine.snapshot().peers.at(9).state, PeerState::lost);
  EXPECT_THAT(peers_in_use(script, 0), ElementsAre(0, 7, 9));
}

/// The figures include the simulator's share. LANDFALL_SIM_RANKS sets the size, for measurements.
TEST(CheapRank, IdlesOnLittleMemoryForEachOtherRank) {
  const char* const chosen = std::getenv("LANDFALL_SIM_RANKS");  // NOLINT(concurrency-mt-unsafe)
  const Rank size = chosen != nullptr ? std::stoul(chosen) : 256;
  const auto heap_bytes = [] {
    return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd);
  };
  const auto bytes_of_a_rank = [&](Rank ranks) {
    const double before = heap_bytes();
    Script script({.size = ranks});
    const std::clock_t began = std::clock();
    script.run_for(1s);
    const double cpu_ms = 1e3 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC / ranks;
    const double bytes = (heap_bytes() - before) / ranks;
    fmt::print("{} ranks: {:.0f} KiB each, and {:.2f} ms of CPU a second\n", ranks, bytes / 1024,
               cpu_ms);
    std::fflush(stdout);
    return bytes;
  };
  const double in_a_small_job = bytes_of_a_rank(64);
  EXPECT_LT((bytes_of_a_rank(size) - in_a_small_job) / (size - 64), 700);
}

}  // namespace
}  // namespace landfall::sim
