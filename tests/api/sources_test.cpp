#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using Kind = PeerEvent::Kind;

class FromSeveral : public testing::TestWithParam<std::uint64_t> {
 protected:
  FromSeveral() { nodes_[0].on_peer_event(events_); }

  void leave(Rank rank) {
    nodes_[0].watch(rank);
    nodes_[rank].close();
    await_event(events_, Kind::left, rank);
  }

  Inbox<PeerEvent> events_;
  Nodes nodes_{4, early_budget(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(, FromSeveral, testing::Values(Options{}.early_budget_bytes, 4 * kib, 0),
                         testing::PrintToStringParamName());

TEST_P(FromSeveral, AnySourceTakesEachRanksMessagesOnceAndInOrder) {
  const auto size_of = [](std::size_t i) { return i % 2 == 0 ? eager_size : pulled_size; };
  std::vector<Transfer> sends;
  for (std::size_t i = 0; i < 6; ++i) {
    for (Rank rank = 0; rank < 4; ++rank) {
      sends.push_back(send(nodes_[rank], 0, tag, pattern(size_of(i), 4 * i + rank)));
    }
  }
  std::array<std::size_t, 4> taken{};
  for (std::size_t n = 0; n < sends.size(); ++n) {
    const auto received = receive(nodes_[0], Sources::any(), tag, pulled_size);
    const Rank source = received.wait().peer;
    const std::size_t i = taken.at(source)++;
    ASSERT_TRUE(received.holds(size_of(i), 4 * i + source));
  }
  for (const auto& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(FromSeveral, ASetIgnoresOutsiders) {
  const auto outsider = send(nodes_[2], 0, tag, pattern(10, 2));
  const auto received = receive(nodes_[0], Sources::of({3, 1, 3}), tag, 10);
  EXPECT_TRUE(received.stays_pending());
  EXPECT_THAT(send(nodes_[3], 0, tag, pattern(10, 3)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(10, 3));
  EXPECT_EQ(received.wait().peer, 3U);
  EXPECT_TRUE(receive(nodes_[0], Sources::of({1, 2}), tag, 10).holds(10, 2));
}

TEST_P(FromSeveral, TheOldestMatchingReceiveWins) {
  const std::array<Sources, 6> sources{Sources::any(), 1, Sources::of({1, 2}), 1,
                                       Sources::any(), 1};
  std::vector<Transfer> receives;
  receives.reserve(sources.size());
  for (const auto& each : sources) receives.push_back(receive(nodes_[0], each, tag, 10));
  for (std::size_t i = 0; i < receives.size(); ++i) {
    EXPECT_THAT(send(nodes_[1], 0, tag, pattern(10, i)).wait(), Succeeded());
    EXPECT_TRUE(receives[i].holds(10, i));
  }
}

TEST_P(FromSeveral, AReceiveOutlastsAllButItsLastSource) {
  const auto first = receive(nodes_[0], Sources::of({1, 2}), tag, 10);
  const auto second = receive(nodes_[0], Sources::of({1, 2}), tag, 10);
  leave(1);
  const auto third = receive(nodes_[0], Sources::of({1, 2}), tag, 10);
  EXPECT_THAT(send(nodes_[2], 0, tag, pattern(10)).wait(), Succeeded());
  EXPECT_TRUE(first.holds(10));
  EXPECT_TRUE(third.stays_pending());
  leave(2);
  EXPECT_THAT(second.wait(), FailedWith(ErrorCode::peer_left));
  EXPECT_THAT(third.wait(), FailedWith(ErrorCode::peer_left));
  EXPECT_THAT(receive(nodes_[0], Sources::of({1, 2}), tag, 10).wait(),
              FailedWith(ErrorCode::peer_left));
}

TEST_P(FromSeveral, AnySourceFailsWhenAllOthersHaveLeft) {
  const auto received = receive(nodes_[0], Sources::any(), tag, 10);
  leave(1);
  leave(2);
  EXPECT_TRUE(received.stays_pending());
  leave(3);
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::peer_left));
}

TEST_P(FromSeveral, LosingOneSourceFailsTheReceivesThatNameIt) {
  const auto from_any = receive(nodes_[0], Sources::any(), tag, 10);
  const auto from_set = receive(nodes_[0], Sources::of({1, 2}), tag, 10);
  const auto from_others = receive(nodes_[0], Sources::of({1, 3}), tag, 10);
  const auto old = nodes_.replace(2);
  const auto posted_later = receive(nodes_[0], Sources::any(), tag + 1, 10);
  for (const auto& received : {from_any, from_set, posted_later}) {
    EXPECT_THAT(received.wait(), FailedWith(ErrorCode::peer_lost));
    EXPECT_EQ(received.wait().peer, 2U);
  }
  EXPECT_THAT(send(nodes_[3], 0, tag, pattern(10)).wait(), Succeeded());
  EXPECT_TRUE(from_others.holds(10));
}

/// Some of the receives are still on their way to the engine when the new session begins.
TEST(SeveralSources, AReceivePostedDuringAReadmissionNamesTheRankThatWasLost) {
  Nodes nodes(3);
  const Inbox<PeerEvent> events;
  nodes[0].on_peer_event(events);
  const auto replaced = nodes.replace(2);
  await_event(events, PeerEvent::Kind::ready, 2);

  const Sources sources = Sources::of({1, 2});
  std::size_t blamed_on_others = 0;
  const Completions readmitted;
  for (int n = 0; n < 100'000 && readmitted.size() == 0; ++n) {
    if (n == 5'000) nodes[0].readmit(2, readmitted);
    nodes[0].receive(sources, 1, {}, [&](const Completion& done) {
      if (done.error.code == ErrorCode::peer_lost && done.peer != 2) ++blamed_on_others;
    });
  }
  EXPECT_THAT(readmitted.next(), Succeeded());
  nodes[0].close();
  drain(nodes[0]);
  EXPECT_EQ(blamed_on_others, 0U);
}

}  // namespace
}  // namespace landfall::test
