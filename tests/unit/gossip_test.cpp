#include "protocol/health/gossip.hpp"

#include <gmock/gmock.h>

#include <map>

namespace landfall::protocol {
namespace {

using Bytes = std::vector<std::byte>;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::array members{wire::Member{.life = 10, .rank = 0},
                             wire::Member{.life = 11, .rank = 1},
                             wire::Member{.life = 12, .rank = 2}};
constexpr wire::Member replacement{.life = 13, .generation = 1, .rank = 2};
constexpr Duration unit = wire::age_unit;

/// One rank's side of its health connections. Times are since the test began, and the ranks'
/// clocks are hours apart.
class Talker final : public Gossip::Listener {
 public:
  explicit Talker(Rank self) : rank(self), roster(self, members) {}

  [[nodiscard]] Time clock(Duration at) const { return Time{(rank + 1) * 5h + at}; }
  [[nodiscard]] Duration proof_of(Rank other) const { return gossip.proof_of(other) - clock(0s); }
  [[nodiscard]] bool has_proof_of(Rank other) const { return gossip.proof_of(other) != Time{}; }

  Bytes write(Rank to, Duration at) {
    Bytes all;
    Bytes space(2 * wire::max_eager_bytes);
    conversation_with(to).owes_heartbeat = true;
    for (;;) {
      wire::FrameWriter writer(space);
      if (!gossip.write(conversation_with(to), clock(at), writer)) break;
      std::ranges::copy(writer.bytes(), std::back_inserter(all));
    }
    wire::seal_all(all, 0);
    return all;
  }

  bool read(Rank from, std::span<const std::byte> bytes, Duration at) {
    for (wire::Position position = 0; !bytes.empty(); ++position) {
      const wire::Parsed parsed = wire::parse(bytes, position);
      if (parsed.status != wire::Parsed::Status::whole ||
          !gossip.read(conversation_with(from), parsed.frame, parsed.payload, clock(at))) {
        return false;
      }
      bytes = bytes.subspan(parsed.length());
    }
    return true;
  }

  void tell(Talker& other, Duration written_at, Duration transit = 0s) {
    EXPECT_TRUE(other.read(rank, write(other.rank, written_at), written_at + transit));
  }
  void ask(Talker& other, Duration at) {
    tell(other, at);
    other.tell(*this, at);
  }

  void handle_member(const wire::Member& member) override {
    if (roster.learn(member) == Precedence::newer) {
      gossip.note_replaced(member.rank);
    }
  }
  void handle_departures(std::span<const Rank> ranks) override {
    for (const Rank other : ranks) roster.note_departure(other);
  }
  void handle_revocation(const Revocation& /*revocation*/) override {}
  void handle_heartbeat(Rank /*rank*/) override {}
  void handle_round_trip(Rank /*rank*/, Time asked_at, Duration /*took*/) override {
    round_trips.push_back(asked_at - clock(0s));
  }

  Rank rank;
  Config config;
  Roster roster;
  RevocationLog revocations{config};
  Gossip gossip{roster, revocations, *this};
  std::vector<Duration> round_trips;

 private:
  Gossip::Conversation& conversation_with(Rank peer) {
    return conversations_.try_emplace(peer, Gossip::Conversation{.peer = peer}).first->second;
  }

  std::map<Rank, Gossip::Conversation> conversations_;
};

class GossipTest : public testing::Test {
 protected:
  Talker reader{0};
  Talker neighbour{1};
  Talker distant{2};
};

TEST_F(GossipTest, AHeartbeatWithoutAnEchoProvesNothing) {
  neighbour.tell(reader, 1s);
  EXPECT_FALSE(reader.has_proof_of(1));
  EXPECT_THAT(reader.round_trips, IsEmpty());
}

TEST_F(GossipTest, TheHoldCountsForTheProcessButNotForThePath) {
  reader.tell(neighbour, 1s, 100ms);
  neighbour.tell(reader, 1400ms, 100ms);
  EXPECT_EQ(reader.proof_of(1), 1300ms - unit);
  EXPECT_THAT(reader.round_trips, ElementsAre(1s));
}

TEST_F(GossipTest, AHeartbeatThatWaitedInABufferProvesNothingNew) {
  reader.tell(neighbour, 1s);
  neighbour.tell(reader, 2s, 60s);
  EXPECT_EQ(reader.proof_of(1), 2s - unit);
}

TEST_F(GossipTest, AWriterWhoseClockRunsFastProvesNothingOfTheFuture) {
  reader.tell(neighbour, 1s);
  ASSERT_TRUE(reader.read(1, neighbour.write(0, 9s), 2s));
  EXPECT_EQ(reader.proof_of(1), 2s - unit);
}

TEST_F(GossipTest, AnEchoOfAStampThatWasNeverWrittenIsRefused) {
  reader.tell(neighbour, 1s);
  Talker other_connection(0);
  EXPECT_FALSE(other_connection.read(1, neighbour.write(0, 2s), 2s));
  EXPECT_FALSE(other_connection.has_proof_of(1));
}

TEST_F(GossipTest, ARelayedProofKeepsItsDateAndNeverGetsYoungerInACircle) {
  neighbour.ask(distant, 1s);
  reader.ask(neighbour, 2s);
  EXPECT_EQ(reader.proof_of(2), 1s - 2 * unit);
  EXPECT_EQ(reader.gossip.next_hop_to(2), 1U);
  for (Duration at = 3s; at < 4s; at += 7ms) reader.ask(neighbour, at);
  EXPECT_LT(reader.proof_of(2), 1s - unit);
  EXPECT_EQ(neighbour.proof_of(2), 1s - unit);
}

TEST_F(GossipTest, AStuckProcessProvesOnlyThatItRanUntilItStuck) {
  neighbour.gossip.set_running_until(neighbour.clock(1s));
  reader.ask(neighbour, 5s);
  EXPECT_EQ(reader.proof_of(1), 1s - unit);
}

TEST_F(GossipTest, AProofOfAnOldProcessIsNoneOfItsReplacement) {
  neighbour.ask(distant, 1s);
  reader.tell(neighbour, 1s);
  reader.handle_member(replacement);
  neighbour.tell(reader, 2s);
  EXPECT_TRUE(reader.has_proof_of(1));
  EXPECT_FALSE(reader.has_proof_of(2));
}

TEST_F(GossipTest, AProofBringsTheNewsThatItsWriterHad) {
  neighbour.handle_member(replacement);
  reader.ask(neighbour, 1s);
  EXPECT_TRUE(reader.has_proof_of(1));
  EXPECT_TRUE(reader.roster.is_current(2, replacement.life));
}

}  // namespace
}  // namespace landfall::protocol
