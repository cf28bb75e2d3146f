// A dead link costs only time, as long as the peer can call back or a third rank can relay.

#include <functional>

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr Duration longest_delay = 3s;
constexpr Duration for_good = 60s;

/// A record and a tile, each way.
std::vector<Transfer> trade(Script& script, Rank one, Rank other) {
  return {script.transfer(one, other, 4000), script.transfer(one, other, tile_bytes, 1),
          script.transfer(other, one, 4000), script.transfer(other, one, tile_bytes, 1)};
}

void expect_trade_within(Duration limit, Script& script, Rank one, Rank other) {
  const std::vector<Transfer> transfers = trade(script, one, other);
  script.run_for(limit);
  EXPECT_THAT(transfers, Each(Arrived()));
}

/// What all ranks of a job have logged about their links.
struct LinkLog {
  protocol::Config config() {
    return {.log_level = LogLevel::info, .log_sink = [this](LogLevel level, std::string_view line) {
              if (line.find("the link to") == std::string_view::npos) return;
              (level == LogLevel::warning ? warnings : notes).emplace_back(line);
            }};
  }

  std::vector<std::string> warnings;
  std::vector<std::string> notes;
};

/// Ways for the link between rank 0 and a peer to die.
std::map<std::string, std::function<void(Script&, Rank)>> deaths() {
  return {
      {"cut", [](Script& script, Rank peer) { script.cut_both_ways(0, peer, for_good); }},
      {"cut outward", [](Script& script, Rank peer) { script.cut(0, peer, for_good); }},
      {"cut inward", [](Script& script, Rank peer) { script.cut(peer, 0, for_good); }},
      {"resets", [](Script& script, Rank peer) { script.reject(0, peer, for_good); }},
      {"no calls",
       [](Script& script, Rank peer) {
         script.harm_all_calls(0, peer, {Harm::Kind::drop_syn}, for_good);
         script.network().harm(0, peer, {Harm::Kind::reset}, [](const Tcp&) { return true; });
       }},
      {"noise", [](Script& script, Rank peer) { script.add_noise(0, peer, for_good); }},
      {"late noise", [](Script& script, Rank peer) { script.add_noise(0, peer, for_good, 1000); }},
      {"swallowed", [](Script& script, Rank peer) { script.swallow(peer, 0, for_good, 0); }},
      {"small MTU", [](Script& script, Rank peer) { script.swallow(0, peer, for_good, 1500); }}};
}

TEST(Routes, ADeadLinkCostsUnderThreeSecondsAndFailsNothing) {
  for (const auto& [name, kill_link] : deaths()) {
    // A neighbour and a stranger, with connections and without.
    for (const Rank peer : {1, 6}) {
      for (const bool have_met : {false, true}) {
        SCOPED_TRACE(fmt::format("{}, peer {}, they have met: {}", name, peer, have_met));
        Script script({.size = 12, .config = {.watched_each_way = 1}});
        const std::array waits{&script.await(0, peer), &script.await(peer, 0)};
        if (have_met) expect_trade_within(500ms, script, 0, peer);
        kill_link(script, peer);
        expect_trade_within(longest_delay, script, 0, peer);
        script.run_for(outage);
        expect_trade_within(100ms, script, 0, peer);
        EXPECT_THAT(waits, Each(Pointee(IsPending())));
      }
    }
  }
}

TEST(Routes, ALinkThatDiesUnderATileCostsUnderThreeSeconds) {
  sweep(0ms, 50ms, 5ms, [](Duration offset) {
    Script script({.size = 3, .physics = {.bytes_per_second = 10'000'000}});
    const Transfer transfer = script.transfer(0, 1, tile_bytes);
    script.run_for(offset);
    script.cut_both_ways(0, 1, outage);
    script.run_for(longest_delay);
    EXPECT_THAT(transfer, Arrived());
  });
}

/// Rank 0 streams records to rank 1 for that long, over the connection that they have.
void stream_for(Duration duration, Script& script) {
  for (const Time end = script.now() + duration; script.now() < end; script.run_for(20ms))
    script.transfer(0, 1, 16 << 10, 9);
}

