#include <latch>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using Kind = PeerEvent::Kind;
using testing::AllOf;
using testing::HasSubstr;

/// The parameter is the job's size. In the larger one, ranks 0 and `peer_` need not be neighbours.
class Peers : public testing::TestWithParam<Rank> {
 protected:
  Peers() { nodes_[0].on_peer_event(events_); }

  Completion readmit() {
    const Completions done;
    nodes_[0].readmit(peer_, done);
    return done.next();
  }

  void expect_traffic_both_ways(std::uint64_t seed) {
    for (const auto& [from, to] : {std::pair<Rank, Rank>(0, peer_), {peer_, 0}}) {
      for (const std::size_t size : {eager_size, pulled_size}) {
        const auto sent = send(nodes_[from], to, tag, pattern(size, seed));
        EXPECT_TRUE(receive(nodes_[to], from, tag, size).holds(size, seed));
        EXPECT_THAT(sent.wait(), Succeeded());
      }
    }
  }

  Inbox<PeerEvent> events_;
  Nodes nodes_{GetParam()};
  const Rank peer_ = GetParam() / 2;
};
INSTANTIATE_TEST_SUITE_P(, Peers, testing::Values(2, 23), testing::PrintToStringParamName());

TEST_P(Peers, LeavingFailsPendingAndLaterOperations) {
  const std::array pending{send(nodes_[0], peer_, tag, pattern(eager_size)),
                           send(nodes_[0], peer_, tag, pattern(pulled_size)),
                           receive(nodes_[0], peer_, tag, 1)};
  nodes_[peer_].close();
  for (const auto& each : pending) EXPECT_THAT(each.wait(), FailedWith(ErrorCode::peer_left));
  EXPECT_THAT(send(nodes_[0], peer_, tag, {}).wait(), UndeliveredWith(ErrorCode::peer_left));
  EXPECT_EQ(events_.next().kind, Kind::left);
  EXPECT_TRUE(events_.stays_empty());
  EXPECT_EQ(inspect(nodes_[0]).peers.at(peer_).state, PeerState::left);
}

TEST_P(Peers, AReceiveHearsThatAPeerNeverContactedHasLeft) {
  const auto received = receive(nodes_[0], peer_, tag, 1);
  nodes_.destroy(peer_);
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::peer_left));
}

TEST_P(Peers, WatchingNeedsNoOperation) {
  nodes_[0].watch(Sources::any());
  nodes_.destroy(peer_);
  const PeerEvent event = events_.next();
  EXPECT_EQ(std::tuple(event.kind, event.peer, event.generation),
            std::tuple(Kind::left, peer_, 0U));
}

TEST_P(Peers, ANewHandlerReplacesTheOld) {
  const Inbox<PeerEvent> newer;
  nodes_[0].on_peer_event(newer);
  nodes_[0].watch(peer_);
  nodes_[peer_].close();
  EXPECT_EQ(newer.next().peer, peer_);
  EXPECT_EQ(events_.size(), 0U);
}

TEST_P(Peers, ANewHandlerGetsTheEventsThatWaitedForAWorker) {
  const auto release = std::make_shared<std::latch>(1);
  nodes_[0].watch(peer_);
  std::latch busy(1);
  nodes_[0].inspect([release, &busy](const Snapshot&) {
    busy.count_down();
    release->wait();
  });
  busy.wait();
  nodes_[peer_].close();
  EXPECT_TRUE(events_.stays_empty());
  const Inbox<PeerEvent> newer;
  nodes_[0].on_peer_event(newer);
  release->count_down();
  EXPECT_EQ(newer.next().peer, peer_);
  EXPECT_EQ(events_.size(), 0U);
}

TEST_P(Peers, AnErrorNamesPeerAddressTagLabelAndCause) {
  const std::string address = inspect(nodes_[0]).peers.at(peer_).address;
  EXPECT_THAT(address, HasSubstr(":"));
  const auto received =
      receive(nodes_[0], peer_, tag, 1, {.label = std::string("halo {} of the 4th layer, west")});
  nodes_[peer_].close();
  EXPECT_THAT(received.wait().error.message,
              AllOf(HasSubstr("rank " + std::to_string(peer_)), HasSubstr(address),
                    HasSubstr(std::to_string(tag)), HasSubstr("halo {} of the 4th laye"),
                    HasSubstr("closed")));
  EXPECT_EQ(std::pair(received.wait().peer, received.wait().tag), std::pair(peer_, tag));
}

