// Arenas in which every thread waits for a callback that none would start in the ordinary way.

#include <gtest/gtest.h>
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>

#include <array>

#include "landfall/adapters/onetbb.hpp"
#include "landfall/node.hpp"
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

TEST(OneTbbStalls, TheOnlyThreadMayLoopUntilACallbackHasRunAtOnce) {
  tbb::task_arena alone(1, 0);
  std::atomic<bool> must_stop = false;
  ArenaQueue queue(alone);
  const Node node = Node::join({}, queue);
  run_and_wait(queue, [&] {
    node.barrier(AtOnce([&](const Completion&) { must_stop = true; }));
    while (!must_stop) tbb::parallel_for(0, 8, [](int) {});
  });
  EXPECT_TRUE(must_stop);
}

void keep_a_callback_waiting() {
  tbb::task_arena alone(1, 0);
  ArenaQueue queue(alone);
  submit(queue, [] {
    std::this_thread::sleep_for(12s);
    std::_Exit(0);
  });
  submit(queue, [] {});
  std::this_thread::sleep_for(1min);
}

TEST(OneTbbStallsDeathTest, SaysThatNoCallbackCanStart) {
  EXPECT_EXIT(keep_a_callback_waiting(), testing::ExitedWithCode(0),
              "no callback could start for 8 s, because every thread of the oneTBB arena");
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
