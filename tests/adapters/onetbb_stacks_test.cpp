// Callbacks that pile up on oneTBB's stacks, in a program whose thread-local data fills half of
// each.

#include <gtest/gtest.h>
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task_group.h>

#include <array>
#include <latch>
#include <vector>

#include "landfall/adapters/onetbb.hpp"

namespace landfall::onetbb {
namespace {

using namespace std::chrono_literals;

[[gnu::used]] thread_local std::array<char, 2100 << 10> scratch;

void submit(ReadyQueue& queue, Function<void()> function) {
  queue.push(Batch(Job::from(std::move(function))));
}

// A stack that passes for half used starts one a second.
TEST(OneTbbStacks, ThreadLocalDataHoldsUpNoCallback) {
  tbb::task_arena alone(1, 0);
  ArenaQueue queue(alone);
  const auto deadline = Clock::now() + 30s;
  for (int step = 0; step < 100; ++step) {
    std::atomic<bool> has_run = false;
    submit(queue, [&] { has_run = true; });
    while (!has_run) std::this_thread::sleep_for(1ms);
    ASSERT_LT(Clock::now(), deadline);
  }
}

/// Each waits in a task group, until a later one releases them all.
void pile_up(ArenaQueue& queue, int count) {
  std::vector<tbb::task_handle> held;
  std::latch finished(count + 1);
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] {
      tbb::task_group group;
      held.push_back(group.defer([] {}));
      group.wait();
      finished.count_down();
    });
  }
  submit(queue, [&] {
    EXPECT_EQ(std::ssize(held), count);
    held.clear();
    finished.count_down();
  });
  finished.wait();
}

TEST(OneTbbStacks, HaveRoomForManyCallbacksThatWaitForALaterOne) {
  tbb::task_arena alone(1, 0);
  ArenaQueue queue(alone);
  pile_up(queue, 50'000);
}

TEST(OneTbbStacks, HaveThatRoomWhileACallbackIsSuspended) {
  tbb::task_arena alone(1, 0);
  ArenaQueue queue(alone);
  std::atomic<tbb::task::suspend_point> suspended = nullptr;
  submit(queue, [&] { tbb::task::suspend([&](auto point) { suspended = point; }); });
  while (suspended == nullptr) std::this_thread::sleep_for(1ms);
  pile_up(queue, 20'000);
  tbb::task::resume(suspended);
}

// A job that passes for busy doubles the next one's delay, which came to 127 s here.
TEST(OneTbbStacks, ACallbackThatWasSuspendedHoldsUpNoneWhileItWaits) {
  constexpr int count = 7;
  tbb::task_arena alone(1, 0);
  ArenaQueue queue(alone);
  std::vector<tbb::task_handle> held;
  std::latch finished(count);
  const auto start = Clock::now();
  for (int job = 0; job < count; ++job) {
    std::atomic<tbb::task::suspend_point> suspended = nullptr;
    std::atomic<bool> is_waiting = false;
    submit(queue, [&] {
      tbb::task::suspend([&](auto point) { suspended = point; });
      tbb::task_group group;
      held.push_back(group.defer([] {}));
      is_waiting = true;
      group.wait();
      finished.count_down();
    });
    while (suspended == nullptr) std::this_thread::sleep_for(1ms);
    submit(queue, [&] { tbb::task::resume(suspended); });
    while (!is_waiting) std::this_thread::sleep_for(1ms);
  }
  submit(queue, [&] { held.clear(); });
  finished.wait();
  EXPECT_LT(Clock::now() - start, 30s);
}

// Each thread is interrupted once, which takes 8 s. If the wait doubled each time, it took 191 s.
TEST(OneTbbStacks, AnInterruptionOnOneDelaysNoneOnAnother) {
  constexpr int threads = 8;
  const tbb::global_control workers(tbb::global_control::max_allowed_parallelism, threads + 1);
  tbb::task_arena arena(threads, 0);
  std::atomic<bool> stop = false;
  ArenaQueue queue(arena);
  const auto deadline = Clock::now() + 1min;
  for (int job = 0; job < 2 * threads - 1; ++job) {
    submit(queue, [&] {
      while (!stop) tbb::parallel_for(0, 1, [](int) { std::this_thread::sleep_for(1ms); });
    });
  }
  submit(queue, [&] { stop = true; });
  while (!stop && Clock::now() < deadline) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(stop.exchange(true));
}

}  // namespace
}  // namespace landfall::onetbb