TEST_P(Peers, AReplacementIsLostThenReadyThenReadmitted) {
  expect_traffic_both_ways(1);
  const auto pending = receive(nodes_[0], peer_, tag, 1);
  const auto old = nodes_.replace(peer_);
  EXPECT_GT(nodes_[peer_].generation(), 0U);
  EXPECT_THAT(pending.wait(), FailedWith(ErrorCode::peer_lost));
  const PeerEvent lost = events_.next();
  EXPECT_EQ(std::pair(lost.kind, lost.peer), std::pair(Kind::lost, peer_));
  EXPECT_FALSE(lost.cause.empty());
  const PeerEvent ready = events_.next();
  EXPECT_EQ(std::pair(ready.kind, ready.generation),
            std::pair(Kind::ready, nodes_[peer_].generation()));
  EXPECT_THAT(readmit(), Succeeded());
  EXPECT_EQ(events_.next().kind, Kind::readmitted);
  expect_traffic_both_ways(2);
}

TEST_P(Peers, LossIsStickyAndTheReplacementWaitsUntilItIsReadmitted) {
  const auto old = nodes_.replace(peer_);
  const auto waiting = send(nodes_[peer_], 0, tag, pattern(10));
  EXPECT_TRUE(waiting.stays_pending());
  EXPECT_THAT(receive(nodes_[0], peer_, tag, 10).wait(), FailedWith(ErrorCode::peer_lost));
  EXPECT_THAT(send(nodes_[0], peer_, tag, {}).wait(), UndeliveredWith(ErrorCode::peer_lost));
  EXPECT_THAT(readmit(), Succeeded());
  EXPECT_TRUE(receive(nodes_[0], peer_, tag, 10).holds(10));
  EXPECT_THAT(waiting.wait(), Succeeded());
}

TEST_P(Peers, NothingOfAnOldLifeIsLeftOver) {
  for (std::uint32_t life = 1; life <= 3; ++life) {
    const std::array stale{send(nodes_[peer_], 0, tag, pattern(eager_size, 9)),
                           send(nodes_[peer_], 0, tag, pattern(pulled_size, 9)),
                           send(nodes_[0], peer_, tag, pattern(eager_size, 9))};
    ASSERT_TRUE(eventually([&] { return inspect(nodes_[0]).early_bytes > 0; }));
    const auto old = nodes_.replace(peer_);
    EXPECT_GT(nodes_[peer_].generation(), old->generation());
    EXPECT_THAT(readmit(), Succeeded());
    EXPECT_EQ(inspect(nodes_[0]).early_bytes, 0U);
    expect_traffic_both_ways(life);
    for (const auto& sent : stale) EXPECT_FALSE(sent.wait().ok());
  }
}

TEST_P(Peers, AReplacedProcessIsToldSo) {
  const Inbox<PeerEvent> own_events;
  nodes_[peer_].on_peer_event(own_events);
  const auto old = nodes_.replace(peer_);
  EXPECT_THAT(send(*old, 0, tag, {}).wait(), FailedWith(ErrorCode::replaced));
  await_event(own_events, Kind::replaced, peer_);
  EXPECT_THAT(receive(*old, peer_, tag, 0).wait(), FailedWith(ErrorCode::replaced));
}

TEST_P(Peers, ARankThatLeftMayComeBack) {
  nodes_[0].watch(peer_);
  nodes_.destroy(peer_);
  await_event(events_, Kind::left, peer_);
  nodes_.replace(peer_);
  await_event(events_, Kind::ready, peer_);
  EXPECT_THAT(readmit(), Succeeded());
  expect_traffic_both_ways(1);
}

