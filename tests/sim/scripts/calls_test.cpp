// Faults of new connections, while the old ones and the heartbeats on them pass.

#include <functional>
#include <set>

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using Kind = Harm::Kind;

/// Every way to stop a call, at each step of its handshake and at either end.
void for_each_harm(Duration duration, const protocol::Config& config,
                   absl::FunctionRef<void(Script&, const Transfer&)> check) {
  for (int kind = 0; kind < static_cast<int>(Kind::none); ++kind) {
    if (static_cast<Kind>(kind) == Kind::delay) continue;
    for (const std::size_t spared_bytes : {0, 1, 40}) {
      for (const bool is_of_callee : {false, true}) {
        for (const std::uint64_t bytes : {std::uint64_t{900}, tile_bytes}) {
          const Harm harm{static_cast<Kind>(kind), spared_bytes, never, {}, is_of_callee};
          SCOPED_TRACE(
              fmt::format("{}, at the callee: {}, {} B", harm.describe(), is_of_callee, bytes));
          Script script({.size = 3, .config = config});
          script.harm_calls(0, 1, harm, duration);
          script.harm_calls(1, 0, harm, duration);
          check(script, script.transfer(0, 1, bytes));
        }
      }
    }
  }
}

TEST(Calls, ThatFailForGoodLeaveNeitherEndWaiting) {
  for_each_harm(outage, no_relays, [](Script& script, const Transfer& transfer) {
    script.run_for(error_deadline);
    EXPECT_THAT(transfer.send, LostItsPeer());
    EXPECT_THAT(transfer.receive, LostItsPeer());
  });
}

void expect_arrival(Script& script, const Transfer& transfer) {
  script.run_for(outage);
  EXPECT_THAT(transfer, Arrived());
}

TEST(Calls, ThatFailForGoodAreGoneRound) { for_each_harm(outage, {}, expect_arrival); }

TEST(Calls, ThatFailForAHiccupLoseNobody) {
  for_each_harm(hiccup, no_relays, expect_arrival);
  for_each_harm(hiccup, {}, expect_arrival);
}

/// Small frames cross on each new connection, and the refused sender is asked for its record anew.
TEST(Calls, OnWhichNoLargeWritePassesFailARefusedSender) {
  for (const bool both_ways : {false, true}) {
    Script script({.size = 3, .config = {.early_budget_bytes = 0, .max_relayed_sockets = 0}});
    const Record& send = script.send(0, 1, 4000);
    script.run_for(1s);
    script.swallow(0, 1, 30s, 1500);
    if (both_ways) script.swallow(1, 0, 30s, 1500);
    script.receive(1, 0, 4000);
    script.run_for(error_deadline);
    EXPECT_THAT(send, LostItsPeer());
  }
}

/// The answer to the first dial is late, and the caller sleeps while its rival connects.
TEST(Calls, EndOnceAlthoughARivalIsChallengedBeforeItKnocks) {
  sweep(1200ms, 1400ms, 4ms, [](Duration delay) {
    Script script({.physics = {.latency = 5ms}});
    script.run_until_done(script.transfer(0, 1).send);
    script.network().machine(0).early_accept_odds = 1;
    script.harm_calls(1, 0, {Kind::drop_data, 40, script.now() + 2500ms, {}, true}, 1s);
    const Transfer transfer = script.transfer(0, 1, tile_bytes);
    script.run_for(delay);
    script.pause(1, 400ms);
    script.run_for(outage);
    script.network().machine(0).early_accept_odds = 0;
    EXPECT_THAT(transfer, Arrived());
  });
}

/// Its newest proofs of rank 1 come on the very connection that carries nothing back.
TEST(Calls, ThatCannotReplaceAHalfDeadConnectionDoNotHideALoss) {
  Script script({.size = 3, .config = no_relays});
  script.network().harm(0, 1, {Kind::swallow}, [](const Tcp&) { return true; });
  for (const Rank from : {0, 1}) script.harm_calls(from, 1 - from, {Kind::drop_data, 1}, 30s);
  const Transfer transfer = script.transfer(0, 1);
  script.run_for(error_deadline);
  EXPECT_THAT(transfer.send, LostItsPeer());
  EXPECT_THAT(transfer.receive, LostItsPeer());
}

