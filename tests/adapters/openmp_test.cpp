// Run with OMP_CANCELLATION=true, or the tests of cancels are skipped.

#include "landfall/adapters/openmp.hpp"

#include <future>
#include <random>

#include "landfall/ordered_queue.hpp"
#include "two_ranks.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using openmp::Finish;
using Work = std::function<void()>;

void submit(ReadyQueue& queue, Function<void()> function) {
  queue.push(Batch(Job::from(std::move(function))));
}

void make_a_task(Function<void()> work, bool is_deferred = true) {
  Job* const job = Job::from(std::move(work));
#pragma omp task firstprivate(job) if (is_deferred)
  job->run();
}

void in_a_group(const Work& work) {
#pragma omp taskgroup
  work();
}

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

class OpenMp : public TwoRanks {
 public:
  static inline openmp::TeamQueue* queue = nullptr;

 protected:
  void send_block(Tag tag) { channel.send(peer, tag, outbox[tag] = block_for(tag), {}); }

  /// `then` runs in the callback.
  void receive_block(Tag tag, Work then) {
    channel.receive(peer, tag, inbox[tag], [then = std::move(then)](const Completion& done) {
      ASSERT_TRUE(done.ok()) << done.error.message;
      then();
    });
  }

  Work check_of(Tag tag) {
    return [this, tag] { intact += inbox[tag] == block_for(tag) ? 1 : 0; };
  }
};

class OpenMpTeam : public OpenMp, public testing::WithParamInterface<int> {
 protected:
  static void run(Function<void(const Finish&)> start) {
    EXPECT_EQ(queue->run(std::move(start), GetParam()).error.message, "");
  }

  /// Ends when all that `post` and its tasks have posted is complete.
  static void run_and_drain(const Work& post) {
    run([&](const Finish& finish) {
      in_a_group(post);
      node->drain(finish);
    });
  }

  /// Each step begins in the callback of the block that the peer's last step sent.
  void run_in_steps(Tag steps, const std::function<void(Tag)>& send_from_tasks) {
    std::function<void(Tag)> step;
    run([&](const Finish& finish) {
      step = [&](Tag tag) {
        if (tag == steps) return node->drain(finish);
        in_a_group([&] { send_from_tasks(tag); });
        receive_block(tag, [&, tag] {
          check_of(tag)();
          step(tag + 1);
        });
      };
      step(0);
    });
    EXPECT_EQ(intact, steps);
  }
};

TEST_P(OpenMpTeam, ManyPendingReceivesCompleteAsTasksOfTheTeam) {
  std::atomic<Tag> in_the_team = 0;
  std::jthread sender;
  run([&](const Finish& finish) {
    for (Tag tag = 0; tag < many; ++tag) {
      receive_block(tag, [&, tag] {
        if (omp_get_level() == 1 && omp_get_num_threads() == GetParam()) ++in_the_team;
        make_a_task(check_of(tag));
      });
    }
    sender = std::jthread([&] {
      expect_many_pending();
      for (Tag tag = many; tag-- > 0;) send_block(tag);
      node->drain(finish);
    });
  });
  EXPECT_EQ(in_the_team, many);
  EXPECT_EQ(intact, many);
}

/// Consumers are deferred or not, tasks of tasks or not, and among more tasks than a runtime
/// queues.
TEST_P(OpenMpTeam, NoConsumerRunsBeforeItsLateBlock) {
  constexpr Tag count = 200;
  std::atomic<Tag> others = 0;
  std::jthread sender;
  run([&](const Finish& finish) {
    in_a_group([&] {
      for (Tag tag = 0; tag < count; ++tag) {
        const Work consume = [&, tag] { make_a_task(check_of(tag), (tag & 1) != 0); };
        const Work nest = [consume, tag] { make_a_task(consume, (tag & 2) != 0); };
        make_a_task([&, nest, tag] { receive_block(tag, nest); }, (tag & 4) != 0);
        for (int other = 0; other < 10; ++other) make_a_task([&] { ++others; });
      }
    });
    sender = std::jthread([&] {
      for (Tag tag = 0; tag < count; ++tag) {
        std::this_thread::sleep_for(500us);
        send_block(tag);
      }
      node->drain(finish);
    });
  });
  EXPECT_EQ(intact, count);
  EXPECT_EQ(others, 10 * count);
}

