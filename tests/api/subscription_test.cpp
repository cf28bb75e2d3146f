#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

class Subscription : public OnEveryRoute {
 protected:
  OperationId subscribe(SubscriptionLimits limits = {}) {
    return receiver_.subscribe(tag, limits, messages_, ended_);
  }

  Message expect_message(std::uint64_t seed) {
    Message message = messages_.next();
    EXPECT_EQ(message.bytes().size(), size_);
    EXPECT_TRUE(is_pattern(message.bytes(), seed)) << seed;
    return message;
  }

  void expect_only_two_at_a_time(SubscriptionLimits limits) {
    subscribe(limits);
    std::vector<Transfer> sends;
    for (std::size_t i = 0; i < 8; ++i) sends.push_back(send_one(i));
    Message older = expect_message(0);
    Message newer = expect_message(1);
    EXPECT_TRUE(messages_.stays_empty());
    EXPECT_TRUE(sends[2].stays_pending({}));
    for (std::size_t i = 2; i < sends.size(); ++i) {
      older = std::move(newer);
      newer = expect_message(i);
    }
    for (const auto& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
  }

  Inbox<Message> messages_;
  Completions ended_;
};
INSTANTIATE_TEST_SUITE_P(, Subscription, every_route(), name_of_route);

TEST_P(Subscription, TakesEarlierAndLaterMessagesInOrder) {
  const auto before = Clock::now();
  const std::array earlier{send_one(0), send_one(1)};
  let_it_arrive();
  subscribe();
  const auto later = send_one(2);
  for (std::size_t i = 0; i < 3; ++i) {
    const Message message = expect_message(i);
    EXPECT_EQ(std::pair(message.source(), message.tag()), std::pair(from_, tag));
    EXPECT_GE(message.ready_at(), before);
  }
  for (const auto& sent : {earlier[0], earlier[1], later}) EXPECT_THAT(sent.wait(), Succeeded());
  EXPECT_THAT(send(sender_, to_, tag, {}).wait(), Succeeded());
  EXPECT_TRUE(messages_.next().bytes().empty());
}

TEST_P(Subscription, YieldsToAPostedReceiveAndIgnoresOtherTags) {
  subscribe();
  const auto received = receive_one();
  const std::array sends{send_one(9, tag + 1), send_one(0), send_one(1)};
  EXPECT_TRUE(received.holds(size_, 0));
  expect_message(1);
  EXPECT_TRUE(receive_one(tag + 1).holds(size_, 9));
}

TEST_P(Subscription, SendersWaitAtItsMessageLimit) { expect_only_two_at_a_time({.messages = 2}); }

TEST_P(Subscription, SendersWaitAtItsByteLimit) { expect_only_two_at_a_time({.bytes = 2 * size_}); }

TEST_P(Subscription, AFullOneHoldsUpNoPostedReceive) {
  subscribe({.messages = 1});
  const std::array sends{send_one(0), send_one(1)};
  const Message held = expect_message(0);
  let_it_arrive();
  EXPECT_TRUE(receive_one().holds(size_, 1));
  EXPECT_THAT(sends[1].wait(), Succeeded());
}

TEST_P(Subscription, AMessageThatCouldNeverFitFailsAtItsSender) {
  subscribe({.bytes = size_});
  EXPECT_THAT(send(sender_, to_, tag, pattern(size_ + 1)).wait(),
              UndeliveredWith(ErrorCode::too_large));
  EXPECT_THAT(send_one().wait(), Succeeded());
  expect_message(0);
}

TEST_P(Subscription, CancellingEndsItAndLeavesWaitingMessagesToItsSuccessor) {
  const OperationId id = subscribe({.messages = 1});
  const std::array sends{send_one(0), send_one(1)};
  std::optional<Message> held = expect_message(0);
  receiver_.cancel(id);
  EXPECT_THAT(ended_.next(), FailedWith(ErrorCode::cancelled));
  EXPECT_TRUE(is_pattern(held->bytes(), 0));
  held.reset();
  EXPECT_TRUE(sends[1].stays_pending());
  subscribe();
  expect_message(1);
}

TEST_P(Subscription, RevokeAndCloseEndIt) {
  subscribe();
  receiver_.channel(1).subscribe(tag, {}, messages_, ended_);
  sender_.channel(1).revoke("enough");
  EXPECT_THAT(ended_.next(), FailedWith(ErrorCode::revoked));
  receiver_.close();
  EXPECT_THAT(ended_.next(), FailedWith(ErrorCode::closed));
}

TEST_P(Subscription, AMessageOutlivesItsNode) {
  subscribe();
  const auto sent = send_one();
  Message message = expect_message(0);
  nodes_.destroy(to_);
  EXPECT_TRUE(is_pattern(message.bytes()));
  std::jthread([dropped = std::move(message)] { EXPECT_EQ(dropped.tag(), tag); });
}

TEST(Subscriptions, StayWhenPeersLeaveOrAreLost) {
  Nodes nodes(4);
  const Inbox<Message> messages;
  const Completions ended;
  nodes[0].subscribe(tag, {}, messages, ended);
  nodes[1].close();
  const auto old = nodes.replace(2);
  EXPECT_THAT(send(nodes[3], 0, tag, pattern(5)).wait(), Succeeded());
  EXPECT_EQ(messages.next().source(), 3U);
  EXPECT_TRUE(ended.stays_empty());
}

TEST(Subscriptions, AndOfferHandlersEndOnlyAfterTheirLastCallHasReturned) {
  for (const bool offers : {false, true}) {
    const Inbox<bool> entered;
    const Inbox<bool> may_return;
    const Completions ended;
    const auto handler = [&](const auto&) {
      entered(true);
      may_return.next();
    };
    Nodes nodes(1, {}, 2);
    const OperationId id = offers ? nodes[0].on_offer({}, handler, ended)
                                  : nodes[0].subscribe(tag, {}, handler, ended);
    nodes[0].send(0, tag, {}, {});
    entered.next();
    nodes[0].cancel(id);
    EXPECT_TRUE(ended.stays_empty());
    may_return(true);
    EXPECT_THAT(ended.next(), FailedWith(ErrorCode::cancelled));
  }
}

TEST(Subscriptions, ManySendersShareATightLimitWithoutLossOrDisorder) {
  constexpr std::size_t each = 300;
  const auto size_of = [](std::size_t i) { return i % 10 == 0 ? 50 * kib : i; };
  Nodes nodes(4, early_budget(8 * kib));
  const Inbox<Message> messages;
  nodes[0].subscribe(tag, {.bytes = 60 * kib, .messages = 3}, messages);
  std::vector<Transfer> sends;
  for (std::size_t i = 0; i < 4 * each; ++i) {
    sends.push_back(send(nodes[i % 4], 0, tag, pattern(size_of(i / 4), i)));
  }
  std::array<std::size_t, 4> taken{};
  for (std::size_t n = 0; n < sends.size(); ++n) {
    const Message message = messages.next();
    const std::size_t i = taken.at(message.source())++;
    ASSERT_EQ(message.bytes().size(), size_of(i));
    ASSERT_TRUE(is_pattern(message.bytes(), 4 * i + message.source()));
    ASSERT_LT(messages.size(), 3U);
  }
  for (const auto& sent : sends) ASSERT_THAT(sent.wait(), Succeeded());
}

TEST(Subscriptions, TakeWhatWaitedBehindACancelledMessageUnderALongTimeout) {
  Nodes nodes(3, [](Options& options) { options.peer_timeout = std::chrono::hours(1); });
  const Inbox<Message> messages;
  nodes[0].subscribe(tag, {.bytes = 4 * kib}, messages);
  EXPECT_THAT(send(nodes[1], 0, tag, pattern(100)).wait(), Succeeded());
  const Transfer large = send(nodes[1], 0, tag, pattern(4 * kib));
  EXPECT_TRUE(large.stays_pending());
  const Transfer small = send(nodes[2], 0, tag, pattern(100));
  static_cast<void>(small.stays_pending());
  nodes[1].cancel(large.id());
  EXPECT_THAT(small.wait(), Succeeded());
}

}  // namespace
}  // namespace landfall::test
