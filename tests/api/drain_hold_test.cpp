#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 3;

class AHold : public testing::Test {
 protected:
  Completions start_drain() {
    Completions drained;
    nodes_[0].drain(drained);
    return drained;
  }

  Nodes nodes_{2};
};

TEST_F(AHold, KeepsADrainWaitingUntilItsLastCopyIsGone) {
  DrainHold hold = nodes_[0].channel(5).hold_drains();
  const Completions drained = start_drain();
  EXPECT_TRUE(drained.stays_empty());
  const Completions sent;
  nodes_[0].send(1, tag, {}, [hold, sent](const Completion& done) { sent(done); });
  hold.release();
  EXPECT_TRUE(drained.stays_empty());
  receive(nodes_[1], 0, tag, 0).wait();
  EXPECT_THAT(drained.next(), Succeeded());
  EXPECT_EQ(sent.size(), 1);
}

TEST_F(AHold, HoldsBackOnlyLaterDrains) {
  DrainHold first = nodes_[0].hold_drains();
  const Completions after_first = start_drain();
  DrainHold second = nodes_[0].hold_drains();
  const Completions after_second = start_drain();
  const DrainHold third = nodes_[0].hold_drains();
  const auto never_matched = receive(nodes_[0], 1, tag, 0);

  second.release();
  EXPECT_TRUE(after_second.stays_empty());
  EXPECT_EQ(after_first.size(), 0);
  first.release();
  EXPECT_THAT(after_first.next(), Succeeded());
  EXPECT_THAT(after_second.next(), Succeeded());
}

TEST_F(AHold, LeavesADrainToWaitForPlainPostsAndCarryTheirError) {
  DrainHold hold = nodes_[0].hold_drains();
  const OperationId plain = nodes_[0].receive(1, tag, {}, {});
  const Completions drained = start_drain();
  hold.release();
  EXPECT_TRUE(drained.stays_empty());
  nodes_[0].cancel(plain);
  EXPECT_THAT(drained.next(), FailedWith(ErrorCode::cancelled));
}

TEST_F(AHold, FailsItsDrainsWhenTheNodeCloses) {
  const DrainHold hold = nodes_[0].hold_drains();
  const Completions drained = start_drain();
  nodes_[0].close();
  EXPECT_THAT(drained.next(), FailedWith(ErrorCode::closed));
  EXPECT_THAT(drain(nodes_[0]), FailedWith(ErrorCode::closed));
}

}  // namespace
}  // namespace landfall::test
