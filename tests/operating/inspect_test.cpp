#include <atomic>
#include <latch>
#include <thread>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

/// A monitor's callbacks pile up while every worker is in a long task, and are then all ready.
TEST(Inspect, CallbacksThatPiledUpRunOneAtATime) {
  constexpr unsigned workers = 4;
  constexpr unsigned snapshots = 20;
  std::latch tasks_may_end(1);
  std::latch finished(snapshots);
  std::atomic<unsigned> running = 0;
  Nodes nodes(1, {}, workers);
  for (unsigned i = 0; i < workers; ++i) nodes.pool(0).submit([&] { tasks_may_end.wait(); });
  for (unsigned i = 0; i < snapshots; ++i) {
    nodes[0].inspect([&](const Snapshot&) {
      EXPECT_EQ(++running, 1);
      std::this_thread::sleep_for(2ms);
      --running;
      finished.count_down();
    });
  }
  tasks_may_end.count_down();
  finished.wait();
}

}  // namespace
}  // namespace landfall::test
