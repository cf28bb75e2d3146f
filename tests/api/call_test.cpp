#include "landfall/call.hpp"

#include <latch>

#include "landfall/coroutine.hpp"
#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

class Call : public OnEveryRoute {
 protected:
  Call() { receiver_.subscribe(tag, {}, requests_); }

  Inbox<Message> requests_;
};
INSTANTIATE_TEST_SUITE_P(, Call, every_route(), name_of_route);

TEST_P(Call, GetsItsOwnReplyInAnyOrder) {
  const Bytes request = pattern(size_);
  std::array<Bytes, 2> answers{Bytes(100), Bytes(100)};
  const std::array<Completions, 2> done;
  call(sender_, to_, tag, request, answers[0], done[0]);
  const Message first = requests_.next();
  call(sender_, to_, tag, request, answers[1], done[1]);
  const Message second = requests_.next();
  EXPECT_TRUE(is_pattern(second.bytes(), 0));

  const Bytes later = pattern(100, 2);
  ASSERT_EQ(reply(receiver_, second, later), ErrorCode::ok);
  EXPECT_THAT(done[1].next(), Succeeded());
  EXPECT_EQ(answers[1], later);
  EXPECT_TRUE(done[0].stays_empty());
  const Bytes earlier = pattern(60, 1);
  ASSERT_EQ(reply(receiver_, first, earlier), ErrorCode::ok);
  EXPECT_EQ(done[0].next().size, 60U);
  EXPECT_TRUE(is_pattern(std::span(answers[0]).first(60), 1));
}

TEST_P(Call, FailsWithItsRequest) {
  receiver_.on_offer({tag + 1, tag + 1}, [](Offer offer) { offer.reject(); });
  const Bytes request = pattern(size_);
  Bytes answer(100);
  const Completions done;
  call(sender_, to_, tag + 1, request, answer, done);
  EXPECT_THAT(done.next(), UndeliveredWith(ErrorCode::rejected));
  EXPECT_TRUE(done.stays_empty());
}

TEST_P(Call, FailsWithAReplyThatIsTooLarge) {
  Bytes answer(10);
  const Completions done;
  call(sender_, to_, tag, {}, answer, done);
  const Bytes large = pattern(11);
  ASSERT_EQ(reply(receiver_, requests_.next(), large), ErrorCode::ok);
  const Completion failed = done.next();
  EXPECT_EQ(failed.error.code, ErrorCode::too_large);
  EXPECT_EQ(failed.delivery, Delivery::delivered);
}

/// Rank 1 calls rank 0.
class CallOf : public testing::Test {
 protected:
  CallOf() {
    nodes_[0].on_peer_event(events_);
    nodes_[0].subscribe(tag, {.bytes = 100}, requests_);
  }

  Completion drain(Rank rank) {
    const Completions drained;
    nodes_[rank].drain(drained);
    return drained.next();
  }

  Inbox<PeerEvent> events_;
  Nodes nodes_{2};
  Inbox<Message> requests_;
  Bytes answer_ = Bytes(100);
};

TEST_F(CallOf, AnEarlierLifeGetsNoReplyAndHoldsUpNoDrain) {
  const Completions done;
  call(nodes_[1], 0, tag, {}, answer_, done);
  const Message old_request = requests_.next();
  const auto replaced = nodes_.replace(1);
  EXPECT_FALSE(done.next().ok());
  await_event(events_, PeerEvent::Kind::ready, 1);
  block_on_success([&](Callback then) { nodes_[0].readmit(1, std::move(then)); });
  // A new process numbers its calls as the old one did.
  const auto same_number = receive(nodes_[1], 0, first_reply_tag + old_request.header(), 100);

  const Bytes stale = pattern(100);
  ASSERT_EQ(reply(nodes_[0], old_request, stale), ErrorCode::ok);
  EXPECT_THAT(drain(0), Succeeded());
  EXPECT_TRUE(same_number.stays_pending());

  call(nodes_[1], 0, tag, {}, answer_, done);
  const Bytes fresh = pattern(100, 1);
  ASSERT_EQ(reply(nodes_[0], requests_.next(), fresh), ErrorCode::ok);
  EXPECT_THAT(done.next(), Succeeded());
  EXPECT_EQ(answer_, fresh);
}

TEST_F(CallOf, ARankThatLeavesWithoutReplyingSaysThatItWasDelivered) {
  const Completions done;
  call(nodes_[1], 0, tag, {}, answer_, done);
  requests_.next();
  nodes_.destroy(0);
  const Completion failed = done.next();
  EXPECT_EQ(failed.error.code, ErrorCode::peer_left);
  EXPECT_EQ(failed.delivery, Delivery::delivered);
}

TEST_F(CallOf, ADroppedPendingLeavesEitherFailureToTheDrain) {
  const Bytes large = pattern(101);
  std::ignore =
      Pending([&](Callback then) { call(nodes_[1], 0, tag, large, answer_, std::move(then)); });
  EXPECT_THAT(drain(1), FailedWith(ErrorCode::too_large));

  std::ignore =
      Pending([&](Callback then) { call(nodes_[1], 0, tag, {}, answer_, std::move(then)); });
  const Completions drained;
  nodes_[1].drain(drained);
  ASSERT_EQ(reply(nodes_[0], requests_.next(), large), ErrorCode::ok);
  EXPECT_THAT(drained.next(), FailedWith(ErrorCode::too_large));
  EXPECT_THAT(drain(1), Succeeded());
}

TEST_F(CallOf, BlockOnNeedsNoWorker) {
  const auto replied = std::make_shared<std::latch>(1);
  nodes_.pool(1).submit([replied] { replied->wait(); });
  const std::jthread server(
      [&] { EXPECT_EQ(reply(nodes_[0], requests_.next(), {}), ErrorCode::ok); });
  EXPECT_THAT(
      block_on([&](Callback then) { call(nodes_[1], 0, tag, {}, answer_, std::move(then)); }),
      Succeeded());
  replied->count_down();
}

}  // namespace
}  // namespace landfall::test
