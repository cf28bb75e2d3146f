// Arenas in which every thread waits for a callback that none would start in the ordinary way.

#include <gtest/gtest.h>
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task_group.h>

#include <array>
#include <latch>
#include <vector>

#include "landfall/adapters/onetbb.hpp"
#include "submit.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using onetbb::ArenaQueue;

// It fills half of each worker's stack.
[[gnu::used]] thread_local std::array<char, 2100 << 10> local_data;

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

TEST(OneTbbStalls, StacksHaveRoomForManyCallbacksThatWaitForALaterOne) {
  tbb::task_arena alone(1, 0);
  ArenaQueue queue(alone);
  pile_up(queue, 50'000);
}

TEST(OneTbbStalls, StacksHaveThatRoomWhileACallbackIsSuspended) {
  tbb::task_arena alone(1, 0);
  ArenaQueue queue(alone);
  std::atomic<tbb::task::suspend_point> suspended = nullptr;
  submit(queue, [&] { tbb::task::suspend([&](auto point) { suspended = point; }); });
  while (suspended == nullptr) std::this_thread::sleep_for(1ms);
  pile_up(queue, 20'000);
  tbb::task::resume(suspended);
}

TEST(OneTbbStalls, ACallbackThatWasSuspendedHoldsUpNoneWhileItWaits) {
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

// oneTBB's workers have 4 MiB, unless they get an older thread's stack.
TEST(OneTbbStalls, CallbacksThatWaitForALaterOneMayFillMoreThanHalfOfTheStack) {
  constexpr int count = 44;
  tbb::task_arena alone(1, 0);
  std::vector<tbb::task_handle> held;
  std::latch finished(count);
  ArenaQueue queue(alone);
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] {
      std::array<volatile char, 64 << 10> scratch{};
      tbb::task_group group;
      held.push_back(group.defer([] {}));
      std::this_thread::sleep_for(5ms);
      group.wait();
      finished.count_down(1 + scratch.back());
    });
  }
  submit(queue, [&] { held.clear(); });
  const auto deadline = Clock::now() + 1min;
  while (!finished.try_wait()) {
    if (Clock::now() > deadline) std::abort();  // No destructor could end.
    std::this_thread::sleep_for(10ms);
  }
}

TEST(OneTbbStalls, CallbacksRunWhileEveryThreadWaitsInsideACallback) {
  for (const int slots : {1, 2}) {
    tbb::task_arena small(slots, 0);
    ArenaQueue queue(small);
    std::latch finished(slots);
    for (int job = 0; job < slots; ++job) {
      submit(queue, [&] {
        // Too many for the adapter's last resort, which takes a second for each.
        for (int round = 0; round < 1000; ++round) {
          tbb::task_group group;
          tbb::task_handle held = group.defer([] {});
          submit(queue, [&] { tbb::task_handle(std::move(held)); });
          group.wait();
        }
        finished.count_down();
      });
    }
    finished.wait();
  }
}

TEST(OneTbbStalls, NoCallbackStartsInsideOneThatRunsLoopsForLong) {
  tbb::task_arena alone(1, 0);
  for (const auto step : {0ms, 1ms}) {
    std::atomic<bool> has_run = false;
    ArenaQueue queue(alone);
    run_and_wait(queue, [&] {
      submit(queue, [&] { has_run = true; });
      for (const auto end = Clock::now() + 1700ms; Clock::now() < end;) {
        alone.execute(
            [&] { tbb::parallel_for(0, 8, [&](int) { std::this_thread::sleep_for(step); }); });
      }
      EXPECT_FALSE(has_run);
    });
  }
}

TEST(OneTbbStalls, StacksHaveRoomForManyWaitingTasksThatCallbacksSpawn) {
  constexpr int count = 2000;
  tbb::task_arena alone(1, 0);
  tbb::task_group tasks;
  std::vector<tbb::task_handle> held;
  std::atomic<int> begun = 0;
  std::latch finished(count + 1);
  ArenaQueue queue(alone);
  const auto task = [&] {
    std::array<volatile char, 4 << 10> scratch{};
    tbb::task_group group;
    held.push_back(group.defer([] {}));
    ++begun;
    group.wait();
    finished.count_down(1 + scratch.back());
  };
  // They come a few at a time, since oneTBB itself would nest a whole burst.
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] { tasks.run(task); });
    while (begun < job - 50) std::this_thread::sleep_for(100us);
  }
  while (begun < count) std::this_thread::sleep_for(1ms);
  submit(queue, [&] {
    held.clear();
    finished.count_down();
  });
  finished.wait();
  alone.execute([&] { tasks.wait(); });
}

TEST(OneTbbStalls, CallbacksRunWhileEveryThreadWaitsInsideANodeWithAPriority) {
  tbb::task_arena alone(1, 0);
  std::latch finished(100);
  ArenaQueue queue(alone);
  const auto graph = alone.execute([] { return std::make_unique<tbb::flow::graph>(); });
  const auto body = [&](int) {
    for (int round = 0; round < 100; ++round) {
      tbb::task_group group;
      tbb::task_handle rest = group.defer([&] { finished.count_down(); });
      submit(queue, [&] { group.run(std::move(rest)); });
      group.wait();
    }
  };
  tbb::flow::function_node<int> stage(*graph, tbb::flow::unlimited, body, 1);
  stage.try_put(0);
  finished.wait();
  graph->wait_for_all();
}

TEST(OneTbbStalls, CallbacksRunBesideAStreamOfTasksWithAPriority) {
  tbb::task_arena alone(1, 0);
  std::atomic<bool> stop = false;
  ArenaQueue queue(alone);
  const auto graph = alone.execute([] { return std::make_unique<tbb::flow::graph>(); });
  std::function<void()> again;
  tbb::flow::function_node<int> stage(
      *graph, tbb::flow::unlimited, [&](int) { again(); }, 1);
  again = [&] {
    if (!stop) stage.try_put(0);
  };
  again();
  for (int round = 0; round < 100; ++round) run_and_wait(queue, [] {});
  stop = true;
  graph->wait_for_all();
}

TEST(OneTbbStalls, MoreCallbacksMaySleepUntilALaterOneThanThereAreThreads) {
  constexpr int count = 20;
  tbb::task_arena alone(1, 0);
  std::latch finished(count);
  ArenaQueue queue(alone);
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] {
      run_and_wait(queue, [] {});
      finished.count_down();
    });
  }
  finished.wait();
}

TEST(OneTbbStalls, NoCallbackRunsBesideTheOnlyThreadWhileThatIsMerelySlow) {
  tbb::task_arena alone(1, 0);
  for (const auto step : {0ms, 100ms}) {
    std::atomic<bool> has_run = false;
    ArenaQueue queue(alone);
    run_and_wait(queue, [&] {
      submit(queue, [&] { has_run = true; });
      for (const auto end = Clock::now() + 1700ms; Clock::now() < end;)
        std::this_thread::sleep_for(step);
      EXPECT_FALSE(has_run);
    });
  }
}

}  // namespace
}  // namespace landfall::test
