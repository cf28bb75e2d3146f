#include <random>
#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using Cancel = OnEveryRoute;
INSTANTIATE_TEST_SUITE_P(, Cancel, every_route(), name_of_route);

TEST_P(Cancel, AReceiveTakesTheLaterOnesOnItsTagWithIt) {
  const std::array receives{receive_one(), receive_one(), receive_one(), receive_one(tag + 1)};
  receiver_.cancel(receives[1].id());
  EXPECT_THAT(receives[1].wait(), UndeliveredWith(ErrorCode::cancelled));
  EXPECT_THAT(receives[2].wait(), UndeliveredWith(ErrorCode::cancelled));
  const std::array sends{send_one(0), send_one(1), send_one(2, tag + 1)};
  EXPECT_TRUE(receives[0].holds(size_, 0));
  EXPECT_TRUE(receives[3].holds(size_, 2));
  EXPECT_TRUE(receive_one().holds(size_, 1));
  EXPECT_EQ(receives[1].buffer(), Bytes(size_));
}

TEST_P(Cancel, ASendTakesTheLaterOnesOnItsTagWithIt) {
  for (const bool arrived : {true, false}) {
    const std::array sends{send_one(0), send_one(1), send_one(2), send_one(3, tag + 1)};
    if (arrived) let_it_arrive();
    sender_.cancel(sends[1].id());
    EXPECT_THAT(sends[1].wait(), UndeliveredWith(ErrorCode::cancelled));
    EXPECT_THAT(sends[2].wait(), UndeliveredWith(ErrorCode::cancelled));
    const auto next = send_one(4);
    EXPECT_TRUE(receive_one().holds(size_, 0));
    EXPECT_TRUE(receive_one().holds(size_, 4));
    EXPECT_TRUE(receive_one(tag + 1).holds(size_, 3));
    EXPECT_THAT(sends[0].wait(), Succeeded());
  }
  EXPECT_EQ(inspect(receiver_).early_bytes, 0U);
}

TEST_P(Cancel, ASendPostedRightAfterTheCancelIsSpared) {
  const auto doomed = send_one(0);
  let_it_arrive();
  sender_.cancel(doomed.id());
  const auto spared = send_one(1);
  EXPECT_THAT(doomed.wait(), UndeliveredWith(ErrorCode::cancelled));
  EXPECT_TRUE(receive_one().holds(size_, 1));
  EXPECT_THAT(spared.wait(), Succeeded());
}

TEST_P(Cancel, SparesTheSameTagOnAnotherChannel) {
  const auto doomed = send_one(0);
  const auto spared = send(sender_.channel(1), to_, tag, pattern(size_, 1));
  sender_.cancel(doomed.id());
  EXPECT_THAT(doomed.wait(), FailedWith(ErrorCode::cancelled));
  EXPECT_TRUE(receive(receiver_.channel(1), from_, tag, size_).holds(size_, 1));
}

TEST_P(Cancel, AStaleIdHarmsNothing) {
  std::vector<OperationId> stale{OperationId::none, OperationId{~0ULL}, OperationId{1ULL << 31}};
  for (int i = 0; i < 10; ++i) {
    const auto sent = send_one();
    const auto received = receive_one();
    ASSERT_TRUE(received.holds(size_) && sent.wait().ok());
    stale.insert(stale.end(), {sent.id(), received.id()});
  }
  const auto sent = send_one(1, tag + 1);
  const auto received = receive_one();
  for (const OperationId id : stale) {
    sender_.cancel(id);
    receiver_.cancel(id);
  }
  EXPECT_TRUE(receive_one(tag + 1).holds(size_, 1));
  EXPECT_THAT(send_one(2).wait(), Succeeded());
  EXPECT_TRUE(received.holds(size_, 2));
}

void dawdle(std::mt19937& random) {
  std::this_thread::sleep_for(std::chrono::microseconds(random() % 200));
}

TEST_P(Cancel, ASendThatRacesItsMatchIsDeliveredOrCancelledButNeverBoth) {
  std::mt19937 random(3);
  for (Tag round = 0; round < 100; ++round) {
    const auto sent = send_one(1, round);
    dawdle(random);
    const auto received = receive_one(round);
    if (round % 2 == 0) dawdle(random);
    sender_.cancel(sent.id());
    if (sent.wait().ok()) {
      ASSERT_TRUE(received.holds(size_, 1));
      continue;
    }
    ASSERT_THAT(sent.wait(), UndeliveredWith(ErrorCode::cancelled));
    ASSERT_THAT(send_one(2, round).wait(), Succeeded());
    ASSERT_TRUE(received.holds(size_, 2));
  }
}

