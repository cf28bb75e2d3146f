// The queue itself: what `run` returns, its backlog, its cores and its end.

#include "fixture.hpp"

namespace landfall::test {
namespace {

TEST_P(OpenMpTeam, ReturnsALateFailure) {
  std::jthread revoker;
  const Completion outcome = queue->run(
      [&](const Finish& finish) {
        make_a_task([&] { make_a_task([&] { channel.receive(peer, 0, inbox[0], finish); }); });
        revoker = std::jthread([&] {
          std::this_thread::sleep_for(50ms);
          channel.revoke("no block will come");
        });
      },
      GetParam());
  EXPECT_EQ(outcome.error.code, ErrorCode::revoked);
}

TEST_P(OpenMpTeam, IsNotEndedByTheFinishOfAnEarlierRun) {
  Finish earlier;
  run([&](const Finish& finish) { (earlier = finish)({}); });
  run([&](const Finish& finish) {
    earlier({.error = {ErrorCode::cancelled, "too late"}});
    receive_block(0, [&] { intact += omp_get_level(); });
    send_block(0);
    node->drain(finish);
  });
  EXPECT_EQ(intact, 1);
}

/// In the second stream the callbacks overlap, so that some worker is always inside one.
TEST_P(OpenMpTeam, EndsUnderASteadyStreamOfCallbacks) {
  for (const auto length : {0ms, 20ms}) {
    std::atomic<bool> has_ended = false;
    const Work next = [&] {
      if (has_ended) return void(++intact);
      std::this_thread::sleep_for(length);
      submit(*queue, next);
      std::this_thread::sleep_for(length);
    };
    run([&](const Finish& finish) {
      next();
      node->drain(finish);
    });
    has_ended = true;
    barrier();
  }
  EXPECT_EQ(intact, 2);
}

TEST_P(OpenMpTeam, ReturnsTheFirstFailureAlthoughASuccessCameBeforeIt) {
  const auto start = [](const Finish& finish) {
    finish({});
    finish({.error = {ErrorCode::too_large, "first"}});
    finish({.error = {ErrorCode::cancelled, "second"}});
    finish({});
  };
  EXPECT_EQ(queue->run(start, GetParam()).error.code, ErrorCode::too_large);
}

TEST_F(OpenMp, ATeamOfOneWorksInsideALargerTeam) {
  const auto start = [&](const Finish& finish) {
    receive_block(0, [&] { make_a_task(check_of(0)); });
    send_block(0);
    node->drain(finish);
  };
#pragma omp parallel num_threads(2)
#pragma omp single
  EXPECT_TRUE(queue->run(start, 4).ok());
  EXPECT_EQ(intact, 1);
}

TEST_F(OpenMp, CallbacksAndTheirTasksRunOutsideAnyRegion) {
  receive_block(0, [&] { make_a_task(check_of(0)); });
  send_block(0);
  block_on_success([](Callback done) { node->drain(std::move(done)); });
  EXPECT_EQ(intact, 1);
}

TEST_F(OpenMp, DestructorRunsWhatCallbacksQueueMeanwhile) {
  int left = 50;
  Work step;
  {
    openmp::TeamQueue own;
    step = [&] {
      if (--left > 0) submit(own, step);
    };
    submit(own, step);
  }
  EXPECT_EQ(left, 0);
}

TEST_F(OpenMp, TheOnlyThreadMayDestroyTheQueueAfterTheFinish) {
  auto own = std::make_unique<openmp::TeamQueue>();
  const auto start = [&](const Finish& finish) {
    finish({});
    submit(*own, [&] { ++intact; });
    own.reset();
  };
  EXPECT_TRUE(own->run(start, 1).ok());
  EXPECT_EQ(intact, 1);
}

TEST_F(OpenMp, HasABacklogWhileCallbacksFindNoThread) {
  openmp::TeamQueue own;
  for (const int threads : {1, 2}) {
    own.run(
        [&](const Finish& finish) {
          EXPECT_EQ(own.backlog(), 0U);
          submit(own, [finish] { finish({}); });
          EXPECT_TRUE(comes_true([&] { return own.shared_state()->backlog() > 10; }));
        },
        threads);
    EXPECT_EQ(own.backlog(), 0U);
  }
}

TEST_F(OpenMp, TheTeamKeepsOffAReservedCoreInsideTheRegion) {
  const std::vector<unsigned> all = this_threads_cores();
  if (all.size() < 2) GTEST_SKIP() << "there is only one core";
  const Options options{.reserved_cores = 1};
  openmp::TeamQueue own;
  const Node alone = Node::join(options, own);
  const std::vector<unsigned> left = options.worker_cores();
  for (const int threads : {1, 3}) {
    own.run(
        [&](const Finish& finish) {
          for (int task = 0; task < 20; ++task) {
            make_a_task([&] { intact += this_threads_cores() == left ? 1 : 0; });
          }
          finish({});
        },
        threads);
    EXPECT_EQ(this_threads_cores(), all);
  }
  EXPECT_EQ(intact, 40);
}

TEST_F(OpenMp, RefusesASecondRunAndATeamWithNothingToDo) {
  const auto end = [](const Finish& finish) { finish({}); };
  EXPECT_THROW(queue->run({}), Exception);
  EXPECT_THROW(queue->run(end, 0), Exception);
  const auto start = [&](const Finish& finish) {
    EXPECT_THROW(queue->run(end), Exception);
    finish({});
  };
  EXPECT_TRUE(queue->run(start, 2).ok());
}

}  // namespace
}  // namespace landfall::test
