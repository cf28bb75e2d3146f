// Ranks with more peers than sockets, and what they hold and dial when idle.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

/// Rank 0 waits for all others, and has more to send to them than it has sockets for.
class ShortOfSockets : public testing::TestWithParam<int> {
 protected:
  static constexpr Rank size = 120;

  static Job job_with(std::uint32_t sockets) {
    return {.size = size,
            .config = {.max_sockets = sockets},
            .physics = {.latency = 1ms, .socket_bytes = 4096}};
  }

  /// Returns the receives.
  static std::vector<const Record*> start_rush(Script& script) {
    std::vector<const Record*> receives;
    for (const Rank peer : ranks(1, size)) {
      receives.push_back(&script.await(0, peer));
      for (int i = 0; i < 40; ++i) script.send(0, peer, 8000);
    }
    script.run_for(GetParam() * 1ms);
    return receives;
  }
};

TEST_P(ShortOfSockets, ARankThatIsCutOffLosesAllInTime) {
  Script script(job_with(24));
  const auto receives = start_rush(script);
  script.cut_off({0}, outage);
  script.run_for(error_deadline);
  EXPECT_THAT(receives, Each(Pointee(LostItsPeer())));
}

TEST_P(ShortOfSockets, AShortCutLosesNobody) {
  Script script(job_with(24));
  start_rush(script);
  script.cut_off({0}, 4800ms);
  script.run_for(15s);
  EXPECT_THAT(script.losses(), IsEmpty());
}

TEST_P(ShortOfSockets, StoppedPeersAreLostInTimeAndNoOthers) {
  for (const std::uint32_t sockets : {size / 2, 24U}) {
    Script script(job_with(sockets));
    const auto receives = start_rush(script);
    for (Rank peer = 1; peer < size; peer += 2) script.pause(peer, outage);
    script.run_for(error_deadline);
    for (const Record* receive : receives) {
      const bool is_stopped = receive->peer() % 2 == 1;
      EXPECT_EQ(receive->code() == ErrorCode::peer_lost, is_stopped) << *receive;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(MillisecondsIntoTheRush, ShortOfSockets, testing::Values(5, 50, 200));

TEST(Sockets, ACrowdedRankThatIsDeafIsNotFloodedWithCalls) {
  constexpr Rank size = 30;
  Script script({.size = size,
                 .config = {.eager_bytes = 500, .max_sockets = 24, .watched_each_way = 2},
                 .physics = {.latency = 8us}});
  for (const Rank peer : ranks(1, size)) {
    script.transfer(peer, 0, 4000);
    script.await(peer, 0);
    script.await(0, peer);
  }
  script.run_for(1s);
  const std::uint64_t before = script.dials();
  for (const Rank peer : ranks(1, size / 2)) script.cut(peer, 0, outage);
  script.run_for(outage);
  EXPECT_LE(script.dials() - before, 20 * size * seconds(outage));
}

TEST(Sockets, ARankWithoutDescriptorsLosesTheQuietPeerThatIsCutOffAndNoOther) {
  sweep(0s, 2s, 250ms, [](Duration offset) {
    Script script({.size = 40});
    std::vector<const Record*> receives;
    for (const Rank peer : ranks(1, 40)) receives.push_back(&script.await(0, peer));
    script.run_for(3s);
    script.use_up_descriptors(0);
    script.run_for(10s + offset);
    script.cut_off(ranks(18, 23), outage);
    script.cut_both_ways(0, 25, outage);
    script.run_for(error_deadline);
    for (const Record* receive : receives) {
      const bool is_cut_off = receive->peer() >= 18 && receive->peer() < 23;
      EXPECT_EQ(receive->code() == ErrorCode::peer_lost, is_cut_off) << *receive;
    }
  });
}

TEST(Sockets, WaitingForEverybodyKeepsNoConnections) {
  Script script({.size = 40});
  for (const Rank rank : ranks(0, 40)) script.await(rank, Sources::any());
  script.run_for(1s);
  for (int i = 0; i < 200; ++i) {
    script.run_for(100ms);
    ASSERT_LE(script.station(0).open_sockets, 2 * protocol::Config{}.watched_each_way + 4);
  }
}

/// Swallowed calls hold all the sockets for heartbeats. Only a new one finds that the paths work.
TEST(Sockets, AFewOutlastAHiccupOfProxiesOnTwoPaths) {
  for (const std::uint32_t sockets : {24, 32}) {
    sweep(3s, 4900ms, 100ms, [&](Duration duration) {
      Script script({.size = 3, .config = {.max_sockets = sockets}});
      for (const Rank peer : {1, 2}) {
        script.swallow(0, peer, duration, handshake_bytes / 2);
        script.swallow(peer, 0, duration, handshake_bytes / 2);
        script.transfer(0, peer);
      }
      script.run_for(20s);
      EXPECT_THAT(script.losses(), IsEmpty());
    });
  }
}

}  // namespace
}  // namespace landfall::sim
