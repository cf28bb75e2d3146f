// Nothing that a node queues can wait for good behind newer work.

#include <atomic>
#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

/// Keeps `in_flight` sends pending, by posting the next from each callback, until it is destroyed.
class Stream {
 public:
  Stream(const Node& node, Tag first_tag, Tag tags, std::size_t bytes, std::size_t in_flight,
         std::int32_t priority = 0)
      : node_(node), block_(bytes), priority_(priority), pending_(in_flight) {
    for (std::size_t i = 0; i < in_flight; ++i) send_on(first_tag + i % tags);
  }
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() {
    is_over_ = true;
    EXPECT_TRUE(eventually([this] { return pending_ == 0; }));
  }

  [[nodiscard]] bool reaches(std::size_t completed) const {
    return eventually([&] { return completed_ >= completed; });
  }
  [[nodiscard]] std::size_t completed() const { return completed_; }

 private:
  void send_on(Tag each) {
    const auto again = [this, each](const Completion&) {
      ++completed_;
      if (!is_over_) return send_on(each);
      --pending_;
    };
    node_.send(0, each, block_, again, {.priority = priority_});
  }

  const Node& node_;
  Bytes block_;
  std::int32_t priority_;
  std::atomic<std::size_t> pending_;
  std::atomic<std::size_t> completed_ = 0;
  std::atomic<bool> is_over_ = false;
};

TEST(Fairness, ARecordPassesAnEndlessStreamOfMoreUrgentOnes) {
  Nodes nodes(2);
  nodes[0].subscribe(tag, {}, [](const Message&) {});
  const auto received = receive(nodes[0], 1, tag + 1, 8);
  const Stream urgent(nodes[1], tag, 1, 4 * kib, 5'000, 1);
  ASSERT_TRUE(urgent.reaches(5'000));
  const auto sent = send(nodes[1], 0, tag + 1, pattern(8));
  inspect(nodes[1]);
  const std::size_t before = urgent.completed();
  EXPECT_TRUE(
      eventually([&] { return !sent.stays_pending(1ms) || urgent.completed() > before + 50'000; }));
  ASSERT_FALSE(sent.stays_pending(0ms));
  EXPECT_TRUE(received.holds(8));
}

TEST(Fairness, EarlySendersTakeTurnsHoweverFarAheadOneIs) {
  constexpr std::size_t each = 20;
  Nodes nodes(3);
  std::vector<Transfer> sends;
  for (const Rank sender : {1, 2}) {
    for (std::size_t i = 0; i < each; ++i) sends.push_back(send(nodes[sender], 0, tag, pattern(8)));
    ASSERT_TRUE(
        eventually([&] { return inspect(nodes[0]).peers.at(sender).early_bytes >= each * 640; }));
  }
  for (std::size_t i = 0; i < 2 * each; ++i)
    EXPECT_EQ(receive(nodes[0], Sources::any(), tag, 8).wait().peer, 1 + i % 2);
  for (const Transfer& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
}

/// Rank 1 keeps a slow subscription's early arrivals from ever running out.
TEST(Fairness, ARefusedSenderGetsItsTurnAtASubscriptionThatAnotherKeepsFull) {
  std::atomic<bool> is_slow = true;
  Nodes nodes(3, early_budget(64 * kib));
  nodes[0].subscribe(tag, {.messages = 1}, [&](const Message&) {
    if (is_slow) std::this_thread::sleep_for(1ms);
  });
  {
    const Stream hog(nodes[1], tag, 1, 0, 16);
    ASSERT_TRUE(hog.reaches(16));
    std::vector<Transfer> unmatched;
    unmatched.reserve(100);
    for (int i = 0; i < 100; ++i) unmatched.push_back(send(nodes[2], 0, tag + 1, pattern(kib)));
    ASSERT_TRUE(eventually([&] { return inspect(nodes[0]).peers.at(2).counters.refusals > 0; }));
    const auto sent = send(nodes[2], 0, tag, pattern(8 * kib));
    EXPECT_FALSE(sent.stays_pending(20s));
    is_slow = false;
  }
  nodes[0].close();
}

TEST(Fairness, ARefusedSenderIsOfferedWhileAnotherKeepsTheHandlerFull) {
  std::atomic<bool> is_slow = true;
  Nodes nodes(3, early_budget(4 * kib));
  nodes[0].on_offer({}, [&](Offer offer) {
    if (is_slow) std::this_thread::sleep_for(1ms);
    offer.reject();
  });
  {
    const Stream hog(nodes[1], tag, 64, 0, 64);
    ASSERT_TRUE(hog.reaches(64));
    EXPECT_FALSE(send(nodes[2], 0, tag, pattern(8 * kib)).stays_pending(20s));
    is_slow = false;
  }
  nodes[0].close();
}

TEST(Fairness, ASenderThatWasRefusedBeforeTheSubscriptionBeganGetsItsTurn) {
  std::atomic<bool> is_slow = true;
  Nodes nodes(3, early_budget(256 * kib));
  std::vector<Transfer> unmatched;
  unmatched.reserve(400);
  for (int i = 0; i < 400; ++i) unmatched.push_back(send(nodes[2], 0, tag + 1, pattern(kib)));
  // Until the refusal, other tags may overtake these sends.
  ASSERT_TRUE(eventually([&] { return inspect(nodes[0]).peers.at(2).counters.refusals > 0; }));
  const auto sent = send(nodes[2], 0, tag, pattern(8 * kib));
  // The probe of a later tag follows that of `sent`.
  const auto follower = receive(nodes[0], 2, tag + 2, 0);
  ASSERT_THAT(send(nodes[2], 0, tag + 2, {}).wait(), Succeeded());
  {
    const Stream hog(nodes[1], tag, 1, 0, 48);
    ASSERT_TRUE(eventually([&] { return inspect(nodes[0]).peers.at(1).early_bytes > 16 * kib; }));
    nodes[0].subscribe(tag, {.messages = 1}, [&](const Message&) {
      if (is_slow) std::this_thread::sleep_for(5ms);
    });
    EXPECT_FALSE(sent.stays_pending(20s));
    is_slow = false;
  }
  nodes[0].close();
}

}  // namespace
}  // namespace landfall::test
