// Relays, proxies, firewalls and queues in the path, which answer in a peer's place or not at all.

#include <set>

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using testing::HasSubstr;

/// Ranks 0 and 6 have no connection until they need one, and no rank relays.
const Job ring{.size = 12, .config = {.max_relayed_sockets = 0, .watched_each_way = 1}};

TEST(Relays, ThatStopForwardingOneDirectionOfAnyConnectionCostOnlyTime) {
  for (const Rank peer : {1, 6}) {
    for (const std::uint64_t bytes : {std::uint64_t{900}, tile_bytes}) {
      // The bits choose among the pair's connections, and the last says which direction.
      for (unsigned chosen = 2; chosen < 16; ++chosen) {
        SCOPED_TRACE(fmt::format("peer {}, {} B, choice {}", peer, bytes, chosen));
        Script script(ring);
        script.run_until_done(script.transfer(0, peer, bytes).send);
        unsigned bit = 0;
        const Rank from = chosen % 2 == 0 ? 0 : peer;
        script.network().swallow(from, peer - from,
                                 [&](const Tcp&) { return (chosen >> ++bit & 1) != 0; });
        const Transfer transfer = script.transfer(0, peer, bytes);
        const Record& receive = script.await(0, peer);
        script.run_for(4s);
        EXPECT_THAT(transfer, Arrived());
        script.run_for(outage);
        EXPECT_THAT(receive, IsPending());
      }
    }
  }
}

/// The write is one of heartbeats, records, confirmations, grants or chunks, each in its turn.
TEST(Relays, ThatLoseOrRepeatOneWriteCostOnlyTime) {
  for (const unsigned copies : {0, 2}) {
    for (const Rank from : {0, 1}) {
      for (int write = 1; write < 30 && !HasFailure(); ++write) {
        SCOPED_TRACE(fmt::format("{} copies of write {} from {}", copies, write, from));
        Script script({});
        Path& path = script.network().path(from, 1 - from);
        path.writes_to_mishap = write;
        path.copies = copies;
        std::vector<Transfer> transfers;
        for (std::uint64_t number = 0; number < 12; ++number) {
          transfers.push_back(script.transfer(0, 1, number % 6 == 5 ? tile_bytes : 100 + number));
          script.run_for(50ms);
        }
        script.run_for(outage);
        EXPECT_EQ(path.writes_to_mishap, 0);
        EXPECT_THAT(transfers, Each(Arrived()));
      }
    }
  }
}

TEST(Relays, ThatSwallowTheOnlyHeartbeatsLoseNobody) {
  for (const Rank from : {0, 1}) {
    Script script({});
    const std::array receives{&script.await(0, 1), &script.await(1, 0)};
    for (int times = 0; times < 5; ++times) {
      script.network().swallow(from, 1 - from, [](const Tcp&) { return true; });
      script.run_for(3s);
    }
    script.run_for(outage);
    EXPECT_THAT(receives, Each(Pointee(IsPending())));
  }
}

/// The knock, the challenge, the greeting, the answer, the first frame, and a large packet.
constexpr std::array<std::size_t, 6> relayed_before_swallowing{
    0, 1, 40, handshake_bytes, first_frame_bytes, 1500};

void for_each_relay(
    absl::FunctionRef<void(Script&, Rank peer, Rank from, std::size_t relayed, std::uint64_t bytes)>
        scenario) {
  for (const Rank peer : {1, 6}) {
    for (const Rank from : {Rank{0}, peer}) {
      for (const std::size_t relayed : relayed_before_swallowing) {
        for (const std::uint64_t bytes : {std::uint64_t{4000}, tile_bytes}) {
          SCOPED_TRACE(fmt::format("{} to {} relays {} B, of a message of {}", from, peer - from,
                                   relayed, bytes));
          Script script(ring);
          scenario(script, peer, from, relayed, bytes);
        }
      }
    }
  }
}

TEST(Relays, ThatSwallowForAHiccupLoseNobody) {
  for_each_relay(
      [](Script& script, Rank peer, Rank from, std::size_t relayed, std::uint64_t bytes) {
        script.swallow(from, peer - from, hiccup, relayed);
        const Transfer transfer = script.transfer(0, peer, bytes);
        script.run_for(outage);
        EXPECT_THAT(transfer, Arrived());
      });
}

