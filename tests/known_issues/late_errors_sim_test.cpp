// Faults that the simulator shows to be reported after the promised 10 s.

#include "tests/known_issues/known_issue.hpp"
#include "tests/sim/run.hpp"
#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {
namespace {

using test::KnownIssue;

/// The simulator's own rule, and these tests' words.
constexpr const char* late = "error_deadline|pending after 10 s";

TEST(LateError, NotWithMoreBadPathsThanSockets) {
  const KnownIssue issue(late);
  constexpr Rank size = 100;
  Script script({.size = size, .config = {.max_sockets = 24}});
  std::vector<const Record*> receives;
  for (const Rank peer : ranks(1, size)) {
    script.swallow_tiles(0, peer, 60s);
    receives.push_back(&script.transfer(peer, 0, tile_bytes).receive);
  }
  script.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(receives, [](auto* each) { return !each->done; }), 0)
      << "receives are pending after 10 s";
}

TEST(LateError, NotWithLastingNoiseOnASlowLink) {
  sweep(1s, 5s, 1s, [](Duration delay) {
    const KnownIssue issue(late);
    Script script({.physics = slow_link});
    const Transfer transfer = script.transfer(0, 1, 100'000);
    script.run_for(delay);
    script.add_noise(0, 1, 60s, spared_by_noise.back());
    script.run_for(10s);
    EXPECT_TRUE(transfer.send.done) << "it is pending after 10 s";
  });
}

TEST(LateError, NotForAReadmitWhoseReplacementJoinsLateBehindABadLink) {
  const KnownIssue issue(late);
  Script script({.size = 3, .config = no_relays});
  script.power_off(1);
  script.run_until_done(script.await(0, 1));
  script.pause(2, 6s);
  const Record& readmit = script.readmit(0, 1);
  script.restart(1);
  script.run_for(1s);
  script.swallow(1, 0, outage, handshake_bytes / 2);
  script.run_for(10s);
  EXPECT_TRUE(readmit.done) << "it is pending after 10 s";
}

/// The same, in the only one of the fixed schedules of flows that breaks a rule.
TEST(LateError, NotForAReadmitInAScheduleOfFlows) {
  const KnownIssue issue("error_deadline: .*readmit");
  for (const Violation& violation : run_schedule(239, nullptr, Scale::flows).violations)
    ADD_FAILURE() << violation.rule << ": " << violation.text;
}

/// A path is cut as soon as a rank that has revoked a channel is readmitted, and its only relay has
/// not readmitted that rank. No other rule may break, and so no revocation may be lost.
TEST(LateError, NotForATileWhoseOnlyRelayTurnsItsSenderAway) {
  const KnownIssue issue("error_deadline: .*had a detour, and neither moved nor failed",
                         KnownIssue::Shows::rarely);
  for (const Violation& violation : run_schedule(73'006'693, nullptr, Scale::flows).violations)
    ADD_FAILURE() << violation.rule << ": " << violation.text;
}

/// Each new connection passes little but its handshake, so one end's verdict takes seconds to reach
/// the other. The errors take 11 and 15 s.
TEST(LateError, NotWhenTheVerdictItselfCannotGetThrough) {
  const KnownIssue issue("(no_stall|error_deadline|healthy_pair): ", KnownIssue::Shows::rarely);
  for (const std::uint64_t seed : {8191, 930'428}) {
    for (const Violation& violation : run_schedule(seed, nullptr, Scale::flows).violations)
      ADD_FAILURE() << violation.rule << ": " << violation.text;
  }
}

/// A link is cut, and the only relay gets nothing but handshakes from the receiver.
TEST(LateError, NotWhenOnlyHandshakesLeaveTheReceiver) {
  const KnownIssue issue(late);
  Script script({.size = 3, .physics = {.latency = 3ms}, .warm_up = 5ms});
  script.cut(0, 1, 60s);
  script.add_noise(0, 2, 60s, handshake_bytes);
  const Transfer transfer = script.transfer(1, 0);
  script.run_for(10s);
  EXPECT_TRUE(transfer.send.done && transfer.receive.done) << "it is pending after 10 s";
}

/// No call is answered for 5.8 s. Then handshakes pass but data does not, and the error takes 8.4
/// s.
TEST(LateError, NotWhenASecondFaultLetsHandshakesThrough) {
  const KnownIssue issue("error_deadline: .*was doomed", KnownIssue::Shows::rarely);
  for (const Violation& violation :
       run_schedule(803'220, nullptr, Scale::ordinary, true).violations)
    ADD_FAILURE() << violation.rule << ": " << violation.text;
}

/// No dial fails. Rank 2 is heard for a moment when the cut heals, but can answer no question.
TEST(LateError, NotWhenASwallowedDialCannotBeAskedAbout) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    const KnownIssue issue(late);
    Script script({.size = 3,
                   .config = no_relays,
                   .physics = {.latency = 5ms},
                   .proxied = ranks(0, 3),
                   .seed = seed});
    script.cut(1, 0, 6580ms);
    for (const Rank from : {1, 2}) script.swallow(from, 3 - from, 20s, 0);
    const Record& send = script.send(1, 2);
    script.run_for(6100ms);
    script.swallow(2, 0, 20s, 0);
    script.run_for(3900ms);
    EXPECT_TRUE(send.done) << "it is pending after 10 s";
  }
}

/// Two ranks are replaced while they are stopped, and the only other one dies. Nobody calls them.
TEST(LateError, NotInAnOldProcessThatNoRankCalls) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    const KnownIssue issue("no_hang: [01].0: |pending after 10 s");
    Script script({.size = 3, .seed = seed});
    const Record& awaited = script.await(1, 0);
    script.run_for(1s);
    for (const Rank rank : {0, 1}) script.pause(rank, 4s);
    for (const Rank rank : {0, 1}) script.restart(rank);
    script.run_for(2s);
    script.kill(2);
    script.run_for(12s);
    EXPECT_TRUE(awaited.done) << "it is pending after 10 s";
  }
}

/// It takes 8.5 s, which leaves a busy host less than the usual 2 s to spare.
TEST(LateError, NotOnALongPathThatDropsLargePackets) {
  const KnownIssue issue(late);
  Script script({.physics = {.latency = 150ms}, .warm_up = 3s});
  script.swallow(0, 1, 40s, 1500);
  const Transfer transfer = script.transfer(0, 1, 4000);
  script.run_for(10s);
  EXPECT_TRUE(transfer.send.done) << "it is pending after 10 s";
}

/// Two dials and their first answers take over 10 s.
TEST(LateError, NotForATileOnARoundTripOfOverASecond) {
  const KnownIssue issue(late);
  Script script({.physics = {.latency = 750ms}, .warm_up = 10s});
  script.swallow(0, 1, 40s, 1500);
  const Transfer transfer = script.transfer(0, 1, tile_bytes);
  script.run_for(10s);
  EXPECT_TRUE(transfer.send.done) << "it is pending after 10 s";
}

/// Each attempt takes seconds, since a slow answer may be that of a busy peer.
TEST(LateError, NotWhenLargePacketsToABusyHostAreDropped) {
  const KnownIssue issue(late);
  Script script({.config = {.eager_bytes = 1000}});
  script.starve(1, 500ms, 40s);
  script.run_for(5s);
  script.swallow(0, 1, 40s, 1500);
  const Transfer transfer = script.transfer(0, 1, 30'000);
  script.run_for(10s);
  EXPECT_TRUE(transfer.send.done) << "it is pending after 10 s";
}

}  // namespace
}  // namespace landfall::sim
