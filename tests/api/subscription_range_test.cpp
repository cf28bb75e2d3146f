#include <set>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class SubscriptionRange : public OnEveryRoute {
 protected:
  OperationId subscribe(SubscriptionLimits limits = {}) {
    return receiver_.subscribe_range({tag, tag + 99}, limits, messages_, ended_);
  }

  Inbox<Message> messages_;
  Completions ended_;
};
INSTANTIATE_TEST_SUITE_P(, SubscriptionRange, every_route(), name_of_route);

TEST_P(SubscriptionRange, TakesEachTagInOrderUnderOneLimit) {
  constexpr std::size_t tags = 10;
  std::vector<Transfer> sends;
  for (std::size_t i = 0; i < 4 * tags; ++i) {
    if (i == 2 * tags) {
      let_it_arrive();
      subscribe({.bytes = 3 * size_});
    }
    sends.push_back(send_one(i, tag + 11 * (i % tags)));
  }
  std::array<std::size_t, tags> taken{};
  for (std::size_t n = 0; n < sends.size(); ++n) {
    const Message message = messages_.next();
    const std::size_t place = (message.tag() - tag) / 11;
    ASSERT_EQ(message.bytes().size(), size_);
    ASSERT_TRUE(is_pattern(message.bytes(), tags * taken.at(place)++ + place));
    ASSERT_LT(messages_.size(), 3U);
  }
  for (const auto& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(SubscriptionRange, AFullOneHoldsUpNoPostedReceive) {
  subscribe({.messages = 1});
  const auto first = send_one(0);
  const Message held = messages_.next();
  std::vector<Transfer> sends;
  for (Tag i = 1; i <= 20; ++i) sends.push_back(send_one(i, tag + i));
  let_it_arrive();
  for (Tag i = 20; i > 0; --i) EXPECT_TRUE(receive_one(tag + i).holds(size_, i));
  for (const auto& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
  EXPECT_TRUE(messages_.stays_empty());
}

TEST_P(SubscriptionRange, LeavesOtherTagsAndThoseThatHaveTheirOwnSubscription) {
  const Inbox<Message> own;
  subscribe();
  const OperationId inner = receiver_.subscribe(tag + 1, {}, own);
  const std::array outside{send_one(1, tag - 1), send_one(2, tag + 100)};
  EXPECT_THAT(send_one(3, tag + 1).wait(), Succeeded());
  EXPECT_TRUE(is_pattern(own.next().bytes(), 3));
  EXPECT_TRUE(messages_.stays_empty());
  EXPECT_TRUE(receive_one(tag - 1).holds(size_, 1));
  EXPECT_TRUE(receive_one(tag + 100).holds(size_, 2));
  receiver_.cancel(inner);
  let_it_arrive();
  EXPECT_THAT(send_one(4, tag + 1).wait(), Succeeded());
  EXPECT_TRUE(is_pattern(messages_.next().bytes(), 4));
}

TEST_P(SubscriptionRange, RefusesAMessageThatCouldNeverFit) {
  subscribe({.bytes = size_ - 1});
  EXPECT_THAT(send_one(0, tag + 5).wait(), UndeliveredWith(ErrorCode::too_large));
}

TEST(SubscriptionRanges, MayNotOverlapOrBeEmpty) {
  Nodes nodes(1);
  const Inbox<Message> messages;
  const Completions ended;
  nodes[0].subscribe_range({10, 19}, {}, messages);
  nodes[0].subscribe_range({19, 30}, {}, messages, ended);
  nodes[0].on_offer({0, 10}, Inbox<Offer>(), ended);
  nodes[0].subscribe_range({41, 40}, {}, messages, ended);
  for (int i = 0; i < 3; ++i) EXPECT_THAT(ended.next(), FailedWith(ErrorCode::invalid_argument));
}

TEST(SubscriptionRanges, SmallMessagesDoNotKeepALargeOneOut) {
  Nodes nodes(2);
  const Inbox<Message> messages;
  nodes[0].subscribe_range({}, {.bytes = 4 * kib}, messages);
  EXPECT_THAT(send(nodes[1], 0, 1, pattern(100)).wait(), Succeeded());
  std::optional<Message> held = messages.next();
  const Transfer large = send(nodes[1], 0, 2, pattern(4 * kib));
  ASSERT_TRUE(large.stays_pending());
  const Transfer small = send(nodes[1], 0, 3, pattern(100));
  EXPECT_TRUE(small.stays_pending());
  held.reset();
  EXPECT_EQ(messages.next().tag(), 2U);
  EXPECT_EQ(messages.next().tag(), 3U);
  for (const auto& sent : {large, small}) EXPECT_THAT(sent.wait(), Succeeded());
}

TEST(SubscriptionRanges, ManyTagsPassATightLimitAndAFullEarlyBudget) {
  constexpr Tag count = 5000;
  Nodes nodes(3, early_budget(64 * kib));
  const Inbox<Message> messages;
  nodes[0].subscribe_range({}, {.bytes = 32 * kib}, messages);
  std::vector<Transfer> sends;
  for (Tag i = 0; i < count; ++i) sends.push_back(send(nodes[1 + i % 2], 0, i, pattern(i, i)));
  std::set<Tag> seen;
  for (Tag n = 0; n < count; ++n) {
    const Message message = messages.next();
    ASSERT_EQ(message.bytes().size(), message.tag());
    ASSERT_TRUE(is_pattern(message.bytes(), message.tag()));
    ASSERT_TRUE(seen.insert(message.tag()).second);
  }
  for (const auto& sent : sends) ASSERT_THAT(sent.wait(), Succeeded());
}

TEST(SubscriptionRanges, AStallIsExplainedOnceASenderWaits) {
  for (const std::uint64_t budget : {64 * kib, 0 * kib}) {
    const Inbox<std::string> log;
    Nodes nodes(2, [&](Options& options) {
      options.early_budget_bytes = budget;
      if (options.rank != 0) return;
      options.warn_after = 100ms;
      options.log_sink = [log](LogLevel, std::string_view line) { log(std::string(line)); };
    });
    const Inbox<Message> messages;
    nodes[0].subscribe_range({10, 19}, {.messages = 1}, messages);
    EXPECT_THAT(send(nodes[1], 0, 10, pattern(100)).wait(), Succeeded());
    std::optional<Message> held = messages.next();
    EXPECT_TRUE(log.stays_empty(500ms));
    const Transfer waiting = send(nodes[1], 0, 11, pattern(100));
    EXPECT_THAT(log.next(),
                testing::AllOf(HasSubstr("tags 10 to 19"), HasSubstr("holds 1 messages")));
    held.reset();
    EXPECT_THAT(waiting.wait(), Succeeded());
  }
}

}  // namespace
}  // namespace landfall::test
