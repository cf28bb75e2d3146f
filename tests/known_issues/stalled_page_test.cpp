// A buffer whose page does not come, as from a file server that hangs.

#include <cstring>

#include "tests/cluster/locked_address_space.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/slow_page.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

class StalledPage : public testing::Test {
 protected:
  void SetUp() override {
    if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  }

  /// Rank 0 sends that much from the page, and rank 1 receives it.
  static Transfer post(const Node& node, const LazyMemory& memory, std::size_t size) {
    if (node.rank() == 1) return receive(node, 0, tag + 1, size);
    return {{}, [&](Bytes&, Callback callback) {
              // A post may copy its own buffer, and would then be the one to wait.
              const OperationId id =
                  node.send(1, tag + 1, {}, std::move(callback), {.buffer_follows = true});
              node.supply_buffer(id, std::array{ConstBuffer(memory.bytes().first(size))});
              return id;
            }};
  }
};

TEST_F(StalledPage, DoesNotHoldBackTheErrorOfItsOwnSend) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const LazyMemory memory(4 * mib);
    const SlowPage page(&memory.bytes()[2 * mib]);
    const Transfer transfer = post(node, memory, 4 * mib);
    if (node.rank() == 1) job.linger("posted");
    page.await_touch();
    job.mark("touched");
    job.await("fault");
    {
      const KnownIssue issue("over 10 s");
      EXPECT_TRUE(ends_in_time(job, transfer));
    }
    page.page_in();
    EXPECT_THAT(transfer.wait(), FailedWith(ErrorCode::peer_lost));
  });
  job.await("touched");
  job.kill(1);
}

TEST_F(StalledPage, DoesNotPauseTheRecordsOfOtherTags) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const LazyMemory memory(page_bytes);
    const SlowPage page(memory.bytes().data());
    trade(node, 1 - node.rank(), records);
    const Transfer transfer = post(node, memory, 20 * kib);
    if (node.rank() == 0) page.await_touch();
    job.meet("touched", 2);
    const Clock::time_point began = Clock::now();
    trade(node, 1 - node.rank(), records, 1);
    {
      const KnownIssue issue("records waited");
      EXPECT_LT((Clock::now() - began) / 1ms, 100) << "the records waited, in ms";
    }
    page.page_in();
    EXPECT_THAT(transfer.wait(), Succeeded());
  });
}

TEST(LockedAddressSpace, BlocksNoPostThatNeedsMoreMemory) {
  const auto prepare = [](const Node& node) -> std::function<void()> {
    return [&node] {
      for (Tag each = 0; each < 10'000; ++each) node.receive(0, each, {}, {});
    };
  };
  run_under_a_locked_address_space(prepare, [](bool has_waited) {
    const KnownIssue issue("the post waited");
    EXPECT_FALSE(has_waited) << "the post waited for the fault to end";
  });
}

}  // namespace
}  // namespace landfall::test
