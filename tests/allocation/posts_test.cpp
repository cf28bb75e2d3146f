// A call that throws std::bad_alloc has done nothing, and holds on to nothing.

#include <algorithm>
#include <filesystem>
#include <set>

#include "tests/allocation/failing_allocator.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 7;

class OutOfMemory : public testing::Test {
 protected:
  /// Expects each failure of `post` to destroy the callback without running it.
  void expect_nothing_kept(const std::function<void(Callback)>& post) {
    const auto token = std::make_shared<int>();
    const Completions completions;
    const int failures = fail_each_allocation(
        [&] { post([token, completions](Completion done) { completions(std::move(done)); }); },
        [&] { EXPECT_EQ(token.use_count(), 1); });
    EXPECT_GT(failures, 0);
    nodes_[0].close();
    completions.next();
    EXPECT_TRUE(completions.stays_empty());
  }

  Offer next_offer() {
    const Inbox<Offer> offers;
    nodes_[0].on_offer({}, offers);
    sent_.emplace(send(nodes_[0], 0, tag, pattern(8)));
    return offers.next();
  }

  Bytes bytes_ = pattern(1024);
  Nodes nodes_{1, [](Options& options) { options.copy_budget_bytes = 64 << 10; }};
  std::optional<Transfer> sent_;
};

TEST_F(OutOfMemory, SendGatherKeepsNothing) {
  const std::vector<ConstBuffer> pieces(5, ConstBuffer(bytes_));
  expect_nothing_kept(
      [&](Callback done) { nodes_[0].send_gather(0, tag, pieces, std::move(done)); });
}

TEST_F(OutOfMemory, ReceiveScatterKeepsNothing) {
  const std::vector<MutableBuffer> pieces(5, MutableBuffer(bytes_));
  expect_nothing_kept(
      [&](Callback done) { nodes_[0].receive_scatter(0, tag, pieces, std::move(done)); });
}

TEST_F(OutOfMemory, APostWithABadRankKeepsNothing) {
  expect_nothing_kept([&](Callback done) { nodes_[0].send(9, tag, bytes_, std::move(done)); });
}

TEST_F(OutOfMemory, SubscribeKeepsNothing) {
  expect_nothing_kept([&](Callback ended) {
    nodes_[0].subscribe(
        tag, {}, [](Message) {}, std::move(ended));
  });
}

TEST_F(OutOfMemory, SendCopyRefundsItsCharge) {
  const auto send_copy = [&] { EXPECT_EQ(nodes_[0].send_copy(0, tag, bytes_), ErrorCode::ok); };
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(fail_allocation(0, send_copy));
  send_copy();
  EXPECT_TRUE(receive(nodes_[0], 0, tag, bytes_.size()).holds(bytes_.size()));
}

TEST_F(OutOfMemory, AnOfferCanStillBeRejected) {
  std::optional<Offer> offer = next_offer();
  fail_allocation(0, [&] { offer->reject(); });
  offer.reset();
  EXPECT_THAT(sent_->wait(std::chrono::seconds(10)), FailedWith(ErrorCode::rejected));
}

TEST_F(OutOfMemory, ANodeCanStillBeDestroyed) {
  const auto pending = receive(nodes_[0], 0, tag, 8);
  fail_allocation(0, [&] { nodes_.destroy(0); });
  EXPECT_THAT(pending.wait(), FailedWith(ErrorCode::closed));
}

std::ptrdiff_t entries_in(const char* folder) {
  return std::distance(std::filesystem::directory_iterator(folder), {});
}

std::set<std::filesystem::path> thread_ids() {
  return {std::filesystem::directory_iterator("/proc/self/task"), {}};
}

TEST_F(OutOfMemory, AFailedJoinLeavesNoThreadOrDescriptor) {
  // A count would not do, since the kernel still lists a thread for a moment after its join.
  const auto threads = thread_ids();
  const auto descriptors = entries_in("/proc/self/fd");
  const Options options;
  const auto join = [&] {
    try {
      Node::join(options, nodes_.pool(0));
    } catch (const Exception& error) {
      EXPECT_EQ(error.code(), ErrorCode::join_failed);
    }
  };
  fail_each_allocation(join, [&] {
    if (HasFatalFailure()) return;
    ASSERT_TRUE(eventually([&] { return std::ranges::includes(threads, thread_ids()); },
                           std::chrono::seconds(10)));
    EXPECT_EQ(entries_in("/proc/self/fd"), descriptors);
  });
}

}  // namespace
}  // namespace landfall::test
