#include <gmock/gmock.h>

#include <cerrno>

#include "tests/unit/bulk_rig.hpp"

namespace landfall::protocol::test {
namespace {

using testing::HasSubstr;

constexpr Rank sender = 0;
constexpr Rank receiver = 1;
constexpr std::size_t tile_bytes = 1 << 20;
constexpr Duration verdict_deadline = 7800ms;

bool delivers(BulkRig& rig, const BulkRig::Message& message, Duration limit = 2s) {
  rig.run_for(limit, [&] { return message.is_released; });
  return message.has_arrived() && rig.verdicts.empty();
}

struct Trouble {
  const char* name;
  std::function<void(BulkRig&, bool)> set;
  const char* words;
};

class BulkFaults : public testing::TestWithParam<Trouble> {};

TEST_P(BulkFaults, ThatLastGiveAVerdictInTime) {
  BulkRig rig(2);
  rig.start(sender, receiver, 4 * tile_bytes);  // Enough for a stream to each mover.
  GetParam().set(rig, true);
  ASSERT_TRUE(rig.run_for(verdict_deadline, [&] { return !rig.verdicts.empty(); }));
  EXPECT_EQ(rig.verdicts.front().judge, receiver);
  EXPECT_THAT(rig.verdicts.front().why, HasSubstr(GetParam().words));
}

TEST_P(BulkFaults, UnderFiveSecondsCostOnlyTime) {
  for (Duration phase{}; phase < 100ms; phase += 30ms) {
    BulkRig rig(2);
    for (int hiccup = 0; hiccup < 3; ++hiccup) {
      rig.run_for(phase);
      rig.reset_connections();
      const auto& message = rig.start(sender, receiver, tile_bytes);
      GetParam().set(rig, true);
      rig.run_for(4990ms);
      ASSERT_FALSE(message.is_released);
      GetParam().set(rig, false);
      ASSERT_TRUE(delivers(rig, message));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    , BulkFaults,
    testing::Values(
        Trouble{"LargePacketsDropped", [](BulkRig& rig, bool on) { rig.drops_chunks = on; }, "MTU"},
        Trouble{"ResetsDroppedToo",
                [](BulkRig& rig, bool on) { rig.drops_chunks = rig.drops_resets = on; }, "MTU"},
        Trouble{"GrantsDropped", [](BulkRig& rig, bool on) { rig.drops_grants = on; },
                "data does not"},
        Trouble{"Corruption", [](BulkRig& rig, bool on) { rig.bytes_between_flips = on ? 200 : 0; },
                "corrupt"},
        Trouble{"FailedDials",
                [](BulkRig& rig, bool on) {
                  rig.dials = on ? BulkRig::Dials::fail : BulkRig::Dials::succeed;
                },
                "No route to host"}),
    [](const auto& each) { return each.param.name; });

TEST(BulkWaiting, ForTheDecidingAttemptDoesNotPutOffAVerdict) {
  BulkRig rig(2);
  rig.start(sender, receiver, tile_bytes);
  rig.dials = BulkRig::Dials::fail;
  rig.run_for(5300ms);
  rig.dials = BulkRig::Dials::hang;
  EXPECT_TRUE(rig.run_for(verdict_deadline - rig.now, [&] { return !rig.verdicts.empty(); }));
}

TEST(BulkWaiting, ForASenderThatPausesLongAfterAFaultIsNoEvidence) {
  BulkRig rig(2);
  rig.start(sender, receiver, tile_bytes);
  rig.dials = BulkRig::Dials::fail;
  rig.run_for(1s);
  rig.dials = BulkRig::Dials::hang;
  rig.run_for(10s);
  rig.host(receiver).bulk.set_suspected(sender, true);
  rig.run_for(2s);
  EXPECT_TRUE(rig.verdicts.empty());
}

/// Chunks went on arriving while the sender's records were held up.
TEST(BulkWaiting, ForRecordsIsNoPartOfAHiccupAfterTheLastChunk) {
  BulkRig rig(2);
  rig.run_for(5s);
  EXPECT_TRUE(delivers(rig, rig.start(sender, receiver, tile_bytes)));
  rig.host(receiver).bulk.note_held_up(sender, 4900ms, true);
  auto& message = rig.start(sender, receiver, tile_bytes);
  rig.reset_connections();
  rig.dials = BulkRig::Dials::fail;
  rig.run_for(4s);
  rig.dials = BulkRig::Dials::succeed;
  EXPECT_TRUE(rig.verdicts.empty());
  EXPECT_TRUE(delivers(rig, message));
}

TEST(BulkWaiting, ForAMessageThatIsNotExposedJoinsNoTwoHiccups) {
  BulkRig rig(2);
  auto& message = rig.start(sender, receiver, tile_bytes, true);
  for (int hiccup = 0; hiccup < 2; ++hiccup) {
    rig.reset_connections();
    rig.dials = BulkRig::Dials::fail;
    rig.run_for(1s);
    rig.dials = BulkRig::Dials::succeed;
    rig.run_for(10s);
  }
  rig.expose(message);
  EXPECT_TRUE(delivers(rig, message));
}

/// A short fault on either side of the wait must not add up to a long one.
void expect_no_verdict_from(const std::function<void(BulkRig&, bool)>& set_waiting) {
  BulkRig rig(2);
  const auto& message = rig.start(sender, receiver, tile_bytes);
  rig.dials = BulkRig::Dials::fail;
  rig.run_for(1s);
  rig.dials = BulkRig::Dials::succeed;
  set_waiting(rig, true);
  rig.run_for(60s);
  ASSERT_FALSE(message.is_released);
  set_waiting(rig, false);
  rig.reset_connections();
  rig.dials = BulkRig::Dials::fail;
  rig.run_for(1s);
  rig.dials = BulkRig::Dials::succeed;
  EXPECT_TRUE(delivers(rig, message));
}

TEST(BulkWaiting, ForABusyPeerIsNoEvidence) {
  expect_no_verdict_from([](BulkRig& rig, bool on) {
    rig.dials = on ? BulkRig::Dials::are_deferred : BulkRig::Dials::succeed;
  });
}

TEST(BulkWaiting, ForAPausedSenderIsNoEvidence) {
  expect_no_verdict_from([](BulkRig& rig, bool on) { rig.host(sender).is_paused = on; });
}

TEST(BulkWaiting, ThroughItsOwnPauseIsNoEvidence) {
  expect_no_verdict_from([](BulkRig& rig, bool on) { rig.host(receiver).is_paused = on; });
}

TEST(BulkWaiting, ForASenderThatIsOutOfMemoryIsNoEvidence) {
  expect_no_verdict_from(
      [](BulkRig& rig, bool on) { rig.host(sender).write_error = on ? ENOBUFS : 0; });
}

TEST(BulkWaiting, ForAMessageThatIsNotExposedHoldsUpNoOther) {
  BulkRig rig(2);
  auto& withheld = rig.start(sender, receiver, tile_bytes / 4, true);
  rig.run_for(30s);
  EXPECT_TRUE(delivers(rig, rig.start(sender, receiver, tile_bytes / 4)));
  EXPECT_EQ(rig.connections, 1U);
  rig.expose(withheld);
  EXPECT_TRUE(delivers(rig, withheld));
}

TEST(BulkWaiting, ForABusySendersWindowDoesNotUseUpAnAttempt) {
  constexpr Rank receivers = 40;
  BulkRig rig(1 + receivers);
  rig.bytes_per_second = 200'000;
  rig.chunk_delay = 280ms;
  for (Rank rank = 1; rank <= receivers; ++rank) rig.start(sender, rank, tile_bytes);
  rig.run_for(1s);
  rig.drops_chunks = true;
  rig.run_for(2s);
  rig.drops_chunks = false;
  rig.run_for(8s);
  EXPECT_EQ(rig.verdicts.size(), 0U);
}

constexpr std::size_t slow_tile_bytes = 60'000;

TEST(BulkRepair, GetsThroughAResetEachSecondAt2500BytesASecond) {
  BulkRig rig(2);
  rig.bytes_per_second = 2500;
  const auto& message = rig.start(sender, receiver, slow_tile_bytes);
  while (rig.now < 120s && !delivers(rig, message, 1s)) rig.reset_connections();
  EXPECT_TRUE(delivers(rig, message, 0s));
}

TEST(BulkRepair, GetsThroughAFlipEvery3000BytesAt2500BytesASecond) {
  BulkRig rig(2);
  rig.bytes_per_second = 2500;
  rig.bytes_between_flips = 3000;
  EXPECT_TRUE(delivers(rig, rig.start(sender, receiver, slow_tile_bytes), 120s));
}

/// With 24 sockets there are 6 streams, or 18 if they are silent. The others take them all.
void expect_a_turn_for_a_late_sender(bool others_are_paused) {
  const Rank others = others_are_paused ? 18 : 6;
  BulkRig rig(others + 2, 24);
  rig.bytes_per_second = 200'000;
  for (Rank other = 1; other <= others; ++other) {
    rig.start(other, 0, 4 * tile_bytes);
    rig.host(other).is_paused = others_are_paused;
  }
  rig.run_for(100ms);
  EXPECT_TRUE(delivers(rig, rig.start(others + 1, 0, 1000), 3s));
  EXPECT_LE(rig.host(0).peak_sockets, others);
}

TEST(BulkStreams, AreNotKeptByBusySenders) { expect_a_turn_for_a_late_sender(false); }
TEST(BulkStreams, AreNotKeptBySilentSenders) { expect_a_turn_for_a_late_sender(true); }

void expect_all_to_arrive(bool is_fan_in) {
  constexpr Rank ranks = 65;
  BulkRig rig(ranks, 24);
  std::vector<const BulkRig::Message*> messages;
  for (Rank other = 1; other < ranks; ++other) {
    messages.push_back(&rig.start(is_fan_in ? other : 0, is_fan_in ? 0 : other, 200'000));
  }
  for (const auto* message : messages) ASSERT_TRUE(delivers(rig, *message, 30s));
}

TEST(BulkStreams, ServeManyMoreSenders) { expect_all_to_arrive(true); }
TEST(BulkStreams, ServeManyMoreReceivers) { expect_all_to_arrive(false); }

TEST(BulkStreams, CarryMoreTinyMessagesThanMayBeGrantedAtOnce) {
  BulkRig rig(2);
  std::vector<const BulkRig::Message*> messages;
  while (messages.size() < 3 * max_chunks_per_stream) {
    messages.push_back(&rig.start(sender, receiver, messages.size() % 2));
  }
  for (const auto* message : messages) ASSERT_TRUE(delivers(rig, *message, 10s));
  EXPECT_EQ(rig.connections, 1U);
}

/// The sender has room for one stream. The receiver is starved of its core, and each time that it
/// wakes, its stream has been given to another.
TEST(BulkStreams, ThatASenderHangsUpOnForWantOfSocketsAreNoFault) {
  BulkRig rig(3, 6);
  const auto& message = rig.start(sender, receiver, 1000);
  BulkRig::Host& starved = rig.host(receiver);
  while (rig.now < 60s) {
    rig.drops_grants = true;
    const unsigned before = rig.connections;
    ASSERT_TRUE(rig.run_for(1s, [&] { return rig.connections > before; }));
    starved.is_paused = true;
    rig.run_for(500ms);
    const auto rival = rig.connect(2, sender);
    rig.run_for(100ms);
    starved.is_paused = false;
  }
  rig.drops_grants = false;
  EXPECT_TRUE(delivers(rig, message));
}

TEST(BulkStreams, AreClosedByASenderThatIsGrantedTooMuch) {
  BulkRig rig(2);
  const auto connection = rig.connect(receiver, sender);
  const auto grant = [&] {
    connection->hold({.type = wire::FrameType::grant, .id = 1, .size = 1});
    connection->write();
  };
  for (std::size_t i = 0; i < max_chunks_per_stream; ++i) grant();
  rig.run_for(1s);
  EXPECT_EQ(rig.host(sender).sockets.size(), 1U);
  grant();
  rig.run_for(1s);
  EXPECT_EQ(rig.host(sender).sockets.size(), 0U);
}

/// The read stays inside the kernel, with the socket's lock, while the rest of the node goes on.
TEST(BulkStreams, ThatAreHeldUpInAReadAreLeftAloneAndReplaced) {
  BulkRig rig(2);
  const auto& held = rig.start(sender, receiver, 4 * tile_bytes);
  bool has_held = false;
  rig.host(receiver).on_read = [&] {
    if (std::exchange(has_held, true)) return;
    EXPECT_TRUE(delivers(rig, rig.start(sender, receiver, 1000)));
    rig.run_for(15s);
    EXPECT_FALSE(held.is_released);
  };
  rig.run_for(1s);
  EXPECT_TRUE(has_held);
  EXPECT_TRUE(delivers(rig, held));
  EXPECT_EQ(rig.calls_on_a_busy_socket, 0U);
}

}  // namespace
}  // namespace landfall::protocol::test