TEST(Relays, ThatSwallowForGoodLeaveNeitherEndWaiting) {
  for_each_relay(
      [](Script& script, Rank peer, Rank from, std::size_t relayed, std::uint64_t bytes) {
        script.swallow(from, peer - from, outage, relayed);
        const Transfer transfer = script.transfer(0, peer, bytes);
        script.run_for(error_deadline);
        EXPECT_THAT(transfer.send, testing::Not(IsPending()));
        EXPECT_THAT(transfer.receive, testing::Not(IsPending()));
        if (relayed == 1500 && from == 0) {
          EXPECT_THAT(transfer.send.result.error.message, HasSubstr("MTU"));
          EXPECT_THAT(transfer.receive.result.error.message, HasSubstr("MTU"));
        }
      });
}

TEST(Relays, ThatSwallowTilesOrGrantsFailTheSenderAlthoughTheReceiverPauses) {
  for (const Rank from : {0, 1}) {
    sweep(2s, 7500ms, 250ms, [&](Duration delay) {
      Script script({.size = 3});
      script.cut_tiles(from, 1 - from, 20s);
      const Transfer transfer = script.transfer(0, 1, tile_bytes);
      script.run_for(delay);
      script.pause(1, hiccup);
      // If the pause falls within the attempt that would decide, the sender has to notice it first.
      const bool hides_last_attempt = 5s < delay && delay <= 5500ms;
      script.run_for((hides_last_attempt ? 8100ms : 7800ms) - delay);
      EXPECT_THAT(transfer.send, LostItsPeer());
    });
  }
}

/// Its retries take several of its long turns, and the sender counts each as a fault.
TEST(Relays, ThatSwallowOneStreamOfASlowReceiverLoseNobody) {
  sweep(200ms, 800ms, 100ms, [](Duration gap) {
    Script script({.config = {.eager_bytes = 0}});
    std::set<const Tcp*> for_the_rest;
    script.run_until_done(script.transfer(0, 1, 0).send);
    script.network().swallow(0, 1,
                             [&](const Tcp& tcp) { return !for_the_rest.insert(&tcp).second; });
    script.run_until_done(script.transfer(0, 1, tile_bytes).send);
    script.starve(1, gap, 40s);
    script.network().swallow(0, 1, [&](const Tcp& tcp) { return !for_the_rest.contains(&tcp); });
    const Transfer transfer = script.transfer(0, 1, tile_bytes);
    script.run_for(45s);
    EXPECT_THAT(transfer, Arrived());
  });
}

