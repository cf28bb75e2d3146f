#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <latch>
#include <numeric>
#include <thread>
#include <vector>

#include "landfall/job_line.hpp"
#include "landfall/job_stack.hpp"
#include "landfall/ordered_queue.hpp"
#include "landfall/thread_pool.hpp"
#include "scheduling/sleepers.hpp"
#include "tests/support/inbox.hpp"

namespace landfall {
namespace {

using test::Inbox;
using testing::ElementsAre;

/// Jobs that append `first` up to `first + count` to `log`.
Batch numbered_jobs(std::vector<int>& log, int first, int count) {
  Batch batch;
  for (int i = first; i < first + count; ++i)
    batch.push(Job::from([&log, i] { log.push_back(i); }));
  return batch;
}

std::vector<int> numbers_below(int count) {
  std::vector<int> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

TEST(Batch, AppendKeepsOrderAndEmptiesTheOther) {
  std::vector<int> log;
  Batch batch = numbered_jobs(log, 0, 2);
  batch.append(Batch());
  batch.append(numbered_jobs(log, 2, 2));
  EXPECT_EQ(batch.size(), 4U);
  batch.run_all();
  EXPECT_TRUE(batch.empty());
  EXPECT_THAT(log, ElementsAre(0, 1, 2, 3));
}

TEST(JobStack, TakesOldestFirstAcrossBatches) {
  std::vector<int> log;
  JobStack stack;
  stack.push(Batch());
  EXPECT_TRUE(stack.empty());
  stack.push(numbered_jobs(log, 0, 3));
  stack.push(numbered_jobs(log, 3, 1));
  stack.take().run_all();
  EXPECT_TRUE(stack.empty());
  EXPECT_THAT(log, ElementsAre(0, 1, 2, 3));
}

TEST(JobStack, KeepsEachPushersOrderUnderContention) {
  constexpr int jobs = 20'000;
  std::vector<std::vector<int>> logs(4);
  JobStack stack;
  std::atomic<std::size_t> finished = 0;
  std::vector<std::jthread> pushers;
  pushers.reserve(logs.size());
  for (auto& log : logs) {
    pushers.emplace_back([&] {
      for (int i = 0; i < jobs; i += 2) stack.push(numbered_jobs(log, i, 2));
      ++finished;
    });
  }
  while (finished < logs.size() || !stack.empty()) stack.take().run_all();
  for (const auto& log : logs) EXPECT_EQ(log, numbers_below(jobs));
}

// Its ring is so small that takers which lose their cores are lapped.
TEST(JobLine, NumbersEachJobOnceAndInOrder) {
  struct Numbered final : Job {
    void run() noexcept override {}
    std::uint64_t number = 0;
  };
  std::vector<Numbered> jobs(200'000);
  detail::JobLine line(1);
  const auto take_all = [&] {
    while (line.taken() < jobs.size()) {
      const auto [job, number] = line.take();
      job != nullptr ? void(static_cast<Numbered*>(job)->number += number)
                     : std::this_thread::yield();
    }
  };
  {
    std::vector<std::jthread> takers(6);
    for (std::jthread& taker : takers) taker = std::jthread(take_all);
    for (Numbered& job : jobs) line.push(Batch(&job));
  }
  EXPECT_EQ(line.size(), 0U);
  for (std::size_t index = 0; index < jobs.size(); ++index)
    ASSERT_EQ(jobs[index].number, index + 1);
}

TEST(ThreadPool, OneWorkerRunsEverythingInOrderBeforeItIsDestroyed) {
  std::vector<int> log;
  {
    ThreadPool pool(1, WorkerClass::normal);
    for (int i = 0; i < 10'000; i += 10) pool.push(numbered_jobs(log, i, 10));
  }
  EXPECT_EQ(log, numbers_below(10'000));
}

TEST(ThreadPool, RunsJobsThatJobsSubmitWhileItIsDestroyed) {
  int remaining = 1'000;
  std::function<void()> step;
  {
    ThreadPool pool(3, WorkerClass::normal);
    step = [&] {
      if (--remaining > 0) pool.submit(step);
    };
    pool.submit(step);
  }
  EXPECT_EQ(remaining, 0);
}

TEST(ThreadPool, KeepsItsIdleWorkersForAJobThatWaitsWhileItIsDestroyed) {
  const Inbox<bool> answers;
  bool was_answered = false;
  {
    ThreadPool pool(2, WorkerClass::normal);
    pool.submit([&, queue = pool.shared_state()] {
      std::this_thread::sleep_for(test::a_while);
      queue->push(Batch(Job::from([answers] { answers(true); })));
      was_answered = !answers.stays_empty(test::patience);
    });
  }
  EXPECT_TRUE(was_answered);
}

TEST(ThreadPool, KeepsItsIdleWorkersForAJobThatOutlastsTheOneThatDestroysIt) {
  auto pool = std::make_unique<ThreadPool>(3, WorkerClass::normal);
  const Inbox<bool> steps;
  const Inbox<bool> destroyed;
  pool->submit([steps, destroyed, queue = pool->shared_state()] {
    steps(true);
    destroyed.next();
    std::this_thread::sleep_for(test::a_while);
    const Inbox<bool> answers;
    queue->push(Batch(Job::from([answers] { answers(true); })));
    steps(!answers.stays_empty(test::patience / 2));
  });
  steps.next();
  pool->submit([&pool, destroyed] {
    pool.reset();
    destroyed(true);
  });
  EXPECT_TRUE(steps.next());
}

TEST(ThreadPool, OneBatchWakesEveryWorker) {
  constexpr int workers = 4;
  ThreadPool pool(workers, WorkerClass::normal);
  for (int round = 0; round < 200; ++round) {
    const auto all_running = std::make_shared<std::latch>(workers);
    const Inbox<int> done;
    Batch batch;
    for (int i = 0; i < workers; ++i) {
      batch.push(Job::from([all_running, done] {
        all_running->arrive_and_wait();
        done(1);
      }));
    }
    pool.push(std::move(batch));
    for (int i = 0; i < workers; ++i) ASSERT_EQ(done.next(), 1);
  }
}

TEST(ThreadPool, OneBatchWakesEachOfHundredsOfWorkers) {
  constexpr int workers = 200;
  std::latch all_running(workers);
  ThreadPool pool(workers);
  std::this_thread::sleep_for(test::a_while);
  Batch batch;
  for (int i = 0; i < workers; ++i) batch.push(Job::from([&] { all_running.arrive_and_wait(); }));
  pool.push(std::move(batch));
  all_running.wait();
}

// Each job waits for the one before it, so one that all workers passed over would hang the pool.
TEST(ThreadPool, StartsEachPushersJobsInOrder) {
  constexpr int jobs = 3'000;
  std::vector<std::atomic<int>> ended(3);
  {
    ThreadPool pool(4);
    std::vector<std::jthread> pushers;
    pushers.reserve(ended.size());
    for (std::atomic<int>& count : ended) {
      pushers.emplace_back([&] {
        for (int job = 0; job < jobs; ++job) {
          pool.submit([&count, job] {
            for (int seen = count; seen != job; seen = count) count.wait(seen);
            ++count;
            count.notify_all();
          });
        }
      });
    }
  }
  for (const std::atomic<int>& count : ended) EXPECT_EQ(count, jobs);
}

TEST(Sleepers, CountsOnNoWorkerThatHasYetToFallAsleep) {
  scheduling::Sleepers sleepers(2);
  const Inbox<bool> woke;
  const std::jthread second([&] {
    sleepers.sleep_unless(1, [] { return false; });
    woke(true);
  });
  while (sleepers.count() == 0) std::this_thread::yield();
  sleepers.sleep_unless(0, [&] {
    sleepers.wake_one();
    EXPECT_FALSE(woke.stays_empty(test::patience));
    return false;
  });
  sleepers.wake_all();
}

TEST(ThreadPool, LosesNoWakeUp) {
  ThreadPool pool(2, WorkerClass::normal);
  const Inbox<int> done;
  for (int i = 0; i < 10'000; ++i) {
    pool.submit([done, i] { done(i); });
    ASSERT_EQ(done.next(), i);
  }
}

// The pusher does not sleep, so its pushes race with workers that are on their way to sleep.
TEST(ThreadPool, StrandsNoJobWhenWorkersRaceForAWakeUp) {
  const auto push_and_watch = [] {
    std::atomic<int> pending = 0;
    ThreadPool pool(2, WorkerClass::normal);
    const auto enough = Clock::now() + std::chrono::seconds(3);  // On a busy host, rounds are slow.
    for (int round = 0; round < 100'000 && Clock::now() < enough; ++round) {
      for (int job = 0; job <= round % 3; ++job) {
        ++pending;
        pool.submit([&] { --pending; });
      }
      const auto deadline = Clock::now() + std::chrono::seconds(30);
      while (pending > 0 && Clock::now() < deadline) std::this_thread::yield();
      ASSERT_EQ(pending, 0) << "in round " << round;
    }
  };
  std::vector<std::jthread> pushers(4);
  for (std::jthread& pusher : pushers) pusher = std::jthread(push_and_watch);
}

/// Leaves this process the address space for the stacks of two threads.
void allow_two_more_threads() {
  constexpr std::size_t stack_bytes = 256 << 20;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  pthread_setattr_default_np(&attributes);
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlimit limit{pages * getpagesize() + stack_bytes * 5 / 2, RLIM_INFINITY};
  setrlimit(RLIMIT_AS, &limit);
}

TEST(ThreadPoolDeathTest, ThrowsIfOnlySomeWorkersCanStart) {
  const auto start_too_many = [] {
    allow_two_more_threads();
    alarm(60);
    try {
      const ThreadPool pool(8);
    } catch (const std::system_error&) {
      _exit(0);
    }
  };
  EXPECT_EXIT(start_too_many(), testing::ExitedWithCode(0), "");
}

TEST(ThreadPool, SaysHowManyWorkersItHasUnlessTheyAreTakenInTurn) {
  ThreadPool pool(3);
  EXPECT_EQ(pool.worker_count(), 3);
  EXPECT_EQ(pool.shared_state()->worker_count(), 3);
  EXPECT_EQ(OrderedQueue(pool).shared_state()->worker_count(), 0);
}

TEST(ThreadPool, LowersOnlyItsOwnWorkersAndOnlyWhenAsked) {
  const int mine = sched_getscheduler(0);
  int background = -1;
  int normal = -1;
  ThreadPool(1, WorkerClass::background).submit([&] { background = sched_getscheduler(0); });
  ThreadPool().submit([&] { normal = sched_getscheduler(0); });
  EXPECT_EQ(background, SCHED_IDLE);
  EXPECT_EQ(normal, mine);
  EXPECT_EQ(sched_getscheduler(0), mine);
}

TEST(OrderedQueue, RunsOneAtATimeInOrderOnManyWorkers) {
  std::vector<int> log;
  {
    ThreadPool pool(4, WorkerClass::normal);
    OrderedQueue ordered(pool);
    for (int i = 0; i < 50'000; i += 5) ordered.push(numbered_jobs(log, i, 5));
  }
  EXPECT_EQ(log, numbers_below(50'000));
}

TEST(ThreadPool, HasABacklogOnlyWhileEveryWorkerIsBusy) {
  std::latch started(2);
  std::latch released(1);
  ThreadPool pool(2);
  const OrderedQueue ordered(pool);
  EXPECT_EQ(pool.backlog(), 0U);
  for (int worker = 0; worker < 2; ++worker) {
    pool.submit([&] {
      started.count_down();
      released.wait();
    });
  }
  started.wait();
  for (int job = 0; job < 7; ++job) pool.submit({});
  EXPECT_EQ(pool.backlog(), 3U);
  EXPECT_EQ(pool.shared_state()->backlog(), 3U);
  EXPECT_EQ(ordered.backlog(), 3U);
  released.count_down();
  const Inbox<bool> last;
  pool.submit([&] { last(true); });
  last.next();
  EXPECT_EQ(pool.backlog(), 0U);
}

class ManualQueue final : public ReadyQueue {
 public:
  void push(Batch batch) noexcept override { jobs.append(std::move(batch)); }

  Batch jobs;
};

TEST(OrderedQueue, RunsWhatWasQueuedAfterItIsDestroyed) {
  std::vector<int> log;
  ManualQueue workers;
  OrderedQueue(workers).push(numbered_jobs(log, 0, 2));
  workers.jobs.run_all();
  EXPECT_THAT(log, ElementsAre(0, 1));
}

TEST(OrderedQueue, AJobPushedByAJobRunsAfterThoseWaiting) {
  std::vector<int> log;
  ManualQueue workers;
  OrderedQueue ordered(workers);
  ordered.push(Batch(Job::from([&] { ordered.push(numbered_jobs(log, 1, 1)); })));
  ordered.push(numbered_jobs(log, 0, 1));
  workers.jobs.run_all();
  EXPECT_THAT(log, ElementsAre(0, 1));
}

}  // namespace
}  // namespace landfall
