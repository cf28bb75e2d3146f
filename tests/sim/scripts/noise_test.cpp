// A path that damages all that it carries fails its pair in time, however well it reconnects.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

/// Too long for any of it to be spared.
constexpr std::uint64_t record_bytes = 900;

void for_each_noise(absl::FunctionRef<void(std::size_t)> scenario) {
  for (const std::size_t spared : spared_by_noise) {
    SCOPED_TRACE(fmt::format("the noise spares {} B", spared));
    scenario(spared);
  }
}

TEST(Noise, ASendFailsInTimeAlthoughHandshakesSucceed) {
  for_each_noise([](std::size_t spared) {
    for (const Rank from : {0, 1}) {
      Script script({.physics = {.latency = 2ms}});
      script.add_noise(from, 1 - from, outage, spared);
      const Transfer transfer = script.transfer(from, 1 - from, record_bytes);
      script.run_for(error_deadline);
      EXPECT_THAT(transfer.send, LostItsPeer());
    }
  });
}

TEST(Noise, ASendPostedBetweenConnectionsFailsInTime) {
  for_each_noise([](std::size_t spared) {
    sweep(0ms, 3s, 300ms, [&](Duration delay) {
      Script script({.physics = slow_link});
      script.add_noise(0, 1, outage, spared);
      script.add_noise(1, 0, outage, spared);
      script.run_for(delay);
      const Record& send = script.send(0, 1, record_bytes);
      script.run_for(error_deadline);
      EXPECT_THAT(send, LostItsPeer());
    });
  });
}

