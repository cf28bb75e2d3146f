#include "replay/run/scheduler.hpp"

#include <gtest/gtest.h>

#include <latch>

#include "landfall/node.hpp"
#include "os/affinity.hpp"
#include "replay/run/combining_mutex.hpp"
#include "replay/run/next_tasks.hpp"
#include "replay/run/workers.hpp"

namespace landfall::replay {
namespace {

struct FunctionTasks final : TaskSource {
  explicit FunctionTasks(std::function<void()> task) : run(std::move(task)) {}
  void run_most_urgent(unsigned /*worker*/) override { run(); }

  std::function<void()> run;
};

TEST(Scheduler, LosesNoWakeUp) {
  Scheduler scheduler({.workers = 3, .worker_class = WorkerClass::normal});
  std::atomic<int> done = 0;
  FunctionTasks tasks([&] { ++done; });
  for (int round = 1; round <= 5'000; ++round) {
    scheduler.push(Batch(Job::from([&] { scheduler.add_tasks(tasks, 2); })));
    while (done < 2 * round) std::this_thread::yield();
  }
  scheduler.wait_until_idle();
  EXPECT_EQ(done, 10'000);
}

TEST(Scheduler, LosesNoWakeUpWhenItsWorkersSleepOnTheSockets) {
  Scheduler scheduler({.workers = 3, .worker_class = WorkerClass::normal});
  const Node node = Node::join({}, scheduler);
  scheduler.cooperate([&] { return node.make_idle_wait(); });
  std::atomic<int> done = 0;
  FunctionTasks tasks([&] { ++done; });
  for (int round = 1; round <= 2'000; ++round) {
    node.drain([&](const Completion&) { scheduler.add_tasks(tasks, 2); });
    while (done < 2 * round) std::this_thread::yield();
  }
  scheduler.wait_until_idle();
  EXPECT_EQ(done, 4'000);
}

TEST(Scheduler, TasksThatCallbacksMakeReadyReachEveryWorker) {
  Scheduler scheduler({.workers = 4, .worker_class = WorkerClass::normal});
  std::latch all_running(4);
  FunctionTasks tasks([&] { all_running.arrive_and_wait(); });
  Batch batch;
  for (int job = 0; job < 4; ++job) batch.push(Job::from([&] { scheduler.add_tasks(tasks, 1); }));
  scheduler.push(std::move(batch));
  scheduler.wait_until_idle();
  EXPECT_TRUE(all_running.try_wait());
}

TEST(Scheduler, WakesMoreWorkersThanOneThreadDoes) {
  constexpr unsigned workers = 100;
  Scheduler scheduler({.workers = workers, .worker_class = WorkerClass::normal});
  std::latch all_running(workers);
  FunctionTasks tasks([&] { all_running.arrive_and_wait(); });
  scheduler.wait_until_idle();
  scheduler.add_tasks(tasks, workers);
  scheduler.wait_until_idle();
  EXPECT_TRUE(all_running.try_wait());
}

TEST(Scheduler, WakesAnotherWorkerForTheTaskThatABusyOneAdds) {
  Scheduler scheduler({.workers = 2, .worker_class = WorkerClass::normal});
  std::latch both_running(2);
  std::atomic<bool> is_first = true;
  FunctionTasks tasks([&] {
    if (is_first.exchange(false)) scheduler.add_tasks(tasks, 1, Scheduler::Caller::is_busy);
    both_running.arrive_and_wait();
  });
  scheduler.wait_until_idle();
  scheduler.add_tasks(tasks, 1);
  scheduler.wait_until_idle();
  EXPECT_TRUE(both_running.try_wait());
}

TEST(CombiningMutex, RunsEachSectionOnceThoughItsHoldersStall) {
  constexpr int sections = 2'000;
  CombiningMutex mutex;
  int count = 0;
  std::atomic<int> left = 0;
  const auto add = [&] {
    for (int section = 0; section < sections; ++section) {
      bool is_left = false;
      const auto leave = [&] {
        is_left = true;
        ++left;
        return Job::from([&count] { ++count; });
      };
      if (!mutex.lock_or_leave(leave)) continue;
      if (!is_left) ++count;
      while (left == 0) std::this_thread::yield();
      do {
        mutex.run_what_is_left();
        if (section % 100 == 0) std::this_thread::yield();
        mutex.unlock();
      } while (mutex.lock_if_jobs_are_left());
    }
  };
  std::ignore = std::array{std::jthread(add), std::jthread(add), std::jthread(add)};
  EXPECT_EQ(count, 3 * sections);
}

TEST(NextTasks, HoldOnlyALittleWorkAndNoLongTask) {
  EXPECT_FALSE(NextTasks(4).has_room_for(150));
  EXPECT_FALSE(NextTasks(24).has_room_for(2'000));
  NextTasks next(24);
  BlockIndex added = 0;
  while (next.has_room_for(150)) next.add(added++, 150);
  EXPECT_EQ(added, 24 * 256 / 150);
  for (BlockIndex task = 0; task < 1'000; ++task) {
    ASSERT_EQ(next.take(), task);
    ASSERT_TRUE(next.has_room_for(150));
    next.add(added++, 150);
    ASSERT_FALSE(next.has_room_for(150));
  }
}

TEST(Scheduler, PinnedWorkersCoverTheCoresEvenly) {
  const std::vector<unsigned> allowed = os::allowed_cores();
  const auto workers = static_cast<unsigned>(2 * allowed.size());
  Scheduler scheduler(
      {.workers = workers, .worker_class = WorkerClass::normal, .pin_workers = true});
  std::latch all_running(workers);
  std::vector<std::atomic<int>> workers_on(allowed.back() + 1);
  FunctionTasks tasks([&] {
    for (const unsigned core : os::allowed_cores()) ++workers_on[core];
    all_running.arrive_and_wait();
  });
  scheduler.add_tasks(tasks, workers);
  scheduler.wait_until_idle();
  for (const unsigned core : allowed) EXPECT_EQ(workers_on[core], 2) << "core " << core;
}

TEST(Scheduler, KeepsApartOnlyUnpinnedWorkersThatFillTheCores) {
  const auto cores = static_cast<unsigned>(os::allowed_cores().size());
  EXPECT_TRUE(worker_options(cores, WorkerClass::normal, {}, 0).keep_workers_apart);
  EXPECT_TRUE(worker_options(cores - 1, WorkerClass::normal, {}, 1).keep_workers_apart);
  EXPECT_FALSE(worker_options(cores + 1, WorkerClass::normal, {}, 0).keep_workers_apart);
  EXPECT_FALSE(worker_options(cores, WorkerClass::normal, true, 0).keep_workers_apart);
}

TEST(Seating, PinsAWorkerOnlyWhileOthersCompute) {
  const std::vector<unsigned> cores = os::allowed_cores();
  std::jthread([&] {
    Seating seating;
    Seating::Seat other(seating);
    Seating::Seat seat(seating);
    other.take();
    EXPECT_EQ(os::allowed_cores(), cores);
    seat.take();
    other.leave();
    for (unsigned task = 0; task < Seating::most_tasks_alone; ++task) {
      EXPECT_EQ(os::allowed_cores().size(), 1);
      seat.take();
    }
    EXPECT_EQ(os::allowed_cores(), cores);
  }).join();
}

TEST(Seating, GivesEachWorkerAnotherCore) {
  const std::vector<unsigned> cores = os::allowed_cores();
  Seating seating;
  Seating::Seat other(seating);
  other.take();
  std::vector<unsigned> taken(cores.size());
  for (unsigned& core : taken) {
    std::jthread([&] {
      Seating::Seat(seating).take();
      core = os::allowed_cores().front();
    }).join();
  }
  std::ranges::sort(taken);
  EXPECT_EQ(taken, cores);
}

TEST(Scheduler, AttendingRunsCallbacksWhileEveryWorkerIsBusy) {
  Scheduler scheduler({.worker_class = WorkerClass::normal});
  std::latch started(1);
  std::latch called_back(1);
  FunctionTasks tasks([&] {
    started.count_down();
    called_back.wait();
  });
  scheduler.add_tasks(tasks, 1);
  started.wait();
  scheduler.push(Batch(Job::from([&] { called_back.count_down(); })));
  scheduler.wait_for_alert(std::chrono::milliseconds(1));
  EXPECT_TRUE(called_back.try_wait());
  scheduler.wait_until_idle();
}

}  // namespace
}  // namespace landfall::replay
