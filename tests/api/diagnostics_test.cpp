#include <numeric>
#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(Inspect, ListsPendingOperationsOldestFirst) {
  Nodes nodes(3);
  const auto sent = send(nodes[0].channel(4), 1, tag, pattern(eager_size), {.label = "first"});
  ASSERT_TRUE(sent.stays_pending());
  const auto from_set = receive(nodes[0], Sources::of({2, 1}), tag + 1, 5);
  ASSERT_TRUE(from_set.stays_pending());
  const auto from_any = receive(nodes[0], Sources::any(), tag + 2, 5);

  const Snapshot snapshot = inspect(nodes[0]);
  EXPECT_EQ(snapshot.pending_operations, 3U);
  EXPECT_EQ(snapshot.peers.at(1).pending_sends, 1U);
  ASSERT_EQ(snapshot.oldest.size(), 3U);
  const PendingOperation& first = snapshot.oldest[0];
  EXPECT_EQ(std::tuple(first.is_send, first.channel, first.tag, first.size, first.label),
            std::tuple(true, 4U, tag, eager_size, "first"));
  EXPECT_THAT(first.peers, ElementsAre(1));
  EXPECT_GE(first.age, a_while);
  EXPECT_FALSE(first.stage.empty());
  EXPECT_THAT(snapshot.oldest[1].peers, ElementsAre(1, 2));
  EXPECT_THAT(snapshot.oldest[2].peers, ElementsAre());
}

TEST(Inspect, ListsAtMostSixtyFour) {
  Nodes nodes(2);
  for (Tag i = 0; i < 500; ++i) nodes[0].receive(1, i, {}, {});
  const Snapshot snapshot = inspect(nodes[0]);
  EXPECT_EQ(snapshot.pending_operations, 500U);
  EXPECT_EQ(snapshot.peers.at(1).pending_receives, 500U);
  EXPECT_EQ(snapshot.oldest.size(), 64U);
}

TEST(Inspect, CountsTrafficAndFailures) {
  Nodes nodes(2);
  for (const std::size_t size : {eager_size, pulled_size, pulled_size + 1}) {
    const auto received = receive(nodes[1], 0, tag, pulled_size);
    EXPECT_EQ(send(nodes[0], 1, tag, pattern(size)).wait().ok(), size <= pulled_size);
  }
  const Snapshot sender = inspect(nodes[0]);
  const PeerCounters& out = sender.peers.at(1).counters;
  const PeerCounters in = inspect(nodes[1]).peers.at(0).counters;
  const auto expected = std::tuple(2U, eager_size + pulled_size, 1U);
  EXPECT_EQ(std::tuple(out.messages_sent, out.bytes_sent, out.failures), expected);
  EXPECT_EQ(std::tuple(in.messages_received, in.bytes_received, in.failures), expected);
  EXPECT_EQ(std::reduce(out.send_latency.buckets.begin(), out.send_latency.buckets.end()), 2U);
  EXPECT_EQ(out.corrupt_frames, 0U);
  EXPECT_TRUE(sender.peers[1].connected);
  EXPECT_GE(sender.sockets_peak, sender.sockets);
  EXPECT_GT(sender.sockets, 0U);
}

TEST(Inspect, ShowsTheEarlyBudgetFillAndEmpty) {
  constexpr std::size_t budget_bytes = 64 * kib;
  Nodes nodes(2, early_budget(budget_bytes));
  std::vector<Transfer> sends;
  for (Tag i = 0; i < 200; ++i) sends.push_back(send(nodes[0], 1, i, pattern(eager_size)));
  ASSERT_TRUE(eventually([&] { return inspect(nodes[1]).peers.at(0).counters.refusals > 0; }));
  const Snapshot full = inspect(nodes[1]);
  EXPECT_EQ(full.early_budget_bytes, budget_bytes);
  EXPECT_GT(full.early_bytes, 0U);
  EXPECT_EQ(full.early_bytes, full.peers.at(0).early_bytes);
  for (Tag i = 0; i < 200; ++i) ASSERT_TRUE(receive(nodes[1], 0, i, eager_size).holds(eager_size));
  const Snapshot empty = inspect(nodes[1]);
  EXPECT_EQ(empty.early_bytes, 0U);
  EXPECT_GE(empty.early_bytes_peak, full.early_bytes);
  EXPECT_LE(empty.early_bytes_peak, budget_bytes);
}

class Log : public testing::Test {
 protected:
  Configure logging_at(LogLevel threshold) {
    return [threshold, lines = lines_](Options& options) {
      options.warn_after = 100ms;
      options.log_level = threshold;
      options.log_sink = [lines](LogLevel, std::string_view line) { lines(std::string(line)); };
    };
  }

  Inbox<std::string> lines_;
};

TEST_F(Log, ExplainsASendLeftUnmatchedWhichStillCompletes) {
  Nodes nodes(2, logging_at(LogLevel::warning));
  const auto sent = send(nodes[0], 1, tag, pattern(10), {.label = "forgotten tile"});
  EXPECT_THAT(lines_.next(), AllOf(HasSubstr("rank 1"), HasSubstr(std::to_string(tag)),
                                   HasSubstr("forgotten tile"), HasSubstr("receive")));
  EXPECT_TRUE(receive(nodes[1], 0, tag, 10).holds(10));
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_F(Log, ExplainsASendBehindReceivesThatAreMeantToStay) {
  Nodes nodes(2, logging_at(LogLevel::warning));
  for (int i = 0; i < 100; ++i) nodes[0].receive(1, tag, {}, {});
  const auto sent = send(nodes[0], 1, tag, {}, {.label = "stuck"});
  while (lines_.next().find("stuck") == std::string::npos) {
  }
  EXPECT_TRUE(receive(nodes[1], 0, tag, 0).holds(0));
}

TEST_F(Log, IsNotFloodedByManyUnmatchedReceives) {
  Nodes nodes(2, logging_at(LogLevel::warning));
  for (int i = 0; i < 10'000; ++i) nodes[0].receive(1, tag, {}, {});
  EXPECT_THAT(lines_.next(), HasSubstr(std::to_string(tag)));
  std::this_thread::sleep_for(1s);
  EXPECT_LT(lines_.size(), 50U);
}

TEST_F(Log, KeepsToItsLevel) {
  Nodes nodes(2, logging_at(LogLevel::error));
  const auto sent = send(nodes[0], 1, tag, {});
  EXPECT_TRUE(lines_.stays_empty(2s));
}

TEST(Waiting, ForALivePeerIsNotAFailureHoweverLong) {
  Nodes nodes(2, [](Options& options) { options.peer_timeout = 1s; });
  const auto sent = send(nodes[0], 1, tag, pattern(pulled_size));
  const auto received = receive(nodes[0], 1, tag, 10);
  const Inbox<Offer> offers;
  nodes[1].on_offer({tag + 1, tag + 1}, offers);
  const auto offered = send(nodes[0], 1, tag + 1, pattern(pulled_size));
  EXPECT_TRUE(sent.stays_pending(4s));
  EXPECT_TRUE(accept(offers.next(), pulled_size).holds(pulled_size));
  EXPECT_TRUE(receive(nodes[1], 0, tag, pulled_size).holds(pulled_size));
  EXPECT_THAT(send(nodes[1], 0, tag, pattern(10)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(10));
}

}  // namespace
}  // namespace landfall::test