/// A full port loses calls at random, so those of a relay may be the lucky ones.
TEST(Routes, ALinkThatCarriesAStreamIsNotCalledDeadForAFewLostCalls) {
  LinkLog log;
  Script script({.size = 3, .config = log.config()});
  stream_for(500ms, script);
  script.harm_all_calls(0, 1, {Harm::Kind::drop_syn}, 2s);
  const Transfer tile = script.transfer(0, 1, tile_bytes);
  stream_for(5s, script);
  EXPECT_THAT(tile, Arrived());
  EXPECT_THAT(log.warnings, testing::IsEmpty());
}

TEST(Routes, ALinkThatCarriesAStreamButNoCallsIsLeftInTime) {
  for (const Duration round_trip : {0ms, 40ms, 100ms, 200ms, 400ms}) {
    SCOPED_TRACE(seconds(round_trip));
    Script script({.size = 3, .physics = {.latency = round_trip / 2 + 20us}, .warm_up = 6s});
    for (const Rank rank : ranks(0, 3)) script.scale_deadlines(rank, 6s + 30 * round_trip);
    stream_for(500ms + 5 * round_trip, script);
    script.harm_all_calls(0, 1, {Harm::Kind::drop_syn}, for_good);
    const Transfer tile = script.transfer(0, 1, tile_bytes);
    stream_for(4500ms + 30 * round_trip, script);
    EXPECT_THAT(tile, Arrived());
  }
}

TEST(Routes, EachEndWarnsOnceAndTrafficReturnsWhenTheLinkHeals) {
  LinkLog log;
  Script script({.size = 3, .config = log.config()});
  const std::uint32_t idle_sockets = script.station(2).open_sockets;
  script.cut_both_ways(0, 1, 30s);
  for (int round = 0; round < 10; ++round) expect_trade_within(longest_delay, script, 0, 1);
  EXPECT_GT(script.station(2).open_sockets, idle_sockets);
  for (int round = 0; round < 40; ++round) expect_trade_within(200ms, script, 0, 1);
  EXPECT_EQ(script.station(2).open_sockets, idle_sockets);
  EXPECT_THAT(log.warnings, ElementsAre(HasSubstr("through rank 2"), HasSubstr("through rank 2")));
  EXPECT_THAT(log.notes, ElementsAre(HasSubstr("works again"), HasSubstr("works again")));
}

TEST(Routes, AreKeptThroughAPauseOrACutOfAllLinks) {
  for (const bool pauses : {true, false}) {
    sweep(450ms, hiccup, 300ms, [&](Duration duration) {
      LinkLog log;
      Script script({.size = 12, .config = log.config()});
      pauses ? script.pause(6, duration) : script.cut_off({6}, duration);
      expect_trade_within(duration + longest_delay, script, 0, 6);
      EXPECT_THAT(log.warnings, IsEmpty());
    });
  }
}

/// The rank has sockets for only one trial at a time.
TEST(Routes, AreKeptForAPeerThatIsOnlySlow) {
  sweep(300ms, 800ms, 50ms, [](Duration gap) {
    LinkLog log;
    protocol::Config config = log.config();
    config.max_sockets = 24;
    Script script({.config = config, .physics = {.latency = 1ms}});
    script.starve(0, gap, 30s);
    script.run_for(2s);
    const std::vector<Transfer> transfers{script.transfer(1, 0), script.transfer(0, 1)};
    script.run_for(2 * gap);
    script.reset_connections(0);
    script.run_for(30s);
    EXPECT_THAT(transfers, Each(Arrived()));
    EXPECT_THAT(log.warnings, IsEmpty());
  });
}

TEST(Routes, APeerThatTakesNoCallsCallsBack) {
  for (const Harm::Kind kind : {Harm::Kind::drop_syn, Harm::Kind::refuse, Harm::Kind::swallow}) {
    LinkLog log;
    Script script({.config = log.config()});
    script.harm_calls(0, 1, {kind}, for_good);
    expect_trade_within(longest_delay, script, 0, 1);
    EXPECT_THAT(log.warnings, ElementsAre(HasSubstr("calls back")));
  }
}