TEST_P(Peers, ReadmittingALivePeerDisturbsNothing) {
  const auto received = receive(nodes_[0], peer_, tag + 1, 10);
  EXPECT_THAT(readmit(), Succeeded());
  EXPECT_THAT(send(nodes_[peer_], 0, tag + 1, pattern(10)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(10));
}

TEST_P(Peers, ReadmittingOneThatIsGoneFails) {
  const auto old = nodes_.replace(peer_);
  nodes_.destroy(peer_);
  EXPECT_FALSE(readmit().ok());
}

TEST_P(Peers, AReplacementLearnsOfEarlierRevocations) {
  nodes_[0].channel(1).revoke("before its time");
  const auto old = nodes_.replace(peer_);
  EXPECT_THAT(readmit(), Succeeded());
  EXPECT_THAT(send(nodes_[peer_].channel(1), 0, tag, {}).wait(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(receive(nodes_[peer_].channel(1), 0, tag, 0).wait(), FailedWith(ErrorCode::revoked));
}

TEST_P(Peers, AReplacementThatWaitsToBeReadmittedMayCancelAndClose) {
  const auto old = nodes_.replace(peer_);
  const auto cancelled = send(nodes_[peer_], 0, tag, pattern(10));
  const auto abandoned = send(nodes_[peer_], 0, tag + 1, pattern(10));
  nodes_[peer_].cancel(cancelled.id());
  EXPECT_THAT(cancelled.wait(), UndeliveredWith(ErrorCode::cancelled));
  nodes_[peer_].close();
  EXPECT_THAT(abandoned.wait(), FailedWith(ErrorCode::closed));
}

TEST_P(Peers, AReplacementThatWaitsToBeReadmittedHearsThatTheSurvivorLeft) {
  const auto old = nodes_.replace(peer_);
  const std::array waiting{send(nodes_[peer_], 0, tag, {}), receive(nodes_[peer_], 0, tag, 0)};
  nodes_[0].close();
  for (const auto& each : waiting) EXPECT_FALSE(each.wait().ok());
}

TEST_P(Peers, AnOfferFromAnOldLifeCannotBeAcceptedInTheNew) {
  const Inbox<Offer> offers;
  nodes_[0].on_offer({tag + 1, tag + 1}, offers);
  const auto stale = send(nodes_[peer_], 0, tag + 1, pattern(10, 1));
  Offer offer = offers.next();
  const auto old = nodes_.replace(peer_);
  EXPECT_THAT(readmit(), Succeeded());
  const auto fresh = send(nodes_[peer_], 0, tag + 1, pattern(10, 2));
  Offer fresh_offer = offers.next();
  EXPECT_THAT(accept(std::move(offer), 10).wait(), FailedWith(ErrorCode::peer_lost));
  EXPECT_TRUE(accept(std::move(fresh_offer), 10).holds(10, 2));
}

TEST(Replacement, DeliversNothingOnAChannelThatWasRevokedBeforeItJoined) {
  constexpr ChannelId last = 1'000;  // The earlier ones take a while to tell.
  Nodes nodes(2);
  for (ChannelId id = 1; id <= last; ++id) nodes[0].channel(id).revoke("long ago");
  inspect(nodes[0]);
  const auto replaced = nodes.replace(1);
  const Transfer received = receive(nodes[1].channel(last), 1, tag, 0);
  const Transfer sent = send(nodes[1].channel(last), 1, tag, {});
  const Transfer spared = receive(nodes[1], 1, tag, 0);
  EXPECT_THAT(send(nodes[1], 1, tag, {}).wait(), Succeeded());
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(received.wait().error.message, testing::HasSubstr("long ago"));
}

TEST(Replacement, DoesNotTakeItsOwnRevocationsForThoseBeforeItJoined) {
  Nodes nodes(2);
  nodes[0].channel(1).revoke("long ago");
  inspect(nodes[0]);
  for (ChannelId own = 2; own < 2'000; own += 100) {
    const auto replaced = nodes.replace(1);
    for (ChannelId id = own; id < own + 100; ++id) nodes[1].channel(id).revoke("just now");
    const Transfer received = receive(nodes[1].channel(1), 1, tag, 0);
    const Transfer sent = send(nodes[1].channel(1), 1, tag, {});
    EXPECT_THAT(received.wait(), FailedWith(ErrorCode::revoked));
    EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::revoked));
    block_on_success([&](Callback done) { nodes[0].readmit(1, std::move(done)); });
    for (const Rank rank : {1, 0}) {
      EXPECT_THAT(receive(nodes[rank].channel(own + 99), rank, tag, 0).wait(),
                  FailedWith(ErrorCode::revoked));
    }
  }
}

}  // namespace
}  // namespace landfall::test