TEST(Noise, ATileThatMovesTheOtherWayExcusesNothing) {
  for_each_noise([](std::size_t spared) {
    Script script({.config = {.eager_bytes = 1000}, .physics = {.bytes_per_second = 10'000}});
    script.transfer(0, 1, tile_bytes);
    script.run_for(1s);
    script.add_noise(1, 0, outage, spared);
    const Record& send = script.send(1, 0, record_bytes);
    script.run_for(error_deadline);
    EXPECT_THAT(send, LostItsPeer());
  });
}

/// After each repair, confirmations go ahead of the damaged record, and arrive.
TEST(Noise, ConfirmationsThatPassARecordExcuseNothing) {
  for (const std::uint64_t budget : {0, 1 << 20}) {
    for (const Duration gap : {50ms, 700ms, 2000ms}) {
      SCOPED_TRACE(fmt::format("budget {}, every {} ms", budget, gap / 1ms));
      Script script(
          {.size = 3, .config = {.early_budget_bytes = budget, .max_relayed_sockets = 0}});
      script.send(0, 1, 8, 2);  // Without a budget, it has the sender refused.
      script.run_for(100ms);
      script.add_noise(0, 1, outage, 2000);
      const Record& send = script.transfer(0, 1, 8000).send;
      for (const Time end = script.now() + error_deadline; script.now() < end;) {
        script.transfer(1, 0, 8, 1);
        script.run_for(std::min(gap, end - script.now()));
      }
      EXPECT_THAT(send, LostItsPeer());
    }
  }
}

/// Each connection loses another record first.
TEST(Noise, ConfirmationsThatPassAStreamOfRecordsExcuseNothing) {
  sweep(100ms, 200ms, 100ms, [](Duration gap) {
    Script script({.size = 3, .config = no_relays});
    script.add_noise(0, 1, outage, 2000);
    const Record& send = script.transfer(0, 1, 3000).send;
    for (Tag tag = 1; tag <= static_cast<Tag>(error_deadline / gap); ++tag) {
      script.transfer(0, 1, 3000 + tag % 7, tag);
      script.transfer(1, 0);
      script.run_for(gap);
    }
    EXPECT_THAT(send, LostItsPeer());
  });
}

/// Every connection loses records, and delivers others.
TEST(Noise, ThatLetsSomeRecordsThroughOnEachConnectionLosesNobody) {
  for (const std::uint64_t budget : {0, 1 << 20}) {
    Script script({.config = {.early_budget_bytes = budget}, .physics = {.latency = 2ms}});
    script.add_noise(0, 1, 20s, 30'000);
    for (Tag tag = 0; tag < 1000; ++tag) {
      script.transfer(0, 1, tag * 7919 % 9000, tag % 50);
      script.transfer(1, 0);
      script.run_for(20ms);
    }
    EXPECT_THAT(script.losses(), IsEmpty());
  }
}

/// A lost record goes to the back of the line, so each that arrives is smaller than it.
TEST(Noise, OfSteadyResetsLosesNobodyWhoseRecordsShrink) {
  sweep(300ms, 500ms, 100ms, [](Duration period) {
    Script script({.physics = {.bytes_per_second = 200'000, .socket_bytes = 4096}});
    for (Tag tag = 0; tag < 1000; ++tag) script.transfer(0, 1, 5000 - 2 * tag, tag);
    for (const Time end = script.now() + outage; script.now() < end;) {
      script.run_for(period);
      script.reset_connections(0);
    }
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

TEST(Noise, APeerThatWakesToACrowdOfCallsGainsNoTime) {
  for_each_noise([](std::size_t spared) {
    sweep(4s, 4900ms, 300ms, [&](Duration pause) {
      Script script(
          {.size = 30,
           .config = {.max_sockets = 24, .max_relayed_sockets = 0, .watched_each_way = 1}});
      script.add_noise(7, 8, outage, spared);
      script.add_noise(8, 7, outage, spared);
      const Record& send = script.send(7, 8, record_bytes);
      script.run_for(20ms);
      script.pause(8, pause);
      for (const Rank caller : ranks(9, 30)) script.send(caller, 8);
      script.run_for(error_deadline - 20ms);
      EXPECT_THAT(send, LostItsPeer());
    });
  });
}

TEST(Noise, ThatBeginsAsThePeerPausesIsReportedInTime) {
  for_each_noise([](std::size_t spared) {
    sweep(1s, 4900ms, 300ms, [&](Duration pause) {
      Script script({.physics = {.latency = 2ms, .jitter = 5ms, .wake_up = 2ms}});
      script.add_noise(1, 0, outage, spared);
      script.pause(0, pause);
      const Record& send = script.send(1, 0, record_bytes);
      script.run_for(error_deadline);
      EXPECT_THAT(send, LostItsPeer());
    });
  });
}

TEST(Noise, ThatHidesBehindAShortCutIsReportedInTime) {
  for_each_noise([](std::size_t spared) {
    sweep(1s, 4900ms, 300ms, [&](Duration cut) {
      Script script({.physics = {.jitter = 5ms, .wake_up = 2ms}});
      // These are undamaged, and get through when the cut heals.
      script.cut_both_ways(0, 1, cut);
      script.transfer(0, 1, 8, 1);
      script.transfer(1, 0, 8, 1);
      script.run_for(10ms);
      script.add_noise(0, 1, outage, spared);
      const Record& send = script.send(0, 1, record_bytes);
      script.run_for(error_deadline);
      EXPECT_THAT(send, LostItsPeer());
    });
  });
}

TEST(Noise, UrgentRecordsExcuseNothingWhileAnotherIsAlwaysDamaged) {
  Script script({.size = 3});
  script.add_noise(0, 1, 30s, 1000);
  const Record& send = script.transfer(0, 1, 8000).send;
  for (int record = 0; record < 5; ++record) {
    script.receive(1, 0, 8, 1);
    script.process(0).post({.kind = Record::Kind::send, .peers = 1, .tags = {1, 1}, .bytes = 8},
                           /*priority=*/1);
    script.run_for(2s);
  }
  EXPECT_TRUE(send.done) << "it is pending after 10 s";
}

void expect_no_storm_of_dials(std::uint32_t max_relayed_sockets) {
  for_each_noise([=](std::size_t spared) {
    for (const Rank peer : {1, 6}) {
      Script script({.size = 12,
                     .config = {.max_relayed_sockets = max_relayed_sockets, .watched_each_way = 2},
                     .physics = {.latency = 7us}});
      const auto dials = [&] { return script.station(0).dials + script.station(peer).dials; };
      const std::uint64_t before = dials();
      script.add_noise(peer, 0, outage, spared);
      script.transfer(0, peer, record_bytes);
      script.transfer(peer, 0, record_bytes);
      script.run_for(outage);
      EXPECT_LE(dials() - before, 100 * seconds(outage));
    }
  });
}

TEST(Noise, StartsNoStormOfDials) {
  expect_no_storm_of_dials(0);
  expect_no_storm_of_dials(protocol::Config{}.max_relayed_sockets);
}

TEST(Noise, FailsTheEndThatOnlyWaitsAsWell) {
  for_each_noise([](std::size_t spared) {
    // Neighbours, and strangers. With nothing spared, only other ranks can carry the news.
    for (const Rank peer : {1, 20}) {
      for (const bool both_ways : {false, true}) {
        Script script({.size = 40, .config = no_relays});
        const std::array beside{&script.await(30, 0), &script.await(30, peer)};
        script.add_noise(0, peer, outage, spared);
        if (both_ways) script.add_noise(peer, 0, outage, spared);
        const Transfer transfer = script.transfer(0, peer, record_bytes);
        script.run_for(error_deadline);
        EXPECT_THAT(transfer.send, LostItsPeer());
        EXPECT_THAT(transfer.receive, LostItsPeer());
        EXPECT_THAT(beside, Each(Pointee(IsPending())));
      }
    }
  });
}

}  // namespace
}  // namespace landfall::sim
