// Programs pick their data by thread number, so it matters which threads run callbacks.

#include "fixture.hpp"

namespace landfall::test {
namespace {

class OpenMpNumbers : public OpenMp {
 protected:
  void count_a_worker() { intact += omp_get_level() == 1 && omp_get_thread_num() > 0 ? 1 : 0; }
};

TEST_F(OpenMpNumbers, ThreadZeroRunsNoCallbackWhileTheWorkersAreSlow) {
  const auto start = [&](const Finish& finish) {
    for (int job = 0; job < 20; ++job) submit(*queue, [&] { count_a_worker(); });
    std::this_thread::sleep_for(1500ms);
    finish({});
  };
  queue->run(start, 2);
  EXPECT_EQ(intact, 20);
}

TEST_F(OpenMpNumbers, ThreadZeroRunsNoCallbackWhileTheWorkersAreInBlockOn) {
  const auto start = [&](const Finish& finish) {
    for (int job = 0; job < 20; ++job) submit(*queue, [&] { count_a_worker(); });
    barrier();
    finish({});
  };
  queue->run(start, 2);
  EXPECT_EQ(intact, 20);
}

TEST_F(OpenMpNumbers, ThreadZeroRunsNoTaskThatIsLeftAtTheFinish) {
  const auto start = [&](const Finish& finish) {
    finish({});
    for (int task = 0; task < 100; ++task) {
      make_a_task([&] {
        std::this_thread::sleep_for(1ms);
        count_a_worker();
      });
    }
  };
  queue->run(start, 3);
  EXPECT_EQ(intact, 100);
}

/// A runtime with full queues runs a new task on the thread that makes it.
void release_many_tasks(const Work* each) {
  std::atomic<bool> are_queued = false;
#pragma omp task depend(out : are_queued) shared(are_queued)
  {
    while (!are_queued) std::this_thread::sleep_for(1ms);
  }
  for (int task = 0; task < 2000; ++task) {
#pragma omp task depend(in : are_queued)
    (*each)();
  }
  are_queued = true;
#pragma omp taskwait
}

TEST_F(OpenMpNumbers, ThreadZeroRunsNoCallbackBesideMoreTasksThanTheRuntimeQueues) {
  const Work each = [&] {
    submit(*queue, [&] { count_a_worker(); });
    std::this_thread::sleep_for(100us);
  };
  const auto start = [&](const Finish& finish) {
    release_many_tasks(&each);
    finish({});
  };
  queue->run(start, 4);
  EXPECT_EQ(intact, 2000);
}

TEST_F(OpenMpNumbers, ACallbackThatComesBeforeRunWaitsForTheTeam) {
  submit(*queue, [&] { count_a_worker(); });
  std::this_thread::sleep_for(100ms);
  queue->run([](const Finish& finish) { finish({}); }, 2);
  EXPECT_EQ(intact, 1);
}

TEST_F(OpenMpNumbers, OutsideRunOnlyTheThreadThatMadeTheQueueRunsCallbacks) {
  std::atomic<std::thread::id> runner;
  receive_block(0, [&] { runner = std::this_thread::get_id(); });
  send_block(0);
  std::jthread([] {
    block_on_success([](Callback done) { node->drain(std::move(done)); });
  }).join();
  EXPECT_EQ(runner.load(), std::thread::id());
  barrier();
  EXPECT_EQ(runner.load(), std::this_thread::get_id());
}

TEST_F(OpenMpNumbers, OutsideRunNoCallbackStartsInsideAnother) {
  submit(*queue, [&] {
    submit(*queue, [&] { ++intact; });
    block_on_success([](Callback done) { node->drain(std::move(done)); });
    EXPECT_EQ(intact, 0);
  });
  barrier();
  barrier();
  EXPECT_EQ(intact, 1);
}

TEST_F(OpenMpNumbers, ATeamOfOneStartsNoCallbackInsideAnother) {
  const auto start = [&](const Finish& finish) {
    submit(*queue, [&] { ++intact; });
    barrier();
    EXPECT_EQ(intact, 0);
    finish({});
  };
  queue->run(start, 1);
  EXPECT_EQ(intact, 1);
}

}  // namespace
}  // namespace landfall::test
