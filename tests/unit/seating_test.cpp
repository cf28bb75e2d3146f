#include "scheduling/seating.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace landfall::scheduling {
namespace {

/// The kernel may move a thread at any moment, so the tests count over many tries.
constexpr int tries = 100;

/// How often a worker leaves a core that another has taken.
int moves_among(std::size_t workers) {
  const std::vector<unsigned> cores = os::allowed_cores();
  const int taken = static_cast<int>(cores.front());
  int moves = 0;
  std::jthread([&] {
    WorkerCores worker_cores;
    Seating seating(workers, worker_cores);
    Seating::Seat first(seating);
    Seating::Seat second(seating);
    for (int n = 0; n < tries; ++n) {
      ASSERT_TRUE(os::pin_this_thread(taken));
      first.take();
      ASSERT_TRUE(os::confine_this_thread(cores));
      second.take();
      if (sched_getcpu() != taken) ++moves;
      ASSERT_EQ(os::allowed_cores(), cores);
      second.leave();
    }
  }).join();
  return moves;
}

TEST(Seating, AWorkerLeavesATakenCoreAndKeepsItsAffinity) {
  const std::size_t cores = os::allowed_cores().size();
  if (cores < 2) GTEST_SKIP() << "it needs two cores";
  EXPECT_GT(moves_among(cores), tries / 2);
}

TEST(Seating, WorkersStayUnlessThereIsOneCoreForEach) {
  const std::size_t cores = os::allowed_cores().size();
  EXPECT_LT(moves_among(cores - 1), tries / 2);
  EXPECT_LT(moves_among(cores + 1), tries / 2);
}

}  // namespace
}  // namespace landfall::scheduling
