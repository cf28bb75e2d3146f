// The queue's life, and how it treats the arena's threads.

#include "landfall/adapters/onetbb.hpp"

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task.h>

#include <csignal>
#include <future>
#include <latch>

#include "onetbb_fixture.hpp"
#include "submit.hpp"

namespace landfall::test {
namespace {

// First, since oneTBB starts its workers from the thread that first needs them.
TEST_F(OneTbb, WorkersHaveNoSignalBlocked) {
  sigset_t blocked;
  block_on([&](Callback then) {
    node->drain([&, then = std::move(then)](Completion done) mutable {
      pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
      then(std::move(done));
    });
  });
  EXPECT_EQ(sigismember(&blocked, SIGTERM), 0);
}

TEST_F(OneTbb, ManyPendingReceivesCompleteAsTasksOfTheArena) {
  std::latch pending(2 * many);
  for (Tag tag = 0; tag < many; ++tag) {
    channel.receive(peer, tag, inbox[tag], [&, tag](const Completion& done) {
      const bool in_arena = tbb::this_task_arena::current_thread_index() >= 0 &&
                            tbb::this_task_arena::max_concurrency() == threads;
      if (done.ok() && in_arena && inbox[tag] == block_for(tag)) ++intact;
      pending.count_down();
    });
  }
  expect_many_pending();
  for (Tag tag = many; tag-- > 0;) {
    outbox[tag] = block_for(tag);
    channel.send(peer, tag, outbox[tag], [&](const Completion& done) {
      if (done.ok()) ++intact;
      pending.count_down();
    });
  }
  pending.wait();
  EXPECT_EQ(intact, 2 * many);
}

TEST_F(OneTbb, ReportsItsThreadsOnlyIfAWorkerIsSureToBeLeft) {
  const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, threads);
  for (const auto& [slots, reported] : {std::pair{2, 0}, {threads, threads}, {64, threads}}) {
    tbb::task_arena other(slots);
    EXPECT_EQ(onetbb::ArenaQueue(other).shared_state()->worker_count(), reported) << slots;
  }
}

TEST_F(OneTbb, HasABacklogWhileNoThreadRunsOutOfItsOwnTasks) {
  tbb::task_arena alone(1, 0);
  onetbb::ArenaQueue queue(alone);
  EXPECT_EQ(queue.backlog(), 0U);
  std::atomic<bool> stop = false;
  tbb::task_group chain;
  const std::function<void()> step = [&] {
    if (!stop) chain.run(step);
  };
  run_and_wait(queue, [&] { chain.run(step); });
  EXPECT_TRUE(comes_true([&] {
    run_and_wait(queue, [] {});
    return queue.shared_state()->backlog() > 10;
  }));
  stop = true;
  alone.execute([&] { chain.wait(); });
  EXPECT_TRUE(comes_true([&] { return queue.backlog() == 0; }));
}

TEST_F(OneTbb, DestructorRunsWhatCallbacksQueueMeanwhile) {
  for (int round = 0; round < 100; ++round) {
    int left = 50;
    std::function<void()> step;
    {
      onetbb::ArenaQueue queue(*arena);
      step = [&] {
        if (--left > 0) submit(queue, step);
      };
      submit(queue, step);
    }
    ASSERT_EQ(left, 0);
  }
}

TEST_F(OneTbb, CancellingTheUsersTasksDropsNoCallback) {
  bool ran = false;
  arena->execute([&] {
    tbb::task_group users;
    users.run_and_wait([&] {
      users.cancel();
      onetbb::ArenaQueue queue(*arena);
      submit(queue, [&] { ran = true; });
    });
  });
  EXPECT_TRUE(ran);
}

TEST_F(OneTbb, ACallbackThatCancelsItsOwnGroupAffectsNoOther) {
  std::atomic<int> iterations = 0;
  {
    onetbb::ArenaQueue queue(*arena);
    for (int round = 0; round < 20; ++round) {
      submit(queue, [] {
        tbb::task_group().run_and_wait(
            [] { tbb::task::current_context()->cancel_group_execution(); });
      });
      submit(queue, [&] { tbb::parallel_for(0, 100, [&](int) { ++iterations; }); });
    }
  }
  EXPECT_EQ(iterations, 20 * 100);
}

TEST_F(OneTbb, DestructorRunsWhatIsQueuedAfterCallbacksWereSuspended) {
  constexpr int suspended = 2000;
  std::atomic<int> late = 0;
  {
    onetbb::ArenaQueue queue(*arena);
    arena->execute([&] {
      tbb::flow::graph graph;
      for (int job = 0; job < suspended; ++job) {
        graph.reserve_wait();
        submit(queue, [&] {
          tbb::task::suspend([&](tbb::task::suspend_point point) {
            submit(queue, [point] { tbb::task::resume(point); });
          });
          graph.release_wait();
        });
      }
      graph.wait_for_all();
    });
    for (int job = 0; job < 8; ++job) {
      submit(queue, [&] {
        std::this_thread::sleep_for(std::chrono::milliseconds(20));
        ++late;
      });
    }
  }
  EXPECT_EQ(late, 8);
}

TEST_F(OneTbb, AQueueDestroyedByItsOwnCallbackStillRunsTheOthers) {
  auto queue = std::make_unique<onetbb::ArenaQueue>(*arena);
  std::latch pushed(1);
  std::latch ran(2);
  Batch batch(Job::from([&] {
    pushed.wait();
    queue.reset();
    ran.count_down();
  }));
  batch.push(Job::from([&] { ran.count_down(); }));
  queue->push(std::move(batch));
  pushed.count_down();
  ran.wait();
  EXPECT_EQ(queue, nullptr);
}

// These two come last, since they cannot be undone.
TEST_F(OneTbb, ThreadsInTheArenaKeepOffAReservedCore) {
  const std::vector<unsigned> all = this_threads_cores();
  if (all.size() < 2) GTEST_SKIP() << "there is only one core";
  const Options options{.reserved_cores = 1};
  tbb::task_arena other(threads);
  onetbb::ArenaQueue queue(other);
  const Node alone = Node::join(options, queue);
  const std::vector<unsigned> left = options.worker_cores();
  run_and_wait(queue, [&] { EXPECT_EQ(this_threads_cores(), left); });
  EXPECT_EQ(other.execute(this_threads_cores), left);
  EXPECT_EQ(this_threads_cores(), all);
}

TEST_F(OneTbb, WorkersAreLoweredOnlyWhenAsked) {
  const auto callback_is_in_background = [](ReadyQueue& queue) {
    bool is_lowered = false;
    run_and_wait(queue, [&] { is_lowered = in_background(); });
    return is_lowered;
  };
  EXPECT_FALSE(callback_is_in_background(node->ready_queue()));
  // A new arena, since a worker that is already inside one may have taken its next task.
  tbb::task_arena other(threads);
  const onetbb::LowerWorkers lower(other);
  onetbb::ArenaQueue queue(other);
  EXPECT_TRUE(callback_is_in_background(queue));
  EXPECT_FALSE(other.execute(in_background));
}

}  // namespace
}  // namespace landfall::test
