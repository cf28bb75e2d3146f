// A rank that closes is reported as having left, and keeps nothing.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using Event = PeerEvent::Kind;

TEST(Closing, WhileATileConnectsKeepsNoSocket) {
  for (const Rank closer : {0, 1}) {
    sweep(0us, 1500us, 50us, [&](Duration delay) {
      Script script({.physics = {.latency = 100us, .jitter = 50us}});
      script.transfer(0, 1, tile_bytes);
      script.run_for(delay);
      script.close(closer);
      script.run_for(1s);
      script.close(1 - closer);
      script.run_for(error_deadline);
      EXPECT_EQ(script.station(0).open_sockets + script.station(1).open_sockets, 0);
    });
  }
}

TEST(Closing, WhileOthersCallKeepsNoSocket) {
  sweep(0us, 1ms, 50us, [](Duration delay) {
    Script script({.size = 12,
                   .config = {.eager_bytes = 0, .max_sockets = 24, .watched_each_way = 2},
                   .physics = {.socket_bytes = 300, .mover_stall_odds = 3}});
    script.transfer(1, 0, 4000);
    script.run_for(delay);
    script.close(0);
    for (const Rank caller : ranks(2, 12)) {
      script.send(caller, 0);
      script.run_for(100us);
    }
    script.run_for(error_deadline);
    EXPECT_TRUE(script.process(0).life().closed);
    EXPECT_EQ(script.station(0).open_sockets, 0);
  });
}

TEST(Closing, AsAConnectionBreaksIsStillLeaving) {
  sweep(0ms, 10ms, 500us, [](Duration delay) {
    Script script({.physics = {.latency = 150us, .jitter = 5ms}});
    const Record& receive = script.await(1, 0);
    script.reset_connections(1);
    script.run_for(delay);
    script.close(0);
    script.run_for(error_deadline);
    EXPECT_THAT(receive, FailedWith(ErrorCode::peer_left));
  });
}

TEST(Closing, DuringAHiccupIsStillLeavingThoughNobodyElseCanSaySo) {
  for (const bool rejects : {false, true}) {
    sweep(1500ms, hiccup, 575ms, [&](Duration duration) {
      Script script({.size = 3});
      const Record& receive = script.await(2, 0);
      for (const Rank rank : {0, 1})
        rejects ? script.reject(2, rank, duration) : script.cut_both_ways(2, rank, duration);
      script.run_for(1s);
      script.close(0);
      script.run_for(200ms);
      script.kill(1);
      script.run_for(error_deadline);
      EXPECT_THAT(receive, FailedWith(ErrorCode::peer_left));
    });
  }
}

TEST(Closing, BehindALongBacklogIsStillLeaving) {
  for (const std::uint64_t bytes : {4000, 20'000, 60'000}) {
    Script script({.physics = slow_link});
    script.send(0, 1, bytes);
    script.await(1, 0);
    script.run_for(150ms);
    script.close(0);
    script.run_for(error_deadline);
    EXPECT_THAT(script.events(1, 0), ElementsAre(Event::left)) << bytes << " B";
  }
}

TEST(Closing, MostOfALargeJobAtOnceIsSeenAsLeavingByTheFewThatStay) {
  constexpr Rank size = 200;
  const auto stays = [](Rank rank) { return rank % 67 == 30; };
  for (const Duration skew : {0ms, 20ms, 1000ms}) {
    Script script({.size = size, .config = {.max_sockets = 64}});
    std::vector<const Record*> receives;
    for (const Rank rank : ranks(0, size)) {
      for (const Rank peer : ranks(0, size)) {
        if (stays(rank) && !stays(peer)) receives.push_back(&script.await(rank, peer));
      }
    }
    script.run_for(1s);
    for (const Rank rank : ranks(0, size)) {
      if (!stays(rank)) script.close(rank);
      if (skew > 0s) script.run_for(skew / size);
    }
    script.run_for(error_deadline);
    EXPECT_THAT(receives, Each(Pointee(FailedWith(ErrorCode::peer_left))));
    const Transfer afterwards = script.transfer(30, 97);
    script.run_for(1s);
    EXPECT_THAT(afterwards, Arrived());
    EXPECT_THAT(script.losses(), IsEmpty());
  }
}

}  // namespace
}  // namespace landfall::sim
