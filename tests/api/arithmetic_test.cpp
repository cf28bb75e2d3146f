// A program may trap on floating-point exceptions. Landfall's own arithmetic springs no such trap.

#include <cfenv>
#include <thread>

#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

/// The queue is the one place where a test can look at the thread that takes the engine's turns.
class TrapsDuringATurn : public testing::Test, public ReadyQueue {
 protected:
  void SetUp() override {
    if (feenableexcept(FE_UNDERFLOW) == -1) GTEST_SKIP() << "this processor has no traps";
  }
  void TearDown() override { fedisableexcept(FE_UNDERFLOW); }

  void push(Batch batch) noexcept override {
    turns_({std::this_thread::get_id(), fegetexcept()});
    batch.run_all();
  }

  Inbox<std::pair<std::thread::id, int>> turns_;
};

TEST_F(TrapsDuringATurn, AreOffOnTheControlThread) {
  const Node node = Node::join({}, *this);
  inspect(node);
  EXPECT_EQ(turns_.next().second, 0);
}

TEST_F(TrapsDuringATurn, AreOffOnAWorkerAndComeBackAfterwards) {
  const Node node = Node::join({}, *this);
  const std::unique_ptr<IdleWait> wait = node.make_idle_wait();
  const std::jthread worker([&] {
    wait->sleep();
    EXPECT_EQ(fegetexcept(), FE_UNDERFLOW);
  });
  EXPECT_TRUE(eventually([&] {
    inspect(node);
    const auto [thread, traps] = turns_.next();
    EXPECT_EQ(traps, 0);
    return thread == worker.get_id();
  }));
  wait->wake();
}

}  // namespace
}  // namespace landfall::test
