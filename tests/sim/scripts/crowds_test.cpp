// Large jobs, in which many ranks fail at once.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

/// Rank 0 waits for each other rank, and all but the last nine stop.
void expect_errors_in_time(Rank size, std::uint32_t sockets) {
  Script script({.size = size, .config = {.max_sockets = sockets}});
  std::vector<const Record*> from_stopped;
  std::vector<const Record*> from_running;
  for (const Rank peer : ranks(1, size)) {
    (peer < size - 9 ? from_stopped : from_running).push_back(&script.await(0, peer));
  }
  script.run_for(500ms);
  for (const Record* receive : from_stopped) script.pause(receive->peer(), 9s);
  script.run_for(error_deadline);
  EXPECT_THAT(from_stopped, Each(Pointee(LostItsPeer())));
  script.run_for(2s);
  EXPECT_THAT(from_running, Each(Pointee(IsPending())));
}

TEST(Crowds, FarMoreStoppedPeersThanSocketsAreLostInTime) { expect_errors_in_time(460, 96); }

TEST(HeavyCrowds, NearlyAThousandStoppedPeersAreLostInTime) { expect_errors_in_time(960, 768); }

TEST(Crowds, TwoSurvivorsAmongManyStoppedRanksKeepEachOther) {
  constexpr Rank size = 256;
  constexpr Rank other = size / 2;
  for (const bool loses_power : {false, true}) {
    for (const std::uint32_t sockets : {24, 768}) {
      SCOPED_TRACE(fmt::format("{} sockets, the others lose power: {}", sockets, loses_power));
      Script script({.size = size, .config = {.max_sockets = sockets}});
      const std::array between{&script.await(0, other), &script.await(other, 0)};
      std::vector<const Record*> from_stopped;
      for (const Rank peer : ranks(1, size)) {
        if (peer == other) continue;
        from_stopped.push_back(&script.await(0, peer));
        from_stopped.push_back(&script.await(other, peer));
      }
      script.run_for(1s);
      for (const Rank peer : ranks(1, size)) {
        if (peer != other) loses_power ? script.power_off(peer) : script.pause(peer, 20s);
      }
      script.run_for(error_deadline);
      EXPECT_THAT(from_stopped, Each(Pointee(LostItsPeer())));
      script.run_for(10s);
      const Transfer transfer = script.transfer(0, other);
      script.run_for(1s);
      EXPECT_THAT(between, Each(Pointee(IsPending())));
      EXPECT_THAT(transfer, Arrived());
    }
  }
}

TEST(Crowds, AShortPartitionOfALargeJobLosesNobody) {
  constexpr Rank size = 128;
  for (const Duration partition : {Duration(3s), hiccup}) {
    Script script({.size = size});
    for (const Rank rank : ranks(0, size)) script.await(rank, Sources::any());
    script.run_for(1s);
    script.cut_off(ranks(0, size / 2), partition);
    script.run_for(10s);
    EXPECT_THAT(script.losses(), IsEmpty());
  }
}

TEST(Crowds, AJobSettlesAfterARankGoesDeafAndIsKilled) {
  constexpr Rank size = 128;
  constexpr Rank victim = size - 1;
  for (const std::uint32_t sockets : {64, 768}) {
    SCOPED_TRACE(fmt::format("{} sockets", sockets));
    Script script({.size = size, .config = {.max_sockets = sockets}});
    for (const Rank rank : ranks(0, victim)) script.await(rank, Sources::of(ranks(0, victim)));
    script.cut_off({victim}, 1900ms, Ways::inward);
    script.run_for(1900ms);
    script.kill(victim);
    script.run_for(15s);
    for (const Rank rank : ranks(0, victim)) {
      EXPECT_LT(script.station(rank).open_sockets, size / 4) << "rank " << rank;
    }
    EXPECT_THAT(script.losses(), Each(testing::HasSubstr(fmt::format(" lost {} at", victim))));
  }
}

}  // namespace
}  // namespace landfall::sim
