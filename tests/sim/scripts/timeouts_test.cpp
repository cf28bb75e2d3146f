// Timeouts that are longer than the default, on all ranks or only on some.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using Kind = Harm::Kind;

/// That timeout allows a hiccup of 25 s.
TEST(LongTimeouts, OutlastAFirewallThatAnswersWithResets) {
  for (const Duration duration : {10s, 24s}) {
    Script script({.config = {.peer_timeout = 30s}});
    for (const Rank rank : {0, 1}) script.scale_deadlines(rank, 30s);
    script.await(0, 1);
    script.reject(0, 1, duration);
    const Transfer transfer = script.transfer(0, 1);
    script.run_for(60s);
    EXPECT_THAT(script.losses(), IsEmpty());
    EXPECT_THAT(transfer, Arrived());
  }
}

TEST(LongTimeouts, OutlastARoundTripOfSeconds) {
  sweep(2400ms, 7400ms, 1s, [](Duration delay) {
    Script script({.config = {.peer_timeout = 30s}});
    script.network().machine(0).delay = delay;
    script.run_for(20s);
    const Transfer transfer = script.transfer(0, 1);
    script.run_for(100s);
    EXPECT_THAT(script.losses(), IsEmpty());
    EXPECT_THAT(transfer, Arrived());
    script.network().machine(0).delay = {};
  });
}

TEST(LongTimeouts, HideNoCrashOfARankThatRunsOrIsStopped) {
  sweep(0s, 4s, 250ms, [](Duration stopped_for) {
    Script script({.config = {.peer_timeout = 1h}});
    const Record& receive = script.await(0, 1);
    script.pause(1, stopped_for);
    script.run_for(stopped_for - 1us);
    script.kill(1);
    script.run_for(6500ms);
    EXPECT_THAT(receive, LostItsPeer());
  });
}

TEST(LongTimeouts, DoNotSlowRepair) {
  for (const std::uint64_t bytes : {std::uint64_t{900}, tile_bytes}) {
    for (const Rank from : {0, 1}) {
      Script script({.config = {.peer_timeout = 10min}});
      script.run_until_done(script.transfer(0, 1, bytes).send);
      script.network().harm(from, 1 - from, {Kind::drop}, [](const Tcp&) { return true; });
      const Transfer transfer = script.transfer(0, 1, bytes);
      script.run_for(4s);
      EXPECT_THAT(transfer, Arrived());
    }
  }
}

/// Only the receiver can see that a tile or a confirmation does not get through.
TEST(LongTimeouts, OfAReceiverDoNotDelayItsSendersError) {
  for (const Kind kind : {Kind::drop_syn, Kind::refuse, Kind::swallow}) {
    Script script({.size = 3, .config = no_relays, .peer_timeouts = {{1, 10min}}});
    script.harm_all_calls(1, 0, {kind}, outage);
    const Transfer transfer = script.transfer(0, 1, tile_bytes);
    script.run_for(error_deadline);
    EXPECT_THAT(transfer.send, LostItsPeer());
  }
  Script script({.size = 3, .config = no_relays, .peer_timeouts = {{1, 10min}}});
  const Record& send = script.send(0, 1);
  script.await(1, 0);
  script.run_for(1s);
  script.swallow(1, 0, outage, handshake_bytes);
  script.receive(1, 0);
  script.run_for(error_deadline);
  EXPECT_THAT(send, LostItsPeer());
}

TEST(LongTimeouts, AtBothEndsOutlastCallsThatFail) {
  Script script({.size = 3, .config = {.max_relayed_sockets = 0, .peer_timeout = 30s}});
  script.await(0, 1);
  script.run_for(60s);
  script.harm_all_calls(1, 0, {Kind::refuse}, 24s);
  const Transfer transfer = script.transfer(0, 1, tile_bytes);
  script.run_for(30s);
  EXPECT_THAT(transfer, Arrived());
}

TEST(LongTimeouts, AllowASlowerPath) {
  Script script({.config = {.peer_timeout = 12s}});
  script.network().machine(0).delay = 2600ms;
  const std::array transfers{script.transfer(0, 1, tile_bytes), script.transfer(1, 0, tile_bytes)};
  script.run_for(100s);
  EXPECT_THAT(transfers, Each(Arrived()));
  script.network().machine(0).delay = {};
}

TEST(LongTimeouts, DoNotHoldUpACloseOnceAStoppedPeerIsKilled) {
  for (const Rank size : {2, 3, 12}) {
    for (const bool have_met : {false, true}) {
      sweep(3s, 12s, 3s, [&](Duration stopped_for) {
        SCOPED_TRACE(fmt::format("{} ranks, met: {}", size, have_met));
        const Rank peer = size / 2;
        Script script({.size = size, .config = {.peer_timeout = 1000s}});
        for (const Rank rank : ranks(0, size)) script.scale_deadlines(rank, 1000s);
        if (have_met) script.run_until_done(script.transfer(0, peer).send);
        script.pause(peer, 30s);
        script.send(0, peer);
        script.close(0);
        script.run_for(stopped_for);
        script.kill(peer);
        script.run_for(error_deadline);
        EXPECT_TRUE(script.process(0).life().closed);
      });
    }
  }
}

}  // namespace
}  // namespace landfall::sim