TEST(Routes, ARelayThatFailsOrLeavesIsReplaced) {
  const std::map<std::string, std::function<void(Script&)>> fates{
      {"is killed", [](Script& script) { script.kill(2); }},
      {"loses power", [](Script& script) { script.power_off(2); }},
      {"is paused", [](Script& script) { script.pause(2, outage); }},
      {"loses a leg", [](Script& script) { script.cut(2, 1, outage); }},
      {"closes", [](Script& script) { script.close(2); }}};
  for (const auto& [name, fate] : fates) {
    SCOPED_TRACE("the relay " + name);
    Script script({.size = 4, .physics = {.bytes_per_second = 10'000'000}});
    script.cut_both_ways(0, 1, for_good);
    script.cut_both_ways(0, 3, longest_delay);
    expect_trade_within(longest_delay, script, 0, 1);
    const std::vector<Transfer> under_way = trade(script, 0, 1);
    script.run_for(10ms);
    fate(script);
    script.run_for(longest_delay);
    EXPECT_THAT(under_way, Each(Arrived()));
  }
}

TEST(Routes, TheOnlyRelayAmongManyRanksIsFound) {
  constexpr Rank size = 40;
  for (const Rank relay : {2, 15, 25, 39}) {
    Script script({.size = size});
    script.cut_both_ways(0, 1, outage);
    for (const Rank rank : ranks(2, size)) {
      if (rank != relay) script.cut_both_ways(rank % 2, rank, outage);
    }
    expect_trade_within(error_deadline, script, 0, 1);
  }
}

/// Each rank reaches only the two beside it.
TEST(Routes, AChainOfRelaysJoinsRanksThatNoSingleOneDoes) {
  for (const Rank size : {4, 5, 9}) {
    for (const bool have_met : {false, true}) {
      SCOPED_TRACE(fmt::format("{} ranks, met: {}", size, have_met));
      LinkLog log;
      Script script({.size = size, .config = log.config()});
      const std::uint32_t idle_sockets = script.station(1).open_sockets;
      if (have_met) expect_trade_within(500ms, script, 0, size - 1);
      for (const Rank one : ranks(0, size - 2)) {
        for (const Rank other : ranks(one + 2, size)) script.cut_both_ways(one, other, for_good);
      }
      // Heartbeats must first have come the new way, which takes up to 0.4 s for each hop.
      expect_trade_within(size > 5 ? 5s : longest_delay, script, 0, size - 1);
      expect_trade_within(100ms, script, 0, size - 1);
      EXPECT_THAT(log.warnings, ElementsAre(HasSubstr("and others"), HasSubstr("and others")));
      script.run_for(for_good);
      EXPECT_LE(script.station(1).open_sockets, idle_sockets);
    }
  }
}

TEST(Routes, AChainGivesWayToOneRelayThatTurnsUp) {
  LinkLog log;
  Script script({.size = 4, .config = log.config()});
  script.cut_both_ways(0, 3, for_good);
  script.cut_both_ways(0, 2, for_good);
  script.cut_both_ways(1, 3, 5s);
  for (int round = 0; round < 5; ++round) expect_trade_within(longest_delay, script, 0, 3);
  EXPECT_THAT(log.notes, ElementsAre(EndsWith("through rank 1"), EndsWith("through rank 1")));
}

/// Heartbeats pass along a chain, whose ranks have no room to relay.
TEST(Routes, WithNoneBothEndsFailInTimeAndNobodyElse) {
  for (const std::uint64_t bytes : {std::uint64_t{8}, tile_bytes}) {
    Script script({.size = 4, .config = no_relays});
    const std::array beside{&script.await(2, 1), &script.await(3, 0)};
    script.cut_both_ways(0, 1, for_good);
    script.cut_both_ways(0, 3, for_good);
    script.cut_both_ways(1, 2, for_good);
    const Transfer transfer = script.transfer(0, 1, bytes);
    script.run_for(error_deadline);
    EXPECT_THAT(transfer.send, LostItsPeer());
    EXPECT_THAT(transfer.receive, LostItsPeer());
    EXPECT_THAT(beside, Each(Pointee(IsPending())));
  }
}