/// The peer is slower to replace a connection, so its records come in for long on each.
TEST(Relays, ThatSwallowLargePacketsFailASendAlthoughRecordsComeIn) {
  Script script({.peer_timeouts = {{1, 12s}}, .physics = {.bytes_per_second = 100'000}});
  for (int record = 0; record < 800; ++record) script.transfer(1, 0, 4000);
  script.run_for(100ms);
  script.swallow(0, 1, 30s, 1500);
  const Record& send = script.send(0, 1, 4000, 1);
  script.run_for(error_deadline);
  EXPECT_THAT(send, LostItsPeer());
}

/// One acknowledgement is all that crosses between the two.
TEST(Relays, ThatSwallowForAHiccupAreNoPartOfLaterNoise) {
  sweep(4s, 4900ms, 100ms, [](Duration duration) {
    Script script({});
    script.run_until_done(script.transfer(0, 1).send);
    script.swallow(0, 1, duration, handshake_bytes);
    script.run_until_done(script.transfer(0, 1).send);
    script.add_noise(0, 1, 3s);
    const Transfer transfer = script.transfer(0, 1);
    script.run_for(outage);
    EXPECT_THAT(transfer, Arrived());
  });
}

/// On waking, the peer acknowledges what had reached it before. That must not hide the relay.
TEST(Relays, ThatSwallowDuringALongPauseFailASendSoonAfterIt) {
  sweep(6700ms, 7100ms, 200ms, [](Duration pause) {
    Script script({});
    script.run_until_done(script.transfer(0, 1).send);
    script.pause(1, pause);
    script.send(0, 1, 8, 1);
    script.run_for(1ms);
    script.swallow(0, 1, outage, handshake_bytes);
    const Record& send = script.send(0, 1, 8, 2);
    script.run_for(error_deadline);
    EXPECT_THAT(send, LostItsPeer());
  });
}

TEST(Firewalls, ThatAnswerWithResetsForAHiccupLoseNobody) {
  for (const Rank size : {2, 3}) {
    sweep(450ms, hiccup, 500ms, [&](Duration duration) {
      Script script({.size = size});
      const Record& receive = script.await(0, 1);
      for (const Rank other : ranks(1, size)) script.reject(0, other, duration);
      const Transfer transfer = script.transfer(0, 1, tile_bytes);
      script.run_for(outage);
      EXPECT_THAT(transfer, Arrived());
      EXPECT_THAT(receive, IsPending());
      EXPECT_THAT(script.losses(), IsEmpty());
    });
  }
}

/// The receiver owes a confirmation and has nothing pending, so it is the sender that must decide.
TEST(Relays, ThatSwallowOnlyAConfirmationFailItsSend) {
  Script script({.size = 3, .config = no_relays});
  const Record& send = script.send(0, 1);
  script.run_for(1s);
  script.swallow(1, 0, outage, handshake_bytes);
  script.receive(1, 0);
  script.run_for(error_deadline);
  EXPECT_THAT(send, LostItsPeer());
}

/// There is no third rank to relay a notice, and each handshake proves that the peer runs.
TEST(Relays, ThatPassOnlyHandshakesBetweenTwoRanksLeaveNeitherWaiting) {
  for (const Rank from : {0, 1}) {
    Script script({});
    const Record& send = script.send(0, 1);
    const Record& unsent = script.await(0, 1);
    script.run_for(1s);
    script.swallow(from, 1 - from, outage, handshake_bytes);
    const Record& doomed = from == 0 ? script.transfer(0, 1, 8, 1).receive : send;
    if (from == 1) script.receive(1, 0);
    script.run_for(10s);
    EXPECT_THAT(doomed, LostItsPeer()) << "from " << from;
    EXPECT_THAT(unsent, LostItsPeer()) << "from " << from;
  }
}

TEST(Firewalls, ThatAnswerWithResetsAsAReceiverClosesLoseNoConfirmation) {
  for (const Rank size : {2, 3}) {
    Script script({.size = size});
    const Record& send = script.send(0, 1);
    script.run_for(1s);
    script.reject(0, 1, 2s);
    script.run_until_done(script.receive(1, 0));
    script.close(1);
    script.run_for(error_deadline);
    EXPECT_THAT(send, Succeeded()) << size << " ranks";
  }
}

/// Rank 0's heartbeats and TCP's own packets still pass, so its peer has every proof.
TEST(Relays, ThatSwallowAllThatOneRankIsSentLeaveItsPeerNotWaiting) {
  constexpr Rank size = 12;
  Script script({.size = size});
  const std::array receives{&script.await(0, 6), &script.await(6, 0)};
  script.run_for(3s);
  for (const Rank rank : ranks(1, size)) script.swallow(rank, 0, outage, 0);
  script.run_for(10s);
  EXPECT_THAT(receives, Each(Pointee(LostItsPeer())));
}

TEST(Proxies, HideNoCutLink) {
  for (const Rank size : {3, 40, 140}) {
    for (const bool only_one_host : {false, true}) {
      sweep(0s, 4s, 800ms, [&](Duration quiet) {
        SCOPED_TRACE(fmt::format("{} ranks, one proxy: {}", size, only_one_host));
        const Rank peer = size / 2;
        Script script(
            {.size = size, .config = no_relays, .proxied = ranks(0, only_one_host ? 1 : size)});
        const std::array across{&script.await(0, Sources::any()), &script.await(peer, 0)};
        const Record& beside = script.await(size - 1, Sources::any());
        script.run_for(quiet);
        script.cut_both_ways(0, peer, outage);
        const Record& send = script.send(0, peer);
        script.run_for(error_deadline);
        EXPECT_THAT(across, Each(Pointee(LostItsPeer())));
        EXPECT_THAT(send, LostItsPeer());
        EXPECT_THAT(beside, IsPending());
      });
    }
  }
}

TEST(Proxies, HideNoCutThatIsThereFromTheStart) {
  Script script({.size = 8, .config = {.max_sockets = 24}, .proxied = {0}, .warm_up = 10ms});
  script.cut_off({0}, outage, Ways::outward);
  std::vector<const Record*> receives;
  for (const Rank peer : ranks(1, 8)) receives.push_back(&script.await(0, peer));
  script.run_for(error_deadline);
  EXPECT_THAT(receives, Each(Pointee(LostItsPeer())));
}

TEST(Relays, ThatSwallowedEveryCallDoNotKeepTwoRanksApartAfterwards) {
  Script script({.proxied = {0, 1}});
  script.await(0, 1);
  script.swallow(0, 1, outage, 0);
  script.swallow(1, 0, outage, 0);
  script.run_for(outage + 2s);
  const std::array readmits{&script.readmit(0, 1), &script.readmit(1, 0)};
  script.run_for(1s);
  const Transfer transfer = script.transfer(0, 1);
  const Record& receive = script.await(0, 1);
  script.run_for(outage);
  EXPECT_THAT(readmits, Each(Pointee(Succeeded())));
  EXPECT_THAT(transfer, Arrived());
  EXPECT_THAT(receive, IsPending());
}

TEST(DeepQueues, AreNotInferredFromHeartbeatsThatACutHeldUp) {
  sweep(1s, hiccup, 250ms, [](Duration cut) {
    Script script({});
    const Record& receive = script.await(1, 0);
    script.cut_both_ways(0, 1, cut);
    script.run_for(450ms);
    script.pause(0, outage);
    script.run_for(error_deadline);
    EXPECT_THAT(receive, LostItsPeer());
  });
}

TEST(Proxies, DoNotMakeBusyPeersLookCutOff) {
  constexpr Rank size = 130;
  Script script({.size = size, .config = {.max_sockets = 24}, .proxied = {0}});
  script.await(0, Sources::any());
  for (const Rank peer : ranks(size / 2, size)) script.starve(peer, 700ms, 20s);
  script.run_for(25s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

TEST(Proxies, ThatConnectNobodyNewFailASendAlthoughHeartbeatsFlow) {
  Script script({.proxied = {0, 1}});
  script.await(0, 1);
  script.await(1, 0);
  script.run_for(3s);
  for (const Rank from : {0, 1}) script.harm_calls(from, 1 - from, {Harm::Kind::swallow}, outage);
  const Transfer transfer = script.transfer(0, 1);
  script.run_for(error_deadline);
  EXPECT_THAT(transfer.send, LostItsPeer());
  EXPECT_THAT(transfer.receive, LostItsPeer());
}

TEST(Proxies, DoNotMakeAHiccupFatal) {
  sweep(0s, 2s, 250ms, [](Duration offset) {
    Script script({.size = 20, .proxied = ranks(0, 20)});
    for (const Rank rank : ranks(0, 20)) script.await(rank, Sources::any());
    script.run_for(3s + offset);
    script.cut_both_ways(0, 10, hiccup);
    script.pause(5, hiccup);
    const std::array transfers{script.transfer(0, 10), script.transfer(15, 5, tile_bytes)};
    script.run_for(outage);
    EXPECT_THAT(transfers, Each(Arrived()));
    EXPECT_THAT(script.losses(), IsEmpty());
  });
}

/// Each rank waits for all others, and names rank 7.
class SynLimit : public testing::Test {
 protected:
  static constexpr Rank size = 64;

  SynLimit() {
    for (const Rank rank : ranks(0, size)) {
      script.await(rank, Sources::any());
      script.await(rank, 7);
    }
    script.run_for(10s);
  }

  /// The most in any 2 s.
  double peak_rate_during(Duration duration) {
    std::uint64_t most = 0;
    for (const Time end = script.now() + duration; script.now() < end;) {
      const std::uint64_t before = limited.syns;
      script.run_for(2s);
      most = std::max(most, limited.syns - before);
    }
    return static_cast<double>(most) / 2;
  }

  Script script{{.size = size}};
  Machine& limited = script.network().machine(7);
};

TEST_F(SynLimit, OnOneHostLosesNobodyAndRaisesNoRate) {
  for (const unsigned limit : {25, 10, 1}) {
    limited.syns_per_second = limit;
    EXPECT_LE(peak_rate_during(60s), 31.5) << "at a limit of " << limit;
  }
  EXPECT_THAT(script.losses(), IsEmpty());
  limited.syns_per_second = 0;
}

TEST_F(SynLimit, OnAHostThatAllSendToLosesNobody) {
  limited.syns_per_second = 1;
  std::vector<Transfer> transfers;
  for (const Rank rank : ranks(0, size)) transfers.push_back(script.transfer(rank, 7));
  script.run_for(outage);
  EXPECT_THAT(transfers, Each(Arrived()));
  limited.syns_per_second = 0;
}

TEST_F(SynLimit, OnEveryHostLosesNobody) {
  for (const Rank rank : ranks(0, size)) script.network().machine(rank).syns_per_second = 25;
  const std::uint64_t before = limited.syns;
  script.run_for(60s);
  EXPECT_LE(limited.syns - before, 31.5 * 60);
  EXPECT_THAT(script.losses(), IsEmpty());
  for (const Rank rank : ranks(0, size)) script.network().machine(rank).syns_per_second = 0;
}

TEST_F(SynLimit, IsNotTrippedForGoodByAShortCut) {
  limited.syns_per_second = 40;
  for (const Duration cut : {Duration(1s), Duration(3s), hiccup}) {
    script.cut_off({7}, cut);
    script.run_for(cut + 4s);
    EXPECT_LE(peak_rate_during(20s), 31.5);
  }
  EXPECT_THAT(script.losses(), IsEmpty());
}

TEST(DeepQueues, OnlySlowFirstContactAndRepair) {
  for (const Duration queue : {Duration(500ms), Duration(1s), Duration(1950ms)}) {
    for (const std::uint64_t bytes : {std::uint64_t{900}, std::uint64_t{200'000}, tile_bytes}) {
      SCOPED_TRACE(fmt::format("a queue of {} s, {} B", seconds(queue), bytes));
      Script script({.size = 30});
      script.network().machine(0).delay = queue;
      script.await(0, Sources::any());
      script.run_for(3s);
      for (const bool resets : {false, true}) {
        std::vector<Transfer> transfers;
        for (const Rank peer : ranks(9, 21)) {
          transfers.push_back(script.transfer(peer, 0, bytes));
          transfers.push_back(script.transfer(0, peer, bytes, 1));
        }
        script.run_for(1s);
        if (resets) script.reset_connections(0);
        script.run_for(bytes < tile_bytes ? 60s : 100s);
        EXPECT_THAT(transfers, Each(Arrived()));
      }
      EXPECT_THAT(script.losses(), IsEmpty());
      script.network().machine(0).delay = {};
    }
  }
}

TEST(DeepQueues, OfOverFourSecondsCostOnlyTimeUnderALongTimeout) {
  Script script({.config = {.peer_timeout = 30s}});
  script.run_until_done(script.transfer(0, 1).send);
  script.network().machine(0).delay = 4400ms;
  script.run_for(10s);
  // It spares everything, and only tells the checkers that the path has a fault.
  script.add_noise(1, 0, 50s, std::numeric_limits<std::size_t>::max());
  const Transfer transfer = script.transfer(0, 1);
  script.run_for(50s);
  EXPECT_THAT(transfer, Arrived());
  script.network().machine(0).delay = {};
}

TEST(DeepQueues, LoseNobodyWhileDialsWaitForSockets) {
  for (const Duration queue : {1000ms, 1900ms}) {
    SCOPED_TRACE(fmt::format("a queue of {} s", seconds(queue)));
    constexpr Rank size = 100;
    Script script({.size = size, .config = {.max_sockets = 24}});
    script.network().machine(0).delay = queue;
    for (const Rank peer : ranks(1, size)) script.transfer(0, peer);
    script.run_for(60s);
    EXPECT_THAT(script.losses(), IsEmpty());
    script.network().machine(0).delay = {};
  }
}

TEST(DeepQueues, LoseNobodyInALargeJob) {
  Script script({.size = 200});
  script.await(0, Sources::any());
  script.run_for(3s);
  script.network().machine(0).delay = 1s;
  script.run_for(30s);
  EXPECT_THAT(script.losses(), IsEmpty());
  script.network().machine(0).delay = {};
}

TEST(Firewalls, ThatLimitCallsToARankWithFewSocketsLoseNobodyWhoWaitsForIt) {
  for (const bool waits_too : {false, true}) {
    constexpr Rank size = 130;
    Script script({.size = size, .config = {.max_sockets = 24, .max_relayed_sockets = 0}});
    for (const Rank rank : ranks(1, size)) script.await(rank, 0);
    if (waits_too) script.await(0, Sources::any());
    script.run_for(3s);
    script.network().machine(0).syns_per_second = 1;
    script.run_for(20s);
    EXPECT_THAT(script.losses(), IsEmpty());
    const Record& cut_off = script.await(size / 2, 0);
    script.cut(size / 2, 0, outage);
    script.send(size / 2, 0);
    script.run_for(error_deadline);
    EXPECT_THAT(cut_off, LostItsPeer());
    script.network().machine(0).syns_per_second = 0;
  }
}

}  // namespace
}  // namespace landfall::sim
