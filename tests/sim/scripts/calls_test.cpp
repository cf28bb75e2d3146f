// Faults of new connections, while the old ones and the heartbeats on them pass.

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using Kind = Harm::Kind;

/// Every way to stop a call, at each step of its handshake and at either end.
void for_each_harm(Duration duration, absl::FunctionRef<void(Script&, const Transfer&)> check) {
  for (int kind = 0; kind < static_cast<int>(Kind::none); ++kind) {
    if (static_cast<Kind>(kind) == Kind::delay) continue;
    for (const std::size_t spared_bytes : {0, 1, 40}) {
      for (const bool is_of_callee : {false, true}) {
        for (const std::uint64_t bytes : {std::uint64_t{900}, tile_bytes}) {
          const Harm harm{static_cast<Kind>(kind), spared_bytes, never, {}, is_of_callee};
          SCOPED_TRACE(
              fmt::format("{}, at the callee: {}, {} B", harm.describe(), is_of_callee, bytes));
          Script script({.size = 3});
          script.harm_calls(0, 1, harm, duration);
          script.harm_calls(1, 0, harm, duration);
          check(script, script.transfer(0, 1, bytes));
        }
      }
    }
  }
}

TEST(Calls, ThatFailForGoodLeaveNeitherEndWaiting) {
  for_each_harm(outage, [](Script& script, const Transfer& transfer) {
    script.run_for(error_deadline);
    EXPECT_THAT(transfer.send, LostItsPeer());
    EXPECT_THAT(transfer.receive, LostItsPeer());
  });
}

TEST(Calls, ThatFailForAHiccupLoseNobody) {
  for_each_harm(hiccup, [](Script& script, const Transfer& transfer) {
    script.run_for(outage);
    EXPECT_THAT(transfer, Arrived());
  });
}

/// Small frames cross on each new connection, and the refused sender is asked for its record anew.
TEST(Calls, OnWhichNoLargeWritePassesFailARefusedSender) {
  for (const bool both_ways : {false, true}) {
    Script script({.size = 3, .config = {.early_budget_bytes = 0}});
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
  Script script({.size = 3});
  script.network().harm(0, 1, {Kind::swallow}, [](const Tcp&) { return true; });
  for (const Rank from : {0, 1}) script.harm_calls(from, 1 - from, {Kind::drop_data, 1}, 30s);
  const Transfer transfer = script.transfer(0, 1);
  script.run_for(error_deadline);
  EXPECT_THAT(transfer.send, LostItsPeer());
  EXPECT_THAT(transfer.receive, LostItsPeer());
}

}  // namespace
}  // namespace landfall::sim
