// Callbacks that pile up on oneTBB's stacks, in a program whose thread-local data fills half of
// each.

#include <gtest/gtest.h>
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task_group.h>

#include <array>
#include <latch>
#include <vector>

#include "landfall/adapters/flow_graph.hpp"
#include "landfall/adapters/onetbb.hpp"
#include "landfall/node.hpp"

namespace landfall::onetbb {
namespace {

using namespace std::chrono_literals;

[[gnu::used]] thread_local std::array<char, 2100 << 10> scratch;

void submit(ReadyQueue& queue, Function<void()> function) {
  queue.push(Batch(Job::from(std::move(function))));
}

// A stack that passes for half used starts none.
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

TEST(OneTbbStacks, ManyCallbacksMaySuspendUntilALaterOne) {
  constexpr int count = 2000;
  tbb::task_arena alone(1, 0);
  std::vector<tbb::task::suspend_point> suspended;
  std::latch finished(count + 1);
  ArenaQueue queue(alone);
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] {
      tbb::task::suspend([&](auto point) { suspended.push_back(point); });
      finished.count_down();
    });
  }
  submit(queue, [&] {
    EXPECT_EQ(std::ssize(suspended), count);
    std::ranges::for_each(suspended, tbb::task::resume);
    finished.count_down();
  });
  finished.wait();
}

TEST(OneTbbStacks, NoCallbackStartsInsideAnother) {
  tbb::task_arena alone(1, 0);
  static thread_local int depth = 0;  // The thread that destroys the queue runs callbacks too.
  ArenaQueue queue(alone);
  for (int job = 0; job < 200; ++job) {
    submit(queue, [&] {
      EXPECT_EQ(++depth, 1);
      tbb::parallel_for(0, 4, [](int) { std::this_thread::sleep_for(100us); });
      --depth;
    });
    std::this_thread::sleep_for(100us);
  }
}

TEST(OneTbbCancel, ACallbackThatCancelsItsContextCutsNoOtherWorkShort) {
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, 4);
  tbb::task_arena arena(4);
  tbb::task_group lasting;
  std::atomic<int> iterations = 0;
  const auto loop = [&] {
    tbb::parallel_for(0, 10, [&](int) {
      std::this_thread::sleep_for(20us);
      ++iterations;
    });
  };
  {
    ArenaQueue queue(arena);
    for (int round = 0; round < 100; ++round) {
      submit(queue, [&] { lasting.run(loop); });
      submit(queue, [&] {
        tbb::task::current_context()->cancel_group_execution();
        submit(queue, loop);
        std::this_thread::sleep_for(200us);
      });
      std::this_thread::sleep_for(100us);
    }
  }
  arena.execute([&] { EXPECT_EQ(lasting.wait(), tbb::complete); });
  EXPECT_EQ(iterations, 2 * 100 * 10);
  std::latch enqueued(1);
  arena.enqueue([&] { enqueued.count_down(); });
  enqueued.wait();
}

void receive_with_no_successor() {
  ThreadPool pool;
  const Node node = Node::join({}, pool);
  const std::array<int, 2> block{};
  node.send(0, 0, block, [](const Completion&) {});
  tbb::flow::graph graph;
  ReceiveNode receive(graph, node);
  receive.try_put({});
  graph.wait_for_all();
}

TEST(OneTbbDeathTest, AFailedReceiveThatNoNodeOfTheGraphTakesEndsTheProcess) {
  EXPECT_EXIT(receive_with_no_successor(), testing::ExitedWithCode(LANDFALL_EXIT_UNHEARD_FAILURE),
              "never heard that 1 of its receives did");
}

}  // namespace
}  // namespace landfall::onetbb
