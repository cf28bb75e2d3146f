// Large messages, whose connections fail while records still get through.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

TEST(Tiles, ASlowOneSurvivesBrokenConnections) {
  sweep(500ms, 3s, 500ms, [](Duration between) {
    Script script({.config = {.eager_bytes = 500, .movers = 3}, .physics = slow_link});
    const Transfer transfer = script.transfer(0, 1, 20'000);
    for (int times = 0; times < 3; ++times) {
      script.run_for(between);
      script.reset_connections(1);
    }
    script.run_until_done(transfer.send);
    EXPECT_THAT(transfer, Arrived());
  });
}

TEST(Tiles, ASlowOneSurvivesABurstOfNoise) {
  sweep(1s, 4s, 500ms, [](Duration noise) {
    Script script({.config = {.eager_bytes = 0}, .physics = slow_link});
    const Transfer transfer = script.transfer(0, 1, 20'000);
    script.run_for(500ms);
    script.add_noise(0, 1, noise, spared_by_noise.back());
    script.run_until_done(transfer.send);
    EXPECT_THAT(transfer, Arrived());
  });
}

TEST(Tiles, PathsThatSwallowThemHoldUpNoOtherPeer) {
  constexpr Rank size = 14;
  sweep(0ms, 2s, 500ms, [](Duration delay) {
    Script script({.size = size, .config = {.max_sockets = 24, .watched_each_way = 1}});
    for (const Rank peer : ranks(2, size)) {
      script.swallow_tiles(0, peer, outage);
      script.transfer(peer, 0, tile_bytes);
    }
    script.run_for(delay);
    const Transfer healthy = script.transfer(1, 0, tile_bytes);
    script.run_for(hiccup);
    EXPECT_THAT(healthy, Arrived());
  });
}

TEST(Tiles, APauseDoesNotPutOffTheVerdictOnAPathThatSwallowsThem) {
  for (const Duration pause : {Duration(1s), Duration(2s), Duration(2400ms), hiccup}) {
    SCOPED_TRACE(testing::Message() << "a pause of " << pause / 1ms << " ms");
    sweep(3s, 7700ms, 70ms, [&](Duration delay) {
      Script script({.size = 3});
      script.swallow_tiles(0, 1, outage);
      const Transfer transfer = script.transfer(1, 0, tile_bytes);
      script.run_for(delay);
      script.pause(1, pause);
      script.run_for(error_deadline - delay);
      EXPECT_THAT(transfer.receive, LostItsPeer());
    });
  }
}

TEST(Tiles, MorePathsThatSwallowThemThanStreamsAllFailInTime) {
  for (const Rank size : {13, 15, 17, 19}) {
    Script script({.size = size, .config = {.max_sockets = 24, .watched_each_way = 1}});
    std::vector<Transfer> transfers;
    for (const Rank peer : ranks(1, size)) {
      script.swallow_tiles(0, peer, outage);
      transfers.push_back(script.transfer(peer, 0, tile_bytes));
    }
    script.run_for(error_deadline);
    for (const Transfer& transfer : transfers) EXPECT_THAT(transfer.receive, LostItsPeer());
  }
}

TEST(Tiles, APathThatSwallowsThemForAHiccupLosesNobody) {
  sweep(4500ms, hiccup, 50ms, [](Duration swallowed) {
    Script script({.size = 3, .config = {.eager_bytes = 30, .max_sockets = 24, .movers = 2}});
    std::vector<Transfer> transfers;
    for (const Rank rank : ranks(0, 3)) script.swallow_tiles(rank, (rank + 1) % 3, swallowed);
    for (const Rank rank : ranks(0, 3)) {
      transfers.push_back(script.transfer(rank, (rank + 1) % 3, 4000));
      transfers.push_back(script.transfer(rank, (rank + 2) % 3, 4000));
    }
    script.run_for(15s);
    EXPECT_THAT(transfers, Each(Arrived()));
  });
}

TEST(Tiles, AHiccupJustAfterAnotherRanksPauseLosesNobody) {
  sweep(4500ms, hiccup, 150ms, [](Duration swallowed) {
    sweep(0ms, 1s, 200ms, [&](Duration between) {
      Script script({.size = 4, .config = {.eager_bytes = 0, .movers = 2}});
      // Rank 0's handshakes with this one take seconds.
      const Transfer late = script.transfer(2, 0, 4000);
      script.run_for(50us);
      script.pause(2, 4200ms);
      script.run_for(4200ms + between);
      script.swallow_tiles(0, 1, swallowed);
      const Transfer transfer = script.transfer(1, 0, 4000);
      script.run_for(15s);
      EXPECT_THAT(late, Arrived());
      EXPECT_THAT(transfer, Arrived());
    });
  });
}

TEST(Tiles, APathThatSwallowsThemForGoodFailsBothEnds) {
  for (const Rank peer : {1, 20}) {
    Script script({.size = 40});
    script.swallow_tiles(0, peer, outage);
    const Transfer transfer = script.transfer(0, peer, tile_bytes);
    script.run_for(error_deadline);
    EXPECT_THAT(transfer.send, LostItsPeer());
    EXPECT_THAT(transfer.receive, LostItsPeer());
  }
}

}  // namespace
}  // namespace landfall::sim
