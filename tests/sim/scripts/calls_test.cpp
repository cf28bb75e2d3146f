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

}  // namespace
}  // namespace landfall::sim
