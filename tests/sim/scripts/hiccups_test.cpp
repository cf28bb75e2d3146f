// Slow links and faults of under 5 s cost only time.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

TEST(Hiccups, ARecordMayTakeLongerThanTheTimeout) {
  for (const std::uint64_t bytes : {6000, 20'000, 60'000}) {
    Script script({.physics = slow_link});
    const Transfer transfer = script.transfer(0, 1, bytes);
    script.run_until_done(transfer.send);
    EXPECT_THAT(transfer, Arrived());
  }
}

TEST(Hiccups, ASlowRecordSurvivesADamagedBit) {
  sweep(0s, 7s, 1s, [](Duration offset) {
    Script script({.physics = slow_link});
    const Transfer transfer = script.transfer(0, 1, 20'000);
    script.run_for(offset);
    script.flip_a_bit(0, 1);
    script.run_until_done(transfer.send);
    EXPECT_THAT(transfer, Arrived());
  });
}

TEST(Hiccups, ASlowRecordSurvivesBeingBrokenOffAgainAndAgain) {
  sweep(250ms, 2s, 250ms, [](Duration between) {
    Script script({.physics = slow_link});
    const Transfer transfer = script.transfer(0, 1, 15'000);
    // All of the damage is done within one hiccup, though some of it shows only later.
    for (Duration begun{}; begun < hiccup; begun += between) {
      script.flip_a_bit(0, 1);
      script.flip_a_bit(1, 0);
      script.run_for(between);
    }
    script.run_until_done(transfer.send);
    EXPECT_THAT(transfer, Arrived());
  });
}

TEST(Hiccups, ACutOnASlowLinkLeavesTimeToDeliver) {
  for (const std::uint32_t eager_bytes : {0, 128 << 10}) {
    sweep(4500ms, hiccup, 50ms, [&](Duration cut) {
      Script script({.config = {.eager_bytes = eager_bytes}, .physics = slow_link});
      script.cut(1, 0, cut);
      const std::array transfers{script.transfer(0, 1, 3000), script.transfer(1, 0, 3000)};
      script.run_for(20s);
      EXPECT_THAT(transfers, Each(Arrived()));
    });
  }
}

TEST(Hiccups, ACutThatHasHealedDoesNotCountAgainstALaterPause) {
  sweep(1100ms, 2s, 100ms, [](Duration between) {
    Script script({.physics = {.jitter = 5ms, .socket_bytes = 300}});
    script.cut_both_ways(0, 1, 4500ms);
    std::vector<Transfer> transfers;
    for (Tag tag = 0; tag < 8; ++tag) transfers.push_back(script.transfer(0, 1, 20'000, tag));
    script.run_for(4500ms + between);
    script.pause(1, 4750ms);
    script.run_for(15s);
    EXPECT_THAT(transfers, Each(Arrived()));
  });
}

TEST(Hiccups, TwoRanksThatDialEachOtherAcrossACutConnect) {
  for (const Rank paused : {0, 6}) {
    sweep(0us, 120us, 20us, [&](Duration offset) {
      Script script({.size = 12, .config = {.max_sockets = 24, .watched_each_way = 1}});
      const std::array transfers{script.transfer(0, 6), script.transfer(6, 0)};
      script.run_for(offset);
      script.cut(6 - paused, paused, 4670ms);
      script.pause(paused, 4870ms);
      script.run_for(15s);
      EXPECT_THAT(transfers, Each(Arrived()));
    });
  }
}

TEST(Hiccups, SuspendingTheWholeJobIsHarmless) {
  for (const Rank size : {2, 3, 40}) {
    for (const Duration suspension : {3s, 5s, 9s, 600s}) {
      sweep(0ms, 100ms, 50ms, [&](Duration skew) {
        Script script({.size = size});
        std::vector<const Record*> early;
        std::vector<Transfer> transfers;
        for (const Rank rank : ranks(0, size)) {
          script.await(rank, Sources::any());
          early.push_back(&script.send(rank, (rank + 1) % size, 8, 1));
        }
        script.run_for(1s);
        for (const Rank rank : ranks(0, size)) {
          transfers.push_back(script.transfer(rank, (rank + size / 2) % size, tile_bytes));
          script.pause(rank, suspension);
          script.run_for(skew / size);
        }
        script.run_for(suspension);
        for (const Rank rank : ranks(0, size)) script.receive(rank, Sources::any(), 8, 1);
        script.run_for(10s);
        EXPECT_THAT(transfers, Each(Arrived()));
        EXPECT_THAT(early, Each(Pointee(Succeeded())));
        EXPECT_THAT(script.losses(), IsEmpty());
      });
    }
  }
}

/// After the cut, the acknowledgements wait behind a record that takes 7 s to cross.
TEST(Hiccups, OnAVerySlowLinkLoseNobody) {
  sweep(4500ms, hiccup, 50ms, [](Duration cut) {
    Script script({.physics = slow_link, .warm_up = 55ms});
    script.cut_both_ways(0, 1, cut);
    script.transfer(1, 0, 300, 1);
    script.transfer(0, 1, 4500, 1);
    script.run_for(cut + 200ms);
    script.transfer(1, 0, 18'000, 2);
    script.run_for(300ms);
    script.flip_a_bit(1, 0);
    script.run_for(30s);
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

/// The acknowledgement of rank 0's record has long been behind the records of rank 1.
TEST(Hiccups, AreNotTimedFromAWaitBehindThePeersOwnRecords) {
  for (const bool resets : {true, false}) {
    sweep(4s, 8s, 1s, [=](Duration wait) {
      Script script({.physics = {.bytes_per_second = 100'000}});
      std::vector<Transfer> transfers;
      transfers.reserve(251);
      for (int record = 0; record < 250; ++record) transfers.push_back(script.transfer(1, 0, 4000));
      script.run_for(100ms);
      transfers.push_back(script.transfer(0, 1));
      script.run_for(wait);
      resets ? script.reject(0, 1, 2s) : script.cut_both_ways(0, 1, 4600ms);
      script.run_for(30s);
      EXPECT_THAT(transfers, Each(Arrived()));
    });
  }
}

TEST(Hiccups, OfSomeLinksStraightAfterOneOfAllLoseNobody) {
  sweep(0s, 1500ms, 500ms, [](Duration offset) {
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

TEST(Hiccups, ThatAreHalfASecondApartLoseNobody) {
  for (const std::uint64_t bytes : {std::uint64_t{8}, tile_bytes}) {
    sweep(4s, hiccup, 190ms, [&](Duration first) {
      Script script({.size = 24});
      for (const Rank rank : ranks(0, 24)) script.await(rank, Sources::any());
      script.transfer(0, 7, tile_bytes);
      script.run_for(2s);
      script.cut_off({0}, first);
      script.transfer(0, 7, bytes);
      script.transfer(7, 0, bytes);
      script.run_for(first + 500ms);
      script.cut_off({0}, hiccup);
      script.run_for(8s);
      EXPECT_THAT(script.losses(), IsEmpty());
    });
  }
}

}  // namespace
}  // namespace landfall::sim