/// Every link of rank 1 drops large packets, so its heartbeats and short trials pass.
TEST(Routes, WhenTheLastDetourFailsBothEndsFailInTimeAndNobodyElse) {
  for (const std::uint64_t bytes : {std::uint64_t{4000}, tile_bytes}) {
    Script script({.size = 4});
    const std::array beside{&script.await(2, 1), &script.await(3, 0)};
    script.cut_both_ways(0, 1, for_good);
    expect_trade_within(longest_delay, script, 0, 1);
    for (const Rank relay : {2, 3}) script.swallow(relay, 1, for_good, 3000);
    const Transfer transfer = script.transfer(0, 1, bytes);
    script.run_for(error_deadline);
    EXPECT_THAT(transfer.send, LostItsPeer());
    EXPECT_THAT(transfer.receive, LostItsPeer());
    EXPECT_THAT(beside, Each(Pointee(IsPending())));
  }
}

/// As in a network of tunnels, each of which is made when it is first used. Only the heartbeats'
/// paths are ready, so no single relay is any quicker than the direct route.
TEST(Routes, PathsThatTakeSecondsToSetUpCostUnderThreeAndCauseNoStorm) {
  constexpr Rank size = 128;
  for (const Duration set_up_time : {500ms, 2000ms, 6000ms}) {
    SCOPED_TRACE(seconds(set_up_time));
    Script script({.size = size,
                   .config = {.eager_bytes = 4096},
                   .physics = {.latency = 1ms},
                   .warm_up = 3s});
    script.network().set_up_time = set_up_time;
    const std::uint64_t paths = script.network().paths_set_up;
    std::vector<Transfer> transfers;
    for (Rank rank = 0; rank < size; rank += 4) {
      transfers.push_back(script.transfer(rank, (rank + 77) % size, 4000));
      transfers.push_back(script.transfer((rank + 77) % size, rank, 20'000));
    }
    script.run_for(longest_delay);
    EXPECT_THAT(transfers, Each(Arrived()));
    script.run_for(outage);
    EXPECT_THAT(script.losses(), IsEmpty());
    EXPECT_LT(script.network().paths_set_up - paths, 10 * transfers.size());
    script.network().set_up_time = {};
  }
}

/// All but one of the possible relays have the same fault.
TEST(Routes, ManyLinksThatDropLargePacketsAllFindTheOneRelay) {
  constexpr Rank size = 17;
  for (const Rank relay : {1, 8, 16}) {
    Script script({.size = size});
    std::vector<Transfer> tiles;
    for (const Rank rank : ranks(1, size)) {
      if (rank != relay) script.swallow(rank, 0, for_good, 3000);
      tiles.push_back(script.transfer(rank, 0, tile_bytes));
    }
    script.run_for(5s);
    EXPECT_THAT(tiles, Each(Arrived()));
  }
}

TEST(Routes, ARelayStaysWithinItsSocketsAndGivesThemBack) {
  constexpr Rank size = 9;
  constexpr std::uint32_t most = 24;
  Script script({.size = size, .config = {.max_relayed_sockets = most}});
  const std::uint32_t idle_sockets = script.station(0).open_sockets;
  for (const Rank one : ranks(1, size)) {
    for (const Rank other : ranks(one + 1, size)) {
      script.cut_both_ways(one, other, for_good);
      script.transfer(one, other);
    }
  }
  script.run_for(longest_delay);
  // The rest are trials, which have their own share.
  EXPECT_GT(script.station(0).open_sockets, idle_sockets);
  EXPECT_LE(script.station(0).open_sockets, idle_sockets + most);
  script.run_for(30s);
  EXPECT_EQ(script.station(0).open_sockets, idle_sockets);
}

TEST(Routes, OneRelayCarriesThirtySixBusyPairs) {
  constexpr Rank size = 10;
  Script script({.size = size, .config = {.max_sockets = 2000}});
  for (const Rank one : ranks(1, size)) {
    for (const Rank other : ranks(one + 1, size)) script.cut_both_ways(one, other, for_good);
  }
  for (const Duration limit : {error_deadline, longest_delay}) {
    std::vector<Transfer> transfers;
    for (const Rank from : ranks(1, size)) {
      for (const Rank to : ranks(1, size))
        transfers.push_back(script.transfer(from, to, tile_bytes));
    }
    script.run_for(limit);
    EXPECT_THAT(transfers, Each(Arrived()));
  }
}

/// The link between two hosts of three ranks dies, while all ranks are short of sockets.
TEST(Routes, RanksWithFewSocketsRelayBesideTheirOwnTraffic) {
  constexpr Rank size = 18;
  Script script({.size = size, .config = {.eager_bytes = 500, .max_sockets = 64}});
  std::vector<Transfer> transfers;
  for (int round = 0; round < 30; ++round) {
    for (const Rank from : ranks(0, size)) {
      for (const Rank to : ranks(0, size)) {
        if (round == 2 && from < 3 && to / 3 == 1) script.cut_both_ways(from, to, outage);
        transfers.push_back(script.transfer(from, to, (round + from + to) % 4 == 0 ? 2000 : 8));
      }
    }
    script.run_for(500ms);
  }
  script.run_for(outage);
  EXPECT_THAT(script.losses(), IsEmpty());
  EXPECT_TRUE(std::ranges::all_of(transfers, [](auto& each) { return each.send.succeeded(); }));
}

TEST(Routes, AJobWithADeadLinkClosesInUnderThreeSeconds) {
  for (std::uint64_t run = 0; run < 40; ++run) {
    const bool was_noticed = run % 2 == 1;
    Script script({.size = 3, .seed = 1 + run / 2});
    expect_trade_within(1s, script, 0, 1);
    script.cut_both_ways(0, 1, for_good);
    if (was_noticed) expect_trade_within(longest_delay, script, 0, 1);
    for (const Rank rank : {2, 1, 0}) script.close(rank);
    script.run_for(longest_delay);
    for (const Rank rank : ranks(0, 3))
      EXPECT_TRUE(script.process(rank).life().closed) << rank << " in run " << run;
  }
}

constexpr Physics two_networks{.bytes_per_second = 100'000'000, .has_two_networks = true};

/// Keeps rank 0 pulling tiles from rank 1. Returns the part of them that came over the second card.
double stream_tiles(Script& script, Duration duration) {
  const auto& bytes = script.network().machine(0).bytes_received;
  const auto before = bytes;
  for (const Time end = script.now() + duration; script.now() < end; script.run_for(500ms)) {
    std::vector<Transfer> tiles;
    for (Tag tag = 0; tag < 24; ++tag) tiles.push_back(script.transfer(1, 0, tile_bytes, tag));
    const Time began = script.now();
    for (const Transfer& tile : tiles) script.run_until_done(tile.send);
    EXPECT_THAT(tiles, Each(Arrived()));
    EXPECT_LT(script.now() - began, longest_delay);
  }
  const auto second = static_cast<double>(bytes[1] - before[1]);
  return second / (second + static_cast<double>(bytes[0] - before[0]));
}

TEST(TwoNetworks, BothCarryTilesAndACardThatFailsIsLoggedOnceAndUsedAgain) {
  for (const unsigned network : {0, 1}) {
    SCOPED_TRACE(network);
    LinkLog log;
    Script script({.config = log.config(), .physics = two_networks});
    EXPECT_THAT(stream_tiles(script, 2s), testing::DoubleNear(0.5, 0.3));
    script.fail_card(1, network, 6s);
    stream_tiles(script, 10s);
    EXPECT_THAT(stream_tiles(script, 2s), testing::DoubleNear(0.5, 0.3));
    EXPECT_EQ(std::ranges::count_if(log.warnings,
                                    [](const std::string& line) {
                                      return line.find("link to rank 1") != std::string::npos;
                                    }),
              1);
  }
}

TEST(TwoNetworks, ACardThatFailsCostsUnderThreeSecondsAndFailsNothing) {
  for (const Rank size : {2, 24}) {
    for (const unsigned network : {0, 1}) {
      for (const bool have_met : {false, true}) {
        sweep(0s, 8s, 500ms, [&](Duration quiet) {
          SCOPED_TRACE(fmt::format("{} ranks, network {}, met: {}", size, network, have_met));
          const Rank peer = size / 2;
          Script script({.size = size, .physics = two_networks});
          const std::array waits{&script.await(0, peer), &script.await(peer, Sources::any())};
          if (have_met) expect_trade_within(500ms, script, 0, peer);
          script.fail_card(0, network, for_good);
          script.run_for(quiet);
          expect_trade_within(longest_delay, script, 0, peer);
          script.run_for(outage);
          expect_trade_within(100ms, script, 0, peer);
          EXPECT_THAT(waits, Each(Pointee(IsPending())));
        });
      }
    }
  }
}

TEST(TwoNetworks, HostsThatHaveLostDifferentCardsAreJoinedByOthers) {
  for (const Rank size : {3, 40}) {
    sweep(0s, 4s, 500ms, [&](Duration quiet) {
      SCOPED_TRACE(size);
      const Rank peer = size / 2;
      Script script({.size = size, .physics = two_networks});
      const std::array waits{&script.await(0, peer), &script.await(peer, 0)};
      script.fail_card(0, 0, for_good);
      script.fail_card(peer, 1, for_good);
      script.run_for(quiet);
      expect_trade_within(quiet < 2s ? 5s : longest_delay, script, 0, peer);
      script.run_for(outage);
      expect_trade_within(100ms, script, 0, peer);
      EXPECT_THAT(waits, Each(Pointee(IsPending())));
    });
  }
}

TEST(TwoNetworks, ASecondThatNeverWorkedCostsNothingAndIsNotLogged) {
  LinkLog log;
  Script script({.config = log.config(), .physics = two_networks, .warm_up = 0s});
  script.fail_card(1, 1, 20s);
  for (int round = 0; round < 100; ++round) expect_trade_within(100ms, script, 0, 1);
  EXPECT_THAT(log.warnings, IsEmpty());
}

TEST(TwoNetworks, ARankThatLosesBothCardsOrIsKilledIsLostInTime) {
  Script script({.size = 3, .physics = two_networks});
  const std::array waits{&script.await(0, 1), &script.await(0, 2)};
  script.cut_off({1}, outage);
  script.kill(2);
  script.run_for(error_deadline);
  EXPECT_THAT(waits, Each(Pointee(LostItsPeer())));
}

TEST(Routes, AreFoundForSeveralLinksOfRanksWithFewSockets) {
  for (const std::uint32_t sockets : {32, 40, 48}) {
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
      Script script(
          {.size = 18, .config = {.eager_bytes = 500, .max_sockets = sockets}, .seed = seed});
      for (const Rank one : ranks(0, 3)) {
        for (const Rank other : ranks(3, 6)) {
          script.cut_both_ways(one, other, outage);
          script.transfer(one, other, 2000);
          script.transfer(other, one, 2000);
        }
      }
      script.run_for(outage);
      EXPECT_THAT(script.losses(), IsEmpty()) << sockets << " sockets";
    }
  }
}

TEST(Routes, OfBothEndsShareTheOnlyRelayHoweverFewSocketsItHas) {
  for (std::uint32_t sockets = 24; sockets <= 44; sockets += 2) {
    Script script({.size = 3, .config = {.max_sockets = sockets}});
    script.cut_both_ways(0, 1, outage);
    const std::array transfers{script.transfer(0, 1, tile_bytes),
                               script.transfer(1, 0, tile_bytes)};
    script.run_for(3s);
    EXPECT_THAT(transfers, Each(Arrived())) << sockets << " sockets";
  }
}

}  // namespace
}  // namespace landfall::sim
