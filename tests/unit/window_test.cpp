#include "protocol/bulk/window.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "tests/unit/bulk_star.hpp"

namespace landfall::protocol::test {
namespace {

constexpr std::uint64_t min_bytes = 128 << 10;
constexpr std::uint64_t mib = 1 << 20;
constexpr std::uint64_t endless = 4096 * mib;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double seconds_on_link(const BulkStar& star, std::uint64_t bytes) {
  return 8 * static_cast<double>(bytes) / star.physics.link_rate;
}

enum class Way : std::uint8_t { in, out };

/// Endless tiles between rank 0 and each other rank. Rank 1's is the most urgent.
class Hub : public BulkStar {
 public:
  Hub(Way way, Rank peers, StarPhysics physics, Duration settling = 300ms)
      : BulkStar(peers + 1, physics) {
    for (Rank peer = 1; peer <= peers; ++peer) {
      const auto priority = -static_cast<std::int32_t>(peer);
      way == Way::in ? start(peer, 0, endless, priority) : start(0, peer, endless, priority);
    }
    run_for(settling);
  }

  /// Returns the use of rank 0's link.
  double measure(Duration length = 400ms) {
    reset_figures();
    run_for(length);
    return use_by(0);
  }

  /// Of what is left after the turns that keep the others from starving.
  [[nodiscard]] double urgent_part() const {
    return use_by(1) / use_by(0) * fairness_period / (fairness_period - 1);
  }
};

class EitherWay : public testing::TestWithParam<Way> {};

TEST_P(EitherWay, FillsAShortLinkWithAShortQueueAndTheUrgentTile) {
  for (const double rate : {10e9, 25e9}) {
    Hub hub(GetParam(), 8, {.link_rate = rate}, 100ms);
    EXPECT_GT(hub.measure(200ms), 0.95);
    EXPECT_LT(hub.queue_delay(0.5), 120us);
    EXPECT_LT(hub.queue_delay(0.99), 250us);
    EXPECT_GT(hub.urgent_part(), 0.9);
  }
}

TEST_P(EitherWay, FillsALinkWhosePathsCarryAQuarterEach) {
  Hub hub(GetParam(), 7, {.path_rate = 2.5e9});
  EXPECT_GT(hub.measure(), 0.9);
  EXPECT_LT(hub.queue_delay(0.5), 300us);
}

TEST_P(EitherWay, FillsALinkWhoseFlowsCarryATenthEach) {
  for (const Rank peers : {1, 7}) {
    Hub hub(GetParam(), peers, {.flow_rate = 1e9});
    EXPECT_GT(hub.measure(), 0.9) << peers;
    EXPECT_LT(hub.queue_delay(0.5), 500us) << peers;
  }
}

TEST_P(EitherWay, UsesEveryLongSlowPathFromTheStart) {
  Hub hub(GetParam(), 7, {.link_rate = 5e9, .path_rate = 0.5e9, .round_trip = 2ms}, 30ms);
  EXPECT_GT(hub.measure(100ms), 0.9 * 0.7);
}

TEST_P(EitherWay, LearnsToServeTheUrgentPeerAloneOnALongLinkThatItFills) {
  Hub hub(GetParam(), 8, {.round_trip = 2ms}, 1s);
  EXPECT_GT(hub.measure(1s), 0.95);
  EXPECT_GT(hub.urgent_part(), 0.85);
}

TEST_P(EitherWay, GivesTheLinkToOthersWhenTheUrgentPeerStops) {
  Hub hub(GetParam(), 3, {}, 0ms);
  hub.measure(100ms);
  EXPECT_GT(hub.urgent_part(), 0.9);
  hub.pause(1);
  EXPECT_GT(hub.measure(100ms), 0.9);
}

/// Rank 0 has a link of 10 Gbit/s, and its peers take those rates in turn.
class SlowPeers : public BulkStar {
 public:
  SlowPeers(Way way, Rank peers, const std::vector<double>& rates)
      : BulkStar(peers + 1, {}), way_(way), peers_(peers), slowest_(std::ranges::min(rates)) {
    for (Rank peer = 1; peer <= peers; ++peer) limit_link(peer, rates[peer % rates.size()]);
  }