TEST_P(OpenMpTeam, StartsASendThatATaskCreated) {
  run([&](const Finish& finish) {
    receive_block(0, [&] {
      check_of(0)();
      finish({});
    });
    make_a_task([&] { make_a_task([&] { send_block(0); }); });
  });
  block_on_success([](Callback done) { node->drain(std::move(done)); });
  EXPECT_EQ(intact, 1);
}

void fill_then_send(const Channel* channel, Tag tag, Block* block) {
#pragma omp task depend(out : *block)
  *block = block_for(tag);
#pragma omp task depend(inout : *block)
  channel->send(1 - channel->rank(), tag, *block, {});
}

TEST_P(OpenMpTeam, StartsASendThatBecomesReadyDuringAWait) {
  run_in_steps(200, [&](Tag tag) { fill_then_send(&channel, tag, &outbox[tag]); });
}

void consume_then_wait_in_a_group(const Block* block, std::uint64_t* sum) {
#pragma omp task depend(out : *sum)
  *sum = block->back();
#pragma omp taskgroup
#pragma omp task depend(inout : *sum)
  ++*sum;
}

TEST_P(OpenMpTeam, EndsAGroupThatWaitsForAnEarlierConsumer) {
  std::uint64_t sum = 0;
  run_and_drain([&] {
    receive_block(0, [&] {
      consume_then_wait_in_a_group(inbox.data(), &sum);
      intact += sum == block_for(0).back() + 1 ? 1 : 0;
    });
    send_block(0);
  });
  EXPECT_EQ(intact, 1);
}

TEST_P(OpenMpTeam, FollowsARandomProgramWhoseReceivesAreNotAllDeferred) {
  Tag receives = 0;
  run_and_drain([&] {
    std::minstd_rand random(1);  // Both ranks draw the same.
    for (Tag tag = 0; tag < 5000; ++tag) {
      const bool is_deferred = random() % 2 == 0;
      if (random() % 2 == peer) {
        make_a_task([&, tag] { receive_block(tag, check_of(tag)); }, is_deferred);
        ++receives;
      } else {
        make_a_task([&, tag] { send_block(tag); });
      }
    }
  });
  EXPECT_EQ(intact, receives);
}

TEST_P(OpenMpTeam, RunsAThousandSubtasksForEachBlockWhileOthersArrive) {
  constexpr Tag count = 640;
  run_and_drain([&] {
    for (Tag tag = 0; tag < count; ++tag) {
      receive_block(tag, [&, tag] {
        std::atomic<int> parts = 0;
        for (int part = 0; part < 1000; ++part) make_a_task([&] { ++parts; });
#pragma omp taskwait
        if (parts == 1000) check_of(tag)();
      });
      make_a_task([&, tag] { send_block(tag); });
    }
  });
  EXPECT_EQ(intact, count);
}

std::uint64_t sum_in_tasks(const Block* block) {
  std::uint64_t sum = 0;
#pragma omp taskgroup task_reduction(+ : sum)
  for (const std::uint64_t value : *block) {
#pragma omp task in_reduction(+ : sum) firstprivate(value)
    sum += value;
  }
  return sum;
}

TEST_P(OpenMpTeam, ACallbackMayReduceOverTasks) {
  std::uint64_t sum = 0;
  run_and_drain([&] {
    receive_block(0, [&] { sum = sum_in_tasks(inbox.data()); });
    send_block(0);
  });
  EXPECT_EQ(sum, 31 * 32 / 2);
}

