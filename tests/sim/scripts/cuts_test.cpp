// A cut or a pause that lasts fails every operation across it in time, whatever came before.

#include "tests/sim/scripts/script.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

/// Ranks 0 and 6 have no connection until they need one, and no rank relays.
const Job ring{.size = 12, .config = {.max_relayed_sockets = 0, .watched_each_way = 1}};

TEST(Cuts, AOneWayCutWithNoDetourFailsBothEndsAlthoughOthersHearBoth) {
  sweep(0ms, 2s, 250ms, [](Duration offset) {
    Script script({.size = 3, .config = no_relays});
    const std::array across{&script.await(0, 1), &script.await(1, 0)};
    const std::array beside{&script.await(2, 0), &script.await(2, 1), &script.await(0, 2)};
    script.run_for(offset);
    script.cut(0, 1, outage);
    script.send(0, 1);
    script.run_for(error_deadline);
    EXPECT_THAT(across, Each(Pointee(LostItsPeer())));
    script.run_for(outage);
    EXPECT_THAT(beside, Each(Pointee(IsPending())));
  });
}

TEST(Cuts, AOneWayPartitionFailsBothSides) {
  for (const Ways ways : {Ways::outward, Ways::inward}) {
    sweep(0ms, 2s, 250ms, [&](Duration offset) {
      Script script({.size = 14, .config = {.watched_each_way = 2}});
      std::vector<const Record*> across;
      for (const Rank inside : ranks(0, 7)) {
        across.push_back(&script.await(inside, inside + 7));
        across.push_back(&script.send(inside + 7, inside));
      }
      script.run_for(offset);
      script.cut_off(ranks(0, 7), outage, ways);
      script.run_for(error_deadline);
      EXPECT_THAT(across, Each(Pointee(LostItsPeer())));
    });
  }
}

TEST(Cuts, APartitionJustAfterAShortOneIsReportedInTime) {
  sweep(100ms, 1500ms, 100ms, [](Duration between) {
    Script script({.size = 14, .config = {.max_sockets = 24, .watched_each_way = 2}});
    const std::array across{&script.await(1, 7), &script.await(7, 1)};
    script.cut_off({2}, 35ms, Ways::inward);
    script.add_noise(7, 5, between);
    script.run_for(between);
    script.cut_off(ranks(4, 11), outage, Ways::outward);
    script.run_for(error_deadline);
    EXPECT_THAT(across, Each(Pointee(LostItsPeer())));
  });
}

TEST(Cuts, ACutAsAnIdleConnectionClosesIsReportedInTime) {
  for (const Rank deaf : {0, 6}) {
    sweep(3s, 6s, 250ms, [&](Duration idle) {
      Script script(ring);
      script.transfer(0, 6);
      const Record& receive = script.await(0, 6);
      script.run_for(idle);
      script.cut_off({deaf}, outage, Ways::inward);
      script.run_for(error_deadline);
      EXPECT_THAT(receive, LostItsPeer());
    });
  }
}

TEST(Cuts, ASendPostedWhileADialHangsGetsNoMoreTime) {
  sweep(0ms, 3s, 250ms, [](Duration delay) {
    Script script(ring);
    script.cut_both_ways(0, 6, outage);
    const Record& first = script.send(0, 6);
    script.run_for(delay);
    const Record& second = script.send(0, 6, 8, 1);
    script.run_for(error_deadline - delay);
    EXPECT_THAT(first, LostItsPeer());
    EXPECT_THAT(second, LostItsPeer());
  });
}

TEST(Cuts, APeerThatWakesBehindACutGainsNoTime) {
  // With a connection, what it sends on waking answers old heartbeats. Without, an old handshake.
  for (const Rank peer : {1, 6}) {
    sweep(1s, 6s, 400ms, [&](Duration pause) {
      Script script(ring);
      script.receive(peer, 0);
      script.pause(peer, pause);
      script.send(0, peer);
      const Record& receive = script.await(0, peer);
      script.run_for(10ms);
      script.cut_off({peer}, outage, Ways::inward);
      script.run_for(error_deadline);
      EXPECT_THAT(receive, LostItsPeer());
    });
  }
}

TEST(Cuts, WhatAStoppedPeerSentBeforeACutHealedGainsItNoTime) {
  sweep(1s, 6s, 250ms, [](Duration cut) {
    Script script({.size = 3, .physics = {.socket_bytes = 4096}});
    script.cut(1, 0, cut);
    for (Tag tag = 0; tag < 8; ++tag) script.transfer(1, 0, 500, tag);
    const Record& receive = script.await(0, 1);
    script.run_for(500ms);
    script.pause(1, outage);
    script.run_for(error_deadline);
    EXPECT_THAT(receive, LostItsPeer());
  });
}