/// Only the receiver sees the faults, and it is gone before its verdict.
TEST(Calls, ThatFailForATileFailItsSendWhateverBecomesOfTheReceiver) {
  const std::map<std::string, std::function<void(Script&)>> fates{
      {"is paused", [](Script& script) { script.pause(1, outage); }},
      {"is cut off", [](Script& script) { script.cut_off({1}, outage); }},
      {"closes", [](Script& script) { script.close(1); }}};
  for (const auto& [name, fate] : fates) {
    SCOPED_TRACE("the receiver " + name);
    sweep(2600ms, 6600ms, 1s, [&fate = fate](Duration delay) {
      Script script({.size = 3, .config = no_relays});
      const Record& send = script.send(0, 1, tile_bytes);
      script.run_for(1s);
      for (const Rank from : {0, 1}) script.harm_calls(from, 1 - from, {Kind::reset}, 20s);
      script.receive(1, 0, tile_bytes);
      script.run_for(delay);
      fate(script);
      script.run_for(9500ms - delay);
      EXPECT_THAT(send, testing::Not(IsPending()));
    });
  }
}

/// Heartbeats and calls fail one way, so only the connection for records can carry the news.
TEST(Calls, ThatFailLeaveNeitherEndWaitingWhileOnlyRecordsPass) {
  Script script({});
  std::set<const Tcp*> for_heartbeats;
  script.network().harm(1, 0, {},
                        [&](const Tcp& tcp) { return !for_heartbeats.insert(&tcp).second; });
  script.run_until_done(script.transfer(0, 1).send);
  for (const Rank from : {0, 1}) script.harm_calls(from, 1 - from, {Kind::refuse}, 20s);
  script.network().harm(1, 0, {Kind::swallow},
                        [&](const Tcp& tcp) { return for_heartbeats.contains(&tcp); });
  const Transfer transfer = script.transfer(0, 1, tile_bytes);
  for (int record = 0; record < 16; ++record) {
    script.transfer(0, 1, 8, 1);
    script.run_for(500ms);
  }
  EXPECT_THAT(transfer.send, LostItsPeer());
  EXPECT_THAT(transfer.receive, LostItsPeer());
}

/// Each call stays open at the sender, which has few sockets, and says so when they are used up.
TEST(Calls, ThatBreakOnlyAtTheCallerDoNotPassForABusySender) {
  Script script({.size = 9, .config = {.max_sockets = 24, .max_relayed_sockets = 0}});
  for (const Rank peer : ranks(1, 9)) script.transfer(0, peer);
  script.run_for(1s);
  script.harm_calls(1, 0, {Kind::forget, 1}, 20s);
  script.harm_calls(0, 1, {Kind::refuse}, 20s);
  const Transfer transfer = script.transfer(0, 1, tile_bytes);
  script.run_for(error_deadline);
  EXPECT_THAT(transfer.send, LostItsPeer());
  EXPECT_THAT(transfer.receive, LostItsPeer());
}

TEST(Calls, ThatFailForATileEndInTimeAtTheEndWithTheShorterTimeout) {
  for (const Kind kind :
       {Kind::drop_syn, Kind::refuse, Kind::drop, Kind::drop_data, Kind::swallow}) {
    for (const bool is_of_callee : {false, true}) {
      for (const Rank patient : {0, 1}) {
        const Harm harm{kind, 0, never, {}, is_of_callee};
        SCOPED_TRACE(fmt::format("{}, at the callee: {}, rank {} has the long timeout",
                                 harm.describe(), is_of_callee, patient));
        Script script({.size = 3, .config = no_relays, .peer_timeouts = {{patient, 60s}}});
        script.scale_deadlines(patient, 60s);
        script.run_until_done(script.transfer(0, 1).send);
        script.harm_all_calls(1, 0, harm, 30s);
        const Transfer transfer = script.transfer(0, 1, tile_bytes);
        script.run_for(error_deadline);
        EXPECT_THAT(patient == 0 ? transfer.receive : transfer.send, LostItsPeer());
      }
    }
  }
}

/// Rank 0's only other neighbour has its own newest proofs of rank 1 from rank 0.
TEST(Calls, ThatCannotReplaceAHalfDeadConnectionOfARingDoNotHideALoss) {
  for (const Rank size : {5, 8}) {
    Script script({.size = size, .config = {.max_relayed_sockets = 0, .watched_each_way = 1}});
    script.await(0, 1);
    script.await(1, 0);
    script.run_for(3s);
    script.network().harm(0, 1, {Kind::swallow}, [](const Tcp&) { return true; });
    for (const Rank from : {0, 1})
      script.harm_calls(from, 1 - from, {Kind::drop_data, 0, never, {}, true}, 30s);
    const Record& send = script.send(1, 0);
    script.run_for(error_deadline);
    EXPECT_THAT(send, LostItsPeer()) << size << " ranks";
  }
}

}  // namespace
}  // namespace landfall::sim
