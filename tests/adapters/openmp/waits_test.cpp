// Callbacks that must run while threads of the team wait, sleep or are busy.

#include <future>

#include "fixture.hpp"

namespace landfall::test {
namespace {

/// Each job comes just as the workers fall asleep.
TEST_P(OpenMpTeam, MissesNoWakeUp) {
  std::jthread pusher;
  run([&](const Finish& finish) {
    pusher = std::jthread([&] {
      for (int round = 0; round < 5000; ++round) {
        intact += block_on<int>([](auto answer) {
          submit(*queue, [answer = std::move(answer)]() mutable { answer(omp_get_level()); });
        });
      }
      finish({});
    });
  });
  EXPECT_EQ(intact, 5000);
}

void wait_for_a_later_callback() {
  block_on([](Callback then) {
    submit(*OpenMp::queue, [then = std::move(then)]() mutable { then({}); });
  });
}

TEST_P(OpenMpTeam, ATaskMayWaitForACallbackAfterTheFinish) {
  run([&](const Finish& finish) {
    finish({});
    make_a_task([&] {
      for (; intact < 100; ++intact) wait_for_a_later_callback();
    });
  });
  EXPECT_EQ(intact, 100);
}

TEST_P(OpenMpTeam, MoreCallbacksMayWaitThanItHasThreadsAndNoTwoShareANumber) {
  constexpr Tag count = 40;
  std::vector<std::atomic<int>> users(GetParam());
  const auto use_own_data = [&] {
    EXPECT_EQ(++users.at(omp_get_thread_num()), 1);
    std::this_thread::sleep_for(200us);
    --users.at(omp_get_thread_num());
  };
  run([&](const Finish& finish) {
    for (Tag job = 0; job < count; ++job) {
      submit(*queue, [&] {
        use_own_data();
        wait_for_a_later_callback();
        use_own_data();
        ++intact;
      });
    }
    submit(*queue, [finish] { finish({}); });
  });
  EXPECT_EQ(intact, count);
}

TEST_F(OpenMp, ABlockedCallbackHoldsUpNoOtherOfItsBatch) {
  std::promise<void> second_ran;
  const auto start = [&](const Finish& finish) {
    Batch batch(Job::from([&] {
      EXPECT_EQ(second_ran.get_future().wait_for(1min), std::future_status::ready);
      finish({});
    }));
    batch.push(Job::from([&] { second_ran.set_value(); }));
    queue->push(std::move(batch));
  };
  queue->run(start, 3);
}

TEST_F(OpenMp, ACallbackRunsWhileEveryWorkerIsHeldBeforeOrAfterTheFinish) {
  for (const bool is_finished : {false, true}) {
    const auto start = [&](const Finish& finish) {
      if (is_finished) finish({});
      std::promise<void> later;
      const std::future<void> has_run = later.get_future();
      submit(*queue, [later = std::move(later)]() mutable { later.set_value(); });
      EXPECT_EQ(has_run.wait_for(1min), std::future_status::ready);
      finish({});
    };
    queue->run(start, 2);
  }
}

void queue_tasks_behind_one(const std::atomic<bool>* must_hurry, std::atomic<Tag>* hurried,
                            const Work* first) {
  std::atomic<bool> are_queued = false;
#pragma omp task depend(out : *hurried) shared(are_queued)
  {
    while (!are_queued) std::this_thread::sleep_for(1ms);
  }
  for (int task = 0; task < 4000; ++task) {
#pragma omp task depend(in : *hurried)
    {
      (*first)();
      if (*must_hurry) {
        ++*hurried;
      } else {
        std::this_thread::sleep_for(10ms);
      }
    }
  }
  are_queued = true;
#pragma omp taskwait
}

TEST_F(OpenMp, ACallbackPassesMoreTasksThanTheRuntimeQueues) {
  std::atomic<bool> has_run = false;
  std::atomic<int> begun = 0;
  const Work first = [&] {
    if (++begun == 10) submit(*queue, [&] { has_run = true; });
  };
  const auto start = [&](const Finish& finish) {
    queue_tasks_behind_one(&has_run, &intact, &first);
    node->drain(finish);
  };
  queue->run(start, 4);
  EXPECT_GT(intact, 2000);
}

TEST_F(OpenMp, ALeftTaskRunsWhileTheOnlyWorkerWaitsInALaterCallback) {
  if (!openmp::detail::tasks_use_closures) GTEST_SKIP() << "only libgomp's can be taken over";
  const Work answer = [&] { channel.send(channel.rank(), 0, {}, {}); };
  const auto start = [&](const Finish& finish) {
    make_a_task(answer);
    submit(*queue, [&, finish] {
      finish(block_on(
          [&](Callback done) { channel.receive(channel.rank(), 0, {}, std::move(done)); }));
    });
  };
  EXPECT_TRUE(queue->run(start, 2).ok());
}

void in_a_region(const Work& work) {
#pragma omp parallel num_threads(1)
  work();
}

TEST_F(OpenMp, ATaskMayWaitInARegionOfItsOwnAfterTheFinish) {
  std::atomic<bool> has_started = false;
  const Work wait = [&] {
    has_started = true;
    std::this_thread::sleep_for(
        100ms);  // The hard case is a wait after the dispatcher has stopped.
    for (; intact < 100; ++intact)
      block_on_success([](Callback done) { node->drain(std::move(done)); });
  };
  const auto start = [&](const Finish& finish) {
    finish({});
    submit(*queue, [&] { make_a_task([&] { in_a_region(wait); }); });
    EXPECT_TRUE(comes_true([&] { return has_started.load(); }));
  };
  queue->run(start, 3);
  EXPECT_EQ(intact, 100);
}

TEST_F(OpenMp, ATeamOfOneRunsNoCallbackBesideASlowOne) {
  const auto start = [&](const Finish& finish) {
    submit(*queue, [&, finish] {
      ++intact;
      finish({});
    });
    std::this_thread::sleep_for(1300ms);
    EXPECT_EQ(intact, 0);
  };
  queue->run(start, 1);
}

TEST_F(OpenMp, ACallbackOutsideAnyRegionMayWaitForALaterOne) {
  block_on([](Callback then) {
    submit(*queue, [then = std::move(then)]() mutable {
      wait_for_a_later_callback();
      then({});
    });
  });
}

}  // namespace
}  // namespace landfall::test