  /// Moves a tile for each peer, again and again. Returns the least time over the time it took.
  double efficiency(std::uint64_t bytes, int rounds, bool is_ranked = false) {
    double took = 0;
    for (int round = 0; round < rounds; ++round) {
      for (Rank peer = 1; peer <= peers_; ++peer) {
        const std::int32_t priority = is_ranked ? -static_cast<std::int32_t>(peer) : 0;
        way_ == Way::in ? start(peer, 0, bytes, priority) : start(0, peer, bytes, priority);
      }
      took += seconds(finish());
      run_for(20ms);
    }
    const double least =
        std::max(8 * static_cast<double>(bytes) / slowest_, seconds_on_link(*this, bytes * peers_));
    return rounds * least / took;
  }

 private:
  Way way_;
  Rank peers_;
  double slowest_;
};

TEST_P(EitherWay, KeepsEverySlowPeerBusyFromTheFirstTiles) {
  EXPECT_GT(SlowPeers(GetParam(), 8, {200e6}).efficiency(4 * mib, 1), 0.9);
  EXPECT_GT(SlowPeers(GetParam(), 40, {100e6}).efficiency(4 * mib, 1), 0.9);
  EXPECT_GT(SlowPeers(GetParam(), 12, {100e6, 200e6, 400e6}).efficiency(4 * mib, 3), 0.9);
}

TEST_P(EitherWay, KeepsEverySlowPeerBusyThoughBurstsEndBeforeATrialCould) {
  EXPECT_GT(SlowPeers(GetParam(), 12, {200e6}).efficiency(mib, 10), 0.9);
}

TEST_P(EitherWay, KeepsEverySlowPeerBusyThoughTheirPrioritiesDiffer) {
  EXPECT_GT(SlowPeers(GetParam(), 20, {300e6}).efficiency(4 * mib, 4, true), 0.9);
}

TEST_P(EitherWay, LeavesNoSlowPeersToFinishAloneOnALinkThatTheyFillTogether) {
  EXPECT_GT(SlowPeers(GetParam(), 20, {1e9}).efficiency(4 * mib, 4), 0.9);
}

TEST_P(EitherWay, ServesTheUrgentPeerAloneSoonAfterItsOwnLinkProvesTheSlowOne) {
  Hub hub(GetParam(), 20, {.link_rate = 1e9}, 150ms);
  EXPECT_GT(hub.measure(1s), 0.95);
  EXPECT_GT(hub.urgent_part(), 0.85);
  EXPECT_LT(hub.queue_delay(0.99), 3ms);
}

TEST_P(EitherWay, ServesTheUrgentPeerAloneAgainOnceThePathsAreFast) {
  Hub hub(GetParam(), 8, {.path_rate = 200e6});
  EXPECT_GT(hub.measure(), 0.95 * 8 * 200e6 / 10e9);
  hub.physics.path_rate = 0;
  hub.run_for(200ms);
  EXPECT_GT(hub.measure(200ms), 0.95);
  EXPECT_GT(hub.urgent_part(), 0.9);
}

INSTANTIATE_TEST_SUITE_P(Window, EitherWay, testing::Values(Way::in, Way::out),
                         [](const auto& info) { return info.param == Way::in ? "In" : "Out"; });

TEST(Window, FillsALongSteadyLinkWithAQueueShorterThanItsRoundTrip) {
  Hub hub(Way::in, 1, {.round_trip = 2ms});
  EXPECT_GT(hub.measure(1s), 0.95);
  EXPECT_LT(hub.queue_delay(0.5), 2ms);
}

TEST(Window, FillsALinkWhoseUsualRoundTripIsManyTimesItsLeast) {
  Hub hub(Way::in, 3, {.link_rate = 3e9, .round_trip = 400us, .mean_stall = 1ms});
  EXPECT_GT(hub.measure(1s), 0.85);
  EXPECT_LT(hub.queue_delay(0.99), 8ms);
}

/// One flow that halves its window at each loss would get about a third.
TEST(Window, AddsFlowsOnALongPathThatLosesPackets) {
  Hub hub(Way::in, 1, {.link_rate = 5e9, .round_trip = 2ms, .loss = 0.003}, 1s);
  EXPECT_GT(hub.measure(2s), 0.5);
}

TEST(Window, FollowsALinkThatSlowsAndRecovers) {
  Hub hub(Way::in, 1, {.link_rate = 40e9}, 50ms);
  hub.physics.link_rate = 4e9;
  hub.run_for(1s);
  EXPECT_GT(hub.measure(100ms), 0.95);
  EXPECT_LT(hub.queue_delay(0.5), 300us);
  hub.physics.link_rate = 40e9;
  hub.run_for(50ms);
  EXPECT_GT(hub.measure(50ms), 0.95);
}

TEST(Window, ReachesThroughAnotherProgramsQueueAndKeepsNoneOnceThatHasGone) {
  for (const Rank peers : {1, 4}) {
    for (const Duration alone : {0ms, 300ms}) {
      Hub hub(Way::in, peers, {.link_rate = 2e9}, alone);
      hub.physics.foreign_queue = 8ms;
      hub.run_for(1s);
      EXPECT_GT(hub.measure(1s), 0.85) << peers;
      hub.physics.foreign_queue = {};
      hub.run_for(1s);
      EXPECT_GT(hub.measure(), 0.95) << peers;
      EXPECT_LT(hub.queue_delay(0.5), 1ms) << peers;
    }
  }
}

TEST(Window, TakesItsOwnQueueOnASlowLinkForNoOtherPrograms) {
  Hub hub(Way::in, 1, {.link_rate = 100e6}, 1s);
  EXPECT_GT(hub.measure(10s), 0.95);
  EXPECT_LT(seconds(hub.queue_delay(0.5)), 1.1 * seconds_on_link(hub, min_bytes));
}

TEST(Window, FillsALinkWithAShortQueueWhileThreadsWaitForCores) {
  Hub hub(Way::in, 1, {.without_a_core = 3ms});
  EXPECT_GT(hub.measure(2s), 0.95);
  EXPECT_LT(hub.queue_delay(0.99), 300us);
}

TEST(Window, FillsALinkWithTwoFlowsBesideAChain) {
  Hub hub(Way::in, 1, {.without_a_core = 3ms, .has_chain = true});
  EXPECT_GT(hub.measure(1s), 0.95);
  EXPECT_EQ(hub.busy_flows_from(1), 2);
}

TEST(Window, StillFindsTheFlowsThatItNeedsBesideAChain) {
  Hub hub(Way::in, 1,
          {.flow_rate = 2e9, .round_trip = 150us, .without_a_core = 3ms, .has_chain = true}, 1s);
  EXPECT_GT(hub.measure(), 0.85);
}

/// The most urgent receiver has no rival, and yet its stream is not alone on the link.
TEST(Window, KeepsItsOrderThoughTheThreadsOfASenderWithManyReceiversWaitForCores) {
  Hub hub(Way::out, 7, {.without_a_core = 1ms});
  EXPECT_GT(hub.measure(), 0.95);
  EXPECT_LT(hub.queue_delay(0.99), 250us);
  EXPECT_GT(hub.urgent_part(), 0.9);
}

TEST(Window, FillsTheLinkOfASenderWhoseReceiversQueueThoughItWakesSlowly) {
  Hub hub(Way::out, 7, {.wake_up_time = 250us});
  EXPECT_GT(hub.measure(), 0.95);
  EXPECT_LT(hub.queue_delay(0.99), 300us);
  EXPECT_GT(hub.urgent_part(), 0.9);
}

TEST(Window, GivesTheUrgentReceiverTheLinkThoughEachFlowCarriesATenth) {
  Hub hub(Way::out, 7, {.flow_rate = 1e9});
  EXPECT_GT(hub.measure(), 0.9);
  EXPECT_GT(hub.urgent_part(), 0.8);
}

TEST(Window, GivesOthersAtOnceWhatTheUrgentReceiverIsTooSlowToRead) {
  for (const double part : {0.3, 0.5, 0.7, 0.8}) {
    Hub hub(Way::out, 7, {});
    hub.limit_reading(1, part * hub.physics.link_rate);
    EXPECT_GT(hub.measure(50ms), 0.93) << part;
    EXPECT_GT(hub.use_by(1), 0.9 * part) << part;
  }
}

TEST(Window, KeepsChunksLongWhileReceiversTakeTurnsAtBeingUrgent) {
  BulkStar star(8, {});
  std::mt19937 random(1);
  std::uint64_t bytes = 0;
  for (int i = 0; i < 200; ++i) {
    const std::uint64_t size = (mib / 4) << random() % 7;
    star.start(0, 1 + random() % 7, size, -i);
    bytes += size;
  }
  EXPECT_GT(seconds_on_link(star, bytes) / seconds(star.finish()), 0.95);
  std::uint64_t grants = 0;
  for (Rank rank = 1; rank < 8; ++rank) grants += star.writes_by(rank);
  EXPECT_GT(bytes / grants, 300'000U);
}

TEST(Window, ReadsLongChunksWithAShortQueueWhileTasksWait) {
  Hub hub(Way::in, 7, {.has_backlog = true});
  EXPECT_GT(hub.measure(400ms), 0.95);
  EXPECT_LT(hub.writes_by(0), 400);
  EXPECT_LT(hub.queue_delay(0.99), 300us);
  EXPECT_GT(hub.urgent_part(), 0.8);
}

TEST(Window, LetsAnUrgentTilePassLongChunks) {
  for (const Rank sender : {1, 2}) {
    Hub hub(Way::in, 2, {.has_backlog = true});
    const Time began = hub.now();
    const auto& tile = hub.start(sender, 0, mib, 1);
    hub.run_for(10ms);
    EXPECT_LT(seconds(tile.arrived_at - began), 4 * seconds_on_link(hub, mib));
  }
}

/// The mean time that blocks from rank 1 to rank 0 take beyond the link's, among the star's tiles.
double delay_of_urgent_blocks(BulkStar& star, std::uint64_t bytes) {
  constexpr int blocks = 20;
  star.start(1, 0, 8 * mib);
  star.run_for(100ms);
  double sum = 0;
  for (int i = 0; i < blocks; ++i) {
    const Time began = star.now();
    const auto& block = star.start(1, 0, bytes, 1);
    star.run_for(12ms + i * 37us);
    sum += seconds(block.arrived_at - began) - seconds_on_link(star, bytes);
  }
  return sum / blocks;
}

TEST(Window, GivesAnUrgentBlockItsSendersLinkThoughTheMoverWakesSlowly) {
  BulkStar star(3, {.wake_up_time = 60us});
  star.start(1, 2, endless, -1);
  EXPECT_LT(delay_of_urgent_blocks(star, 4 * mib), 0.8e-3);
  EXPECT_GT(star.use_by(1), 0.95);
}

TEST(Window, KeepsPrioritiesOnASlowLinkThatStartsWithABurst) {
  Hub hub(Way::in, 4, {.link_rate = 16e6}, 0ms);
  EXPECT_GT(hub.measure(7s), 0.95);
  EXPECT_GT(hub.urgent_part(), 0.85);
}

TEST(Window, FillsALinkWithSmallBlocksFromAnyNumberOfSenders) {
  for (const Rank senders : {2, 7, 31}) {
    BulkStar star(senders + 1, {});
    std::mt19937 random(senders);
    std::uint64_t bytes = 0;
    for (int i = 0; i < 2000; ++i) {
      const std::uint64_t size = std::uint64_t{8192} << random() % 6;
      star.start(1 + random() % senders, 0, size, static_cast<std::int32_t>(random() % 100));
      bytes += size;
    }
    EXPECT_GT(seconds_on_link(star, bytes) / seconds(star.finish()), 0.95) << senders;
    EXPECT_LT(star.queue_delay(0.99), 500us) << senders;
  }
}

TEST(Window, FetchesABlockOverALongPathInOneRoundTripOnceAFewHavePassed) {
  constexpr Duration round_trip = 2ms;
  BulkStar star(2, {.round_trip = round_trip});
  Duration took{};
  for (int i = 0; i < 8; ++i) {
    star.start(1, 0, 200'000);
    took = star.finish();
    star.run_for(10ms);
  }
  EXPECT_LT(took, 2 * round_trip);  // Half of one is for the announcement.
}

/// The dial and the grant take 3.5, and TCP's slow start 4 to 6.
TEST(Window, AddsFewRoundTripsToTheFirstTilesOnALongPath) {
  constexpr std::uint64_t bytes = 8 * mib;
  for (const auto& [round_trip, first, second] : {std::tuple(2ms, 11, 2), {10ms, 13, 3}}) {
    BulkStar star(2, {.round_trip = round_trip});
    for (const int most : {first, second}) {
      star.start(1, 0, bytes);
      EXPECT_LT(seconds(star.finish() - round_trip / 2) - seconds_on_link(star, bytes),
                most * seconds(round_trip));
      star.run_for(round_trip);
    }
  }
}

TEST(Window, KeepsEveryLinkBusyInAnAllToAllWhateverTheOrderOfPosting) {
  constexpr Rank ranks = 16;
  BulkStar star(ranks, {.link_rate = 2e9});
  std::vector<Rank> pairs(std::size_t{ranks} * ranks);
  std::iota(pairs.begin(), pairs.end(), 0);
  for (const bool is_shuffled : {false, true}) {
    if (is_shuffled) std::ranges::shuffle(pairs, std::mt19937(1));
    for (const Rank pair : pairs) {
      if (pair / ranks != pair % ranks) star.start(pair / ranks, pair % ranks, 2 * mib);
    }
    EXPECT_LT(seconds(star.finish()), 1.25 * seconds_on_link(star, 2 * mib * (ranks - 1)));
    EXPECT_LT(star.queue_delay(0.99), 2ms);
  }
}

/// Each stream is answered several times a second, whoever's turn it is.
TEST(Window, KeepsTheQueueShortAndTheOrderThoughAHundredReceiversWait) {
  Hub hub(Way::out, 100, {.link_rate = 500e6}, 2s);
  EXPECT_GT(hub.measure(2s), 0.95);
  EXPECT_LT(hub.queue_delay(0.99), 15ms);
  EXPECT_GT(hub.urgent_part(), 0.6);
}

TEST(Window, GivesEqualSendersEqualTurns) {
  constexpr Rank senders = 5;
  BulkStar star(senders + 1, {});
  for (Rank sender = 1; sender <= senders; ++sender) {
    for (int i = 0; i < 100; ++i) star.start(sender, 0, mib);
  }
  star.run_for(200ms);
  for (Rank sender = 1; sender <= senders; ++sender) EXPECT_NEAR(star.use_by(sender), 0.2, 0.02);
}

TEST(Window, GivesABlockItsTurnWhateverElseItsSenderHasQueued) {
  BulkStar star(3, {.link_rate = 1e9});
  star.start(1, 0, endless, -1);
  for (int i = 0; i < 200; ++i) {
    star.start(1, 0, mib, -1);
    star.start(2, 0, mib);
  }
  star.run_for(100ms);
  const auto& block = star.start(1, 0, mib);
  star.run_for(100ms);
  EXPECT_NE(block.arrived_at, never);
}

TEST(Window, GrowsWhenItsChunksAlwaysArriveTogetherAndStartsAgainAfterACollapse) {
  Window window(min_bytes);
  Window::Share share;
  window.note_round_trip(share, 10us);
  const std::uint64_t first_chunk_bytes = window.chunk_bytes(share);
  Time now{1s};
  for (int round = 0; round < 100; ++round) {
    std::array<Window::Flight, 3> flights;
    for (auto& flight : flights) window.issue(flight, share, window.chunk_bytes(share), now);
    now += 150us;
    for (auto& flight : flights) window.arrive(flight, now);
  }
  EXPECT_GT(window.chunk_bytes(share), 4 * first_chunk_bytes);
  window.collapse();
  EXPECT_EQ(window.chunk_bytes(share), first_chunk_bytes);
}

}  // namespace
}  // namespace landfall::protocol::test
