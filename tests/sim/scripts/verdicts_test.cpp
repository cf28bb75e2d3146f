// The verdict on a path: none on a healthy peer, and none late, where one trouble follows another.

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

TEST(FalseLoss, NotFromAShortCutOfARankThatRunsInShortTurns) {
  sweep(0ms, 700ms, 100ms, [](Duration offset) {
    Script script({});
    script.starve(1, 800ms, 20s);
    script.run_for(3s + offset);
    script.cut_both_ways(0, 1, hiccup);
    script.transfer(0, 1, tile_bytes);
    script.run_for(20s);
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

TEST(FalseLoss, NotFromAShortCutOfARankWithATurnEveryFewTenthsOfASecond) {
  sweep(200ms, 400ms, 10ms, [](Duration gap) {
    for (const Rank slow : {0, 1}) {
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

/// That timeout allows a round trip of 10 s.
TEST(FalseLoss, NotOnARoundTripOfOverEightSecondsWithALongTimeout) {
  Script script({.config = {.peer_timeout = 30s}});
  script.network().machine(0).delay = 8400ms;
  script.run_for(20s);
  script.transfer(0, 1);
  script.run_for(100s);
  EXPECT_THAT(script.losses(), IsEmpty());
  script.network().machine(0).delay = {};
}

/// Each record takes half a minute to cross, and its sender's acknowledgements wait behind it.
TEST(FalseLoss, NotWhenASlowRanksAcknowledgementsWaitBehindItsRecords) {
  sweep(6s, 20s, 2s, [](Duration between) {
    Script script({.physics = {.socket_bytes = 300}});
    script.starve(1, 600ms, 60s);
    script.transfer(0, 1, 15'000);
    script.transfer(1, 0, 15'000);
    script.reject(0, 1, 100ms);
    script.run_for(between);
    script.reject(0, 1, 1s);
    script.run_for(60s);
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

/// The first connections after the hiccup are damaged.
TEST(FalseLoss, NotFromBadLuckAfterAHiccup) {
  sweep(700ms, 1900ms, 300ms, [](Duration bad_luck) {
    Script script({});
    script.reject(0, 1, hiccup);
    const Transfer transfer = script.transfer(0, 1);
    script.run_for(hiccup);
    script.add_noise(0, 1, bad_luck);
    script.run_for(outage);
    EXPECT_THAT(transfer, Arrived());
  });
}

TEST(LateError, NotWhenAPeerOnANoisyPathPausesTwice) {
  sweep(2ms, 16ms, 2ms, [](Duration between) {
    Script script({.config = {.eager_bytes = 0}, .physics = {.latency = 500us}, .warm_up = 0s});
    script.pause(1, 4600ms);
    script.add_noise(0, 1, outage, spared_by_noise.back());
    script.add_noise(1, 0, outage, spared_by_noise.back());
    const Record& send = script.send(0, 1, 300);
    script.run_for(4600ms + between);
    script.pause(1, outage);
    script.run_for(10s - 4600ms - between);
    EXPECT_TRUE(send.done) << "it is pending after 10 s";
  });
}

/// A new connection sometimes passes one announcement, and never a chunk.
TEST(LateError, NotWhenAnnouncementsCrossOneByOne) {
  for (const auto kind : {Harm::Kind::reset, Harm::Kind::forget, Harm::Kind::drop_data}) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      Script script({.config = {.eager_bytes = 0}, .physics = {.short_io_odds = 2}, .seed = seed});
      script.harm_calls(0, 1, {.kind = kind, .spared_bytes = first_frame_bytes + 48}, 40s);
      script.harm_calls(
          1, 0, {.kind = kind, .spared_bytes = first_frame_bytes + 48, .is_of_callee = true}, 40s);
      for (Tag tag = 1; tag < seed; ++tag) script.send(0, 1, 4000, tag);
      const Transfer last = script.transfer(0, 1, 4000);
      script.run_for(10s);
      EXPECT_THAT(last.send, LostItsPeer());
    }
  }
}

/// The tile's own trouble shows only once its announcement has got through.
TEST(LateError, NotWhenAPathSwallowsDataInSeveralWays) {
  sweep(500ms, 3500ms, 500ms, [](Duration held_up) {
    Script script({.config = {.eager_bytes = 0}});
    script.swallow(0, 1, held_up, handshake_bytes);
    script.swallow_tiles(0, 1, outage);
    const Transfer transfer = script.transfer(0, 1, 4000);
    script.run_for(error_deadline);
    EXPECT_THAT(transfer.send, LostItsPeer());
    EXPECT_THAT(transfer.receive, LostItsPeer());
  });
}

TEST(LateError, NotWhenAShortPauseHoldsUpTheAnnouncementOfATileThatCannotCross) {
  sweep(600ms, 1400ms, 400ms, [](Duration pause) {
    Script script({.config = {.eager_bytes = 0}});
    script.run_until_done(script.transfer(0, 1, 0).send);
    script.pause(1, pause);
    script.add_noise(0, 1, outage, 1500);
    const Transfer transfer = script.transfer(0, 1, 8000);
    script.run_for(error_deadline);
    EXPECT_THAT(transfer.send, LostItsPeer());
  });
}

/// Until they stop too, handshakes prove that rank 1 runs. Nothing else from there gets through.
TEST(LateError, NotWhenOnlyHandshakesPassAndThenStop) {
  Script script({});
  const Record& send = script.send(0, 1);
  script.run_for(1s);
  script.add_noise(1, 0, 30s, handshake_bytes);
  script.receive(1, 0);
  script.run_for(6s);
  script.harm_all_calls(0, 1, {.kind = Harm::Kind::drop_syn}, 20s);
  script.run_for(4s);
  EXPECT_TRUE(send.done) << "it is pending after 10 s";
}

TEST(LateClose, NotWithStoppedPeers) {
  Script script({.size = 5});
  script.run_until_done(script.transfer(0, 1).send);
  for (const Rank peer : ranks(1, 4)) {
    script.pause(peer, outage);
    script.send(0, peer);
  }
  script.close(0);
  script.run_for(6900ms);  // The promise, and the tick that notices it.
  EXPECT_TRUE(script.process(0).life().closed);
}

/// With so few sockets, the two ends turn most of each other's trials away.
TEST(Detour, ThatOneEndHasFoundCarriesTheOtherEndsTilesAtOnce) {
  for (const std::size_t spared : spared_by_noise) {
    Script script({.size = 4, .config = {.eager_bytes = 0, .max_sockets = 24}});
    script.run_until_done(script.transfer(0, 1).send);
    script.swallow(0, 1, outage, spared);
    script.swallow(1, 0, outage, spared);
    const std::array tiles{script.transfer(0, 1, 4000), script.transfer(1, 0, 4000)};
    script.run_until([&] { return tiles[0].receive.done || tiles[1].receive.done; });
    script.run_for(200ms);
    EXPECT_THAT(tiles, Each(Arrived())) << spared << " B pass";
  }
}

/// On busy hosts, rank 9 needs 16 detours at once, and only two ranks can relay for it. A second
/// cut then takes one of those from rank 10.
TEST(Detour, ThatManyPeersOfOneBusyRankNeedHoldsUpNoTile) {
  constexpr Rank size = 19;
  std::vector<Rank> peers = ranks(0, size);
  std::erase(peers, 9);
  for (const Rank lost_relay : {2, 3}) {
    Script script({.size = size, .config = {.eager_bytes = 1024}, .seed = lost_relay});
    for (const Rank rank : ranks(0, size)) {
      script.process(rank).process().engine().messaging().limit_steps_per_turn(1024);
      script.starve(rank, 20ms + rank * 1ms, outage);
    }
    for (const Rank peer : peers) script.transfer(9, peer, 4000);
    script.run_for(1s);
    for (const Rank peer : peers) {
      if (peer != 2 && peer != 3) script.cut(9, peer, outage);
    }
    std::vector<Transfer> tiles;
    for (Duration time{}; time < 11s; time += 250ms) {
      if (time == 4s) script.cut_both_ways(10, lost_relay, outage);
      for (const Rank peer : peers) {
        script.transfer(9, peer, 8, 1);
        tiles.push_back(script.transfer(9, peer, 4000));
        tiles.push_back(script.transfer(peer, 9, 4000));
      }
      script.run_for(250ms);
    }
    script.run_for(outage);
    EXPECT_THAT(script.losses(), IsEmpty());
    Duration longest{};
    for (const Transfer& tile : tiles)
      longest = std::max(longest, tile.receive.done.time - tile.receive.posted.time);
    EXPECT_LT(seconds(longest), 5);
  }
}

}  // namespace
}  // namespace landfall::sim