TEST_P(Cancel, AReceiveThatRacesItsMatchLosesNoMessage) {
  std::mt19937 random(4);
  for (std::size_t round = 0; round < 100; ++round) {
    auto received = receive_one();
    const auto sent = send_one(round);
    if (round % 2 == 0) dawdle(random);
    receiver_.cancel(received.id());
    if (!received.wait().ok()) {
      ASSERT_THAT(received.wait(), FailedWith(ErrorCode::cancelled));
      received = receive_one();
    }
    ASSERT_TRUE(received.holds(size_, round));
    ASSERT_THAT(sent.wait(), Succeeded());
  }
}

TEST(CancelAmongPeers, SparesTheSameTagOnAnotherPeer) {
  Nodes nodes(3);
  const std::array sends{send(nodes[0], 1, tag, {}), send(nodes[0], 2, tag, {})};
  const std::array receives{receive(nodes[0], 1, tag, 0), receive(nodes[0], 2, tag, 0),
                            receive(nodes[0], Sources::any(), tag + 1, 0)};
  for (const auto& doomed : {sends[0], receives[0], receives[2]}) {
    nodes[0].cancel(doomed.id());
    EXPECT_THAT(doomed.wait(), FailedWith(ErrorCode::cancelled));
  }
  EXPECT_TRUE(receive(nodes[2], 0, tag, 0).holds(0));
  EXPECT_THAT(send(nodes[2], 0, tag, {}).wait(), Succeeded());
}

TEST(CancelAmongPeers, TakesEachLaterReceiveThatCouldGetAnothersMessage) {
  Nodes nodes(5);
  const auto from = [&](const Sources& sources) { return receive(nodes[0], sources, tag, 8); };
  const Transfer earlier = from(Sources::of({1, 2}));
  const Transfer first = from(1);
  const Transfer before_the_link = from(2);
  const std::array taken{from(Sources::of({1, 2})), from(2), from(Sources::of({2, 3})), from(3)};
  const Transfer unrelated = from(4);
  const std::array after_any{from(Sources::any()), from(4)};
  nodes[0].cancel(first.id());
  EXPECT_THAT(first.wait(), UndeliveredWith(ErrorCode::cancelled));

  for (std::uint64_t seed = 0; seed < 2; ++seed) send(nodes[2], 0, tag, pattern(8, seed)).wait();
  send(nodes[4], 0, tag, pattern(8, 2)).wait();
  EXPECT_TRUE(earlier.holds(8, 0));
  EXPECT_TRUE(before_the_link.holds(8, 1));
  EXPECT_TRUE(unrelated.holds(8, 2));
  nodes[0].close();
  for (const Transfer& each : taken) EXPECT_THAT(each.wait(), FailedWith(ErrorCode::cancelled));
  for (const Transfer& each : after_any) EXPECT_THAT(each.wait(), FailedWith(ErrorCode::cancelled));
}

TEST(CancelAmongPeers, LosesOnceAMessageHasPassedAReceiveThatIsAboutToFail) {
  Nodes nodes(2);
  const Sources both = Sources::of({0, 1});
  const Transfer first = receive(nodes[0], both, tag + 1, 0);
  // These take many turns to fail, and so keep the next one waiting.
  for (int i = 0; i < 100'000; ++i) nodes[0].receive(both, tag + 1, {}, [](const Completion&) {});
  const Transfer passed = receive(nodes[0], both, tag, 8);
  const Transfer later = receive(nodes[0], 0, tag, 8);
  inspect(nodes[0]);  // All of them are posted when it answers.
  const std::jthread leaver([&] { nodes[1].close(); });
  ASSERT_THAT(first.wait(), FailedWith(ErrorCode::peer_left));

  const Transfer sent = send(nodes[0], 0, tag, pattern(8));
  ASSERT_TRUE(later.holds(8));
  nodes[0].cancel(passed.id());
  EXPECT_THAT(passed.wait(), FailedWith(ErrorCode::peer_left));
  EXPECT_THAT(sent.wait(), Succeeded());
}

}  // namespace
}  // namespace landfall::test