TEST_P(OpenMpTeam, ACancelDropsTheProgramsTasksButNoCallbackAndNoSuccess) {
  if (omp_get_cancellation() == 0) GTEST_SKIP() << "needs OMP_CANCELLATION=true";
  run_in_steps(100, [&](Tag tag) {
    EXPECT_TRUE(cancel_a_group());
    make_a_task([&, tag] { send_block(tag); });
  });
}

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

TEST_P(OpenMpTeam, EndsUnderASteadyStreamOfCallbacks) {
  std::atomic<bool> has_ended = false;
  std::promise<void> stream_ended;
  const Work next = [&] { has_ended ? stream_ended.set_value() : submit(*queue, next); };
  run([&](const Finish& finish) {
    next();
    node->drain(finish);
  });
  has_ended = true;
  EXPECT_EQ(stream_ended.get_future().wait_for(1min), std::future_status::ready);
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

TEST_P(OpenMpTeam, ACallbacksTasksMayUseWhatItCaptured) {
  constexpr Tag count = 100;
  static std::atomic<Tag> sum;
  sum = 0;
  run_and_drain([&] {
    for (Tag tag = 0; tag < count; ++tag) {
      channel.receive(peer, tag, inbox[tag], [tag](const Completion&) {
#pragma omp task
        {
          std::this_thread::sleep_for(200us);
          sum += tag * tag;
        }
      });
      send_block(tag);
    }
  });
  EXPECT_EQ(sum, (count - 1) * count * (2 * count - 1) / 6);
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

INSTANTIATE_TEST_SUITE_P(Threads, OpenMpTeam, testing::Values(1, 2, 4));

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

/// Makes a task that depends on `*event`, and that only then reads `*capture`.
void use_after_an_event(omp_event_handle_t* event, const std::shared_ptr<Tag>* capture,
                        std::atomic<Tag>* sum) {
  omp_event_handle_t own{};
#pragma omp task detach(own) depend(out : *event)
  std::this_thread::yield();
  *event = own;
#pragma omp task depend(in : *event)
  *sum += **capture;
}

TEST_F(OpenMp, TasksThatAwaitLaterCallbacksHoldNoThreadAndKeepTheirClosures) {
  if (!openmp::detail::tasks_use_closures) GTEST_SKIP() << "Clang's tasks copy their captures";
  OrderedQueue ordered(*queue);
  for (ReadyQueue* const used : std::array<ReadyQueue*, 2>{queue, &ordered}) {
    std::array<omp_event_handle_t, 20> events{};
    std::atomic<std::size_t> made = 0;
    std::atomic<Tag> sum = 0;
    const auto start = [&](const Finish& finish) {
      // The region ends only if the last closure is destroyed while it is open.
      const std::shared_ptr<Tag> three(new Tag(3), [&, finish](const Tag* value) {
        delete value;
        EXPECT_EQ(sum, 3 * events.size());
        finish({});
      });
      for (omp_event_handle_t& event : events) {
        submit(*used, [&, three] {
          use_after_an_event(&event, &three, &sum);
          if (++made == events.size())
            submit(*used, [&] { std::ranges::for_each(events, omp_fulfill_event); });
        });
      }
    };
    queue->run(start, 3);
  }
}

TEST_F(OpenMp, AClosureWithoutTasksEndsBeforeTheNextOrderedCallback) {
  OrderedQueue ordered(*queue);
  std::promise<void> last_ran;
  const auto capture = std::make_shared<int>();
  const auto start = [&](const Finish& finish) {
    Batch batch(Job::from([&] { make_a_task([&] { last_ran.get_future().wait(); }); }));
    batch.push(Job::from([capture] {}));
    batch.push(Job::from([&, finish] {
      EXPECT_EQ(capture.use_count(), 1);
      last_ran.set_value();
      finish({});
    }));
    ordered.push(std::move(batch));
  };
  queue->run(start, 3);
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

int main(int argc, char** argv) {
  landfall::openmp::TeamQueue queue;
  landfall::test::OpenMp::queue = &queue;
  return landfall::test::TwoRanks::run_all(argc, argv, queue);
}
