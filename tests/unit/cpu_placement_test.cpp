#include "net/cpu_placement.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "os/affinity.hpp"

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

TEST(CpuPlacement, AMoverLeavesTheControlThreadsCoreAndStaysFreeToUseAll) {
  const std::vector<unsigned> all = os::allowed_cores();
  if (all.size() < 2) GTEST_SKIP() << "there is nowhere to go";
  const std::jthread own_thread([&] {
    CpuPlacement placement(2);
    // The kernel may move a thread at any moment, so one round shows nothing.
    constexpr int rounds = 20;
    int moves = 0;
    for (int round = 1; round <= rounds; ++round) {
      const protocol::Time now = protocol::Time{} + round * 1s;
      os::pin_this_thread(all.front());
      placement.update(protocol::control_loop, now);
      os::confine_this_thread(all);
      placement.update(1, now);
      if (static_cast<unsigned>(sched_getcpu()) != all.front()) ++moves;
      EXPECT_EQ(os::allowed_cores(), all);
    }
    EXPECT_GT(moves, rounds / 2);
  });
}

TEST(CpuPlacement, APinnedMoverStaysPinned) {
  const std::jthread own_thread([] {
    const std::vector<unsigned> one{os::allowed_cores().front()};
    os::confine_this_thread(one);
    CpuPlacement placement(2);
    placement.update(protocol::control_loop, protocol::Time{} + 1s);
    placement.update(1, protocol::Time{} + 1s);
    EXPECT_EQ(os::allowed_cores(), one);
  });
}

}  // namespace
}  // namespace landfall::net
