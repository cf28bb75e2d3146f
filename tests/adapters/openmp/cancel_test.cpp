// Cancelled task groups. Run with OMP_CANCELLATION=true, or these tests are skipped.

#include "fixture.hpp"

namespace landfall::test {
namespace {

/// Returns whether a task that follows the cancel was dropped.
bool cancel_a_group() {
  bool has_run = false;
#pragma omp taskgroup
  {
#pragma omp task depend(out : has_run)
    {
#pragma omp cancel taskgroup
    };
#pragma omp taskwait
#pragma omp task depend(out : has_run) shared(has_run)
    has_run = true;
  }
  return !has_run;
}

TEST_P(OpenMpTeam, ACancelDropsTheProgramsTasksButNoCallbackAndNoSuccess) {
  if (omp_get_cancellation() == 0) GTEST_SKIP() << "needs OMP_CANCELLATION=true";
  run_in_steps(100, [&](Tag tag) {
    EXPECT_TRUE(cancel_a_group());
    make_a_task([&, tag] { send_block(tag); });
  });
}

/// Returns whether the task that would send the block ran although the block was never filled.
bool cancel_what_fills(Block* block) {
  bool is_stale = false;
  std::atomic<bool> are_queued = false;
#pragma omp taskgroup
  {
#pragma omp task depend(out : *block) shared(are_queued)
    {
      while (!are_queued) std::this_thread::yield();
#pragma omp cancel taskgroup
    }
#pragma omp task depend(out : *block)
    *block = block_for(1);
#pragma omp task depend(in : *block) shared(is_stale)
    is_stale = *block != block_for(1);
    are_queued = true;
  }
  return is_stale;
}

TEST_F(OpenMp, DropsASendWhoseBlockACancelHasLeftUnfilled) {
  if (omp_get_cancellation() == 0) GTEST_SKIP() << "needs OMP_CANCELLATION=true";
  const auto start = [&](const Finish& finish) {
    EXPECT_FALSE(cancel_what_fills(outbox.data()));
    finish({});
  };
  queue->run(start, 3);
  EXPECT_EQ(outbox[0], Block{});
}

/// Returns whether the search ended soon after `must_stop` was set.
bool search_until(const std::atomic<bool>* must_stop) {
  bool has_stopped = true;
  std::atomic<bool> has_cancelled = false;
#pragma omp taskgroup
  for (int part = 0; part < 2; ++part) {
#pragma omp task shared(has_stopped, has_cancelled)
    {
      for (int steps_too_many = 0; steps_too_many < 10'000; steps_too_many += *must_stop ? 1 : 0) {
        std::this_thread::sleep_for(1ms);
#pragma omp cancel taskgroup if (*must_stop && !has_cancelled.exchange(true))
#pragma omp cancellation point taskgroup
      }
      has_stopped = false;
    }
  }
  return has_stopped;
}

TEST_F(OpenMp, ABlockCanCancelAGroupThatIsRunning) {
  if (omp_get_cancellation() == 0) GTEST_SKIP() << "needs OMP_CANCELLATION=true";
  std::atomic<bool> must_stop = false;
  const auto start = [&](const Finish& finish) {
    receive_block(0, [&] { must_stop = true; });
    send_block(0);
    EXPECT_TRUE(search_until(&must_stop));
    node->drain(finish);
  };
  EXPECT_TRUE(queue->run(start, 5).ok());
}

}  // namespace
}  // namespace landfall::test
