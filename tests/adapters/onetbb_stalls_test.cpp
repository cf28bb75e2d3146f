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