TEST(Cuts, WhatAStoppedPeersKernelTakesGainsItNoTime) {
  sweep(1s, 6s, 250ms, [](Duration cut) {
    Script script({.size = 3, .physics = {.jitter = 5ms, .bytes_per_second = 200'000}});
    script.pause(1, outage);
    script.cut_both_ways(0, 1, cut);
    std::vector<const Record*> sends;
    for (Tag tag = 0; tag < 8; ++tag) sends.push_back(&script.send(0, 1, 20'000, tag));
    script.run_for(error_deadline);
    EXPECT_THAT(sends, Each(Pointee(LostItsPeer())));
  });
}

TEST(Cuts, ARankThatIsPausedBehindACutGainsOnlyItsPause) {
  sweep(500ms, 4s, 500ms, [](Duration pause) {
    Script script({.size = 14, .config = {.max_sockets = 24}});
    script.cut_off({0}, outage, Ways::inward);
    std::vector<const Record*> sends;
    for (const Rank peer : ranks(1, 14)) sends.push_back(&script.send(0, peer));
    script.run_for(2ms);
    script.pause(0, pause);
    script.run_for(error_deadline + pause - 2ms);
    EXPECT_THAT(sends, Each(Pointee(LostItsPeer())));
  });
}

TEST(Cuts, OneCutLinkBetweenQuietRanksFailsNothingUntilOneOfThemSends) {
  constexpr Rank size = 256;
  sweep(0ms, 1400ms, 700ms, [](Duration offset) {
    Script script({.size = size, .config = no_relays});
    const std::array across{&script.await(0, Sources::any()), &script.await(100, Sources::any())};
    const Record& beside = script.await(1, Sources::any());
    script.run_for(offset);
    script.cut(100, 0, 2 * error_deadline);
    script.run_for(error_deadline);
    EXPECT_THAT(across, Each(Pointee(IsPending())));
    script.send(100, 0);
    script.run_for(error_deadline);
    EXPECT_THAT(across, Each(Pointee(LostItsPeer())));
    script.run_for(3s);
    EXPECT_THAT(beside, IsPending());
  });
}

TEST(Cuts, AreNotLookedForByRanksThatWaitForAnySource) {
  constexpr Rank size = 40;
  Script script({.size = size});
  const std::uint64_t dials = script.dials();
  for (const Rank rank : ranks(0, size)) {
    script.process(rank).watch(Sources::any());
    script.await(rank, Sources::any());
  }
  script.run_for(outage);
  EXPECT_EQ(script.dials(), dials);
}

TEST(Cuts, ALossIsMutualAlthoughTheCutHasHealed) {
  // Neighbours, and strangers. Only rank 0 waits during the cut, so only it has a reason.
  for (const Rank peer : {1, 20}) {
    Script script({.size = 40, .config = no_relays});
    const Record& first = script.await(0, peer);
    script.cut_both_ways(0, peer, error_deadline);
    script.send(0, peer);
    script.run_for(error_deadline);
    EXPECT_THAT(first, LostItsPeer());
    const Record& second = script.await(peer, 0);
    script.run_for(error_deadline);
    EXPECT_THAT(second, LostItsPeer());
  }
}

/// As when the control thread waits for a lock that a page fault holds.
TEST(Cuts, ARankThatIsStuckBetweenTwoTurnsStopsVouchingForItself) {
  for (const Rank waiter : {1, 6}) {
    Script script(ring);
    const Record& receive = script.await(waiter, 0);
    script.pause(0, 4s);
    script.process(0).process().resume_health();
    script.run_for(10s);
    EXPECT_THAT(receive, IsPending());
    script.pause(0, outage);
    script.process(0).process().resume_health();
    script.run_for(error_deadline);
    EXPECT_THAT(receive, LostItsPeer());
  }
}

TEST(Cuts, AStarvedRankLosesOnlyTheDeadAndInTime) {
  Script script({.size = 3});
  const Record& from_healthy = script.await(0, 1);
  const Record& from_dead = script.await(0, 2);
  script.starve(0, 800ms, 30s);
  script.starve(1, 700ms, 30s);
  script.run_for(10s);
  script.power_off(2);
  script.run_for(error_deadline + 1s);  // It may be off its core when the time is up.
  EXPECT_THAT(from_dead, LostItsPeer());
  script.run_for(15s);
  EXPECT_THAT(from_healthy, IsPending());
}

/// At first the receiver's confirmation is still unacknowledged.
TEST(Cuts, JustAfterTheLastMessageLoseNobody) {
  for (const Job& job : {Job{}, Job{.size = 3, .config = no_relays}, Job{.size = 3}}) {
    sweep(0ms, 400ms, 100ms, [&](Duration delay) {
      Script script(job);
      script.run_until_done(script.transfer(0, 1).send);
      script.run_for(delay);
      script.cut_both_ways(0, 1, outage);
      script.run_for(outage - 1s);
      const Transfer transfer = script.transfer(1, 0);
      script.run_for(outage);
      EXPECT_THAT(transfer, Arrived());
      EXPECT_THAT(script.losses(), IsEmpty());
    });
  }
}

TEST(Cuts, JustAfterTheLastMessageFailNothingThatIsPostedAsTheyHeal) {
  for (const protocol::Config& config : {no_relays, protocol::Config{}}) {
    for (const std::uint64_t bytes : {std::uint64_t{8}, tile_bytes}) {
      sweep(5s, 8500ms, 100ms, [&](Duration duration) {
        Script script({.size = 3, .config = config});
        script.run_until_done(script.transfer(0, 1, bytes).send);
        script.cut_both_ways(0, 1, duration);
        script.run_for(duration - 200ms);
        const Transfer transfer = script.transfer(0, 1, bytes);
        script.run_for(outage);
        EXPECT_THAT(transfer, Arrived());
      });
    }
  }
}

}  // namespace
}  // namespace landfall::sim
