#include "landfall/adapters/openmp.hpp"

#include <functional>
#include <thread>

#include "two_ranks.hpp"

namespace landfall::test {
namespace {

using openmp::Throttle;
using openmp::Transfer;

static_assert(!std::is_default_constructible_v<openmp::Admission>, "only a throttle admits");

class OpenMp : public TwoRanks {
 protected:
  /// Creates a detached task for the receive, and one that depends on it.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): the task copies it
  void check_when_received(Tag tag, openmp::Admission admitted, bool deferred = true) {
    Transfer* const transfer = &receives[tag];
    omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : *transfer)
    transfer->fulfil_when_done(event, admitted);
    check_after(tag, deferred);
  }

  void check_after(Tag tag, bool deferred = true) {
    Transfer* const transfer = &receives[tag];
#pragma omp task depend(in : *transfer) if (deferred)
    if (transfer->completion().ok() && inbox[tag] == block_for(tag)) ++intact;
  }

  /// Creates a detached task that posts the send.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): the task copies it
  void send_in_a_task(Tag tag, openmp::Admission admitted) {
    omp_event_handle_t event{};
#pragma omp task detach(event)
    {
      channel.send(peer, tag, outbox[tag] = block_for(tag), sends[tag].callback());
      sends[tag].fulfil_when_done(event, admitted);
    }
  }

  /// Tasks that no throttle is told of.
  void create_other_tasks(int count) {
    for (int task = 0; task < count; ++task) {
#pragma omp task
      ++other_tasks_run;
    }
  }

  /// Sends the blocks one by one, so that their tasks exist first.
  std::jthread send_slowly(Tag count) {
    return std::jthread([this, count] {
      for (Tag tag = 0; tag < count; ++tag) {
        std::this_thread::sleep_for(std::chrono::microseconds(200));
        EXPECT_EQ(channel.send_copy(peer, tag, outbox[tag] = block_for(tag)), ErrorCode::ok);
      }
    });
  }

  void post_receives(Tag count) {
    for (Tag tag = 0; tag < count; ++tag) {
      channel.receive(peer, tag, inbox[tag], receives[tag].callback());
    }
  }

  std::atomic<int> other_tasks_run = 0;
  std::vector<Transfer> receives{many};
  std::vector<Transfer> sends{many};
};

class OpenMpTeam : public OpenMp, public testing::WithParamInterface<int> {
 protected:
  // NOLINTNEXTLINE(performance-unnecessary-value-param): the task copies it
  void await_first_receive(openmp::Admission admitted) {
    omp_event_handle_t event{};
#pragma omp task detach(event)
    receives[0].fulfil_when_done(event, admitted);
  }

  static void under_a_throttle(const std::function<void(Throttle&)>& create_tasks) {
#pragma omp parallel num_threads(GetParam())
#pragma omp single
    {
      Throttle throttle;
      create_tasks(throttle);
    }
  }

  /// Expects each of the blocks, which come slowly, to pass the check that its tasks make.
  void expect_slow_blocks(Tag count, const std::function<void(Throttle&, Tag)>& create_tasks) {
    post_receives(count);
    const std::jthread sender = send_slowly(count);
    under_a_throttle([&](Throttle& throttle) {
      for (Tag tag = 0; tag < count; ++tag) create_tasks(throttle, tag);
    });
    EXPECT_EQ(intact, count);
  }

  void expect_blocks_in_tasks_of_tasks(Tag count, bool deferred) {
    expect_slow_blocks(count, [this, deferred](Throttle& throttle, Tag tag) {
      const auto admitted = throttle.admit(3);
#pragma omp task
      check_when_received(tag, admitted, deferred);
    });
  }

  /// The first receive fails when the team has nothing else left to do.
  void expect_a_late_failure(const std::function<void(Throttle&)>& create_tasks) {
    post_receives(1);
    const std::jthread revoker([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      channel.revoke("no block will come");
    });
    under_a_throttle(create_tasks);
    EXPECT_EQ(receives[0].completion().error.code, ErrorCode::revoked);
  }
};

TEST_P(OpenMpTeam, ManyPendingReceivesReleaseTheirTasks) {
  post_receives(many);
  expect_many_pending();
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  {
    Throttle throttle;
    for (Tag tag = 0; tag < many; ++tag) {
      const auto admitted = throttle.admit(3);
      send_in_a_task(tag, admitted);
      check_when_received(tag, admitted);
    }
  }
  EXPECT_EQ(intact, many);
  EXPECT_TRUE(std::ranges::all_of(sends, [](const Transfer& t) { return t.completion().ok(); }));
}

// Without the throttle, libgomp runs these consumers before their blocks are there.
TEST_P(OpenMpTeam, NoTaskRunsBeforeItsLateBlock) {
  constexpr Tag count = 1000;
  post_receives(count);
  const std::jthread sender = send_slowly(count);
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  {
    Throttle throttle;
    for (Tag tag = 0; tag < count; ++tag) {
      check_when_received(tag, throttle.admit(2));
    }
  }
  EXPECT_EQ(intact, count);
}

// Without the throttle, libgomp's closing barrier sleeps through this event.
TEST_P(OpenMpTeam, RegionEndsWhenItsLastOperationFailsLate) {
  expect_a_late_failure([this](Throttle& throttle) { await_first_receive(throttle.admit()); });
}

TEST_P(OpenMpTeam, OneTransferServesEveryStepOfALoop) {
  constexpr Tag steps = 50;
  const std::jthread sender = send_slowly(steps);
  Transfer& transfer = receives[0];
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  for (Tag step = 0; step < steps; ++step) {
    channel.receive(peer, step, inbox[0], transfer.callback());
    Throttle throttle;
    const auto admitted = throttle.admit(2);
    omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : transfer)
    transfer.fulfil_when_done(event, admitted);
#pragma omp task depend(in : transfer)
    if (transfer.completion().ok() && inbox[0] == block_for(step)) ++intact;
  }
  EXPECT_EQ(intact, steps);
}

// In the tests below, the number of other tasks sweeps past libgomp's limit of 64 a thread, so that
// the limit falls before, inside and after each group of tasks.

TEST_P(OpenMpTeam, OtherTasksAmongTheAdmittedOnesReleaseNoConsumerEarly) {
  constexpr Tag count = 10;
  post_receives(count);
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  for (Tag tag = 0; tag < count; ++tag) {
    barrier();
    const std::jthread sender([this, tag] {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      EXPECT_EQ(channel.send_copy(peer, tag, outbox[tag] = block_for(tag)), ErrorCode::ok);
    });
    Throttle throttle;
    const auto admitted = throttle.admit(2);
    create_other_tasks(64 * GetParam() - 5 + static_cast<int>(tag));
    check_when_received(tag, admitted);
  }
  EXPECT_EQ(intact, count);
}

TEST_P(OpenMpTeam, RanksExchangeBlocksAmongOtherTasks) {
  constexpr Tag count = 150;
  post_receives(count);
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  for (Tag tag = 0; tag < count; ++tag) {
    Throttle throttle;
    create_other_tasks(static_cast<int>(tag));
    const auto admitted = throttle.admit(3);
    send_in_a_task(tag, admitted);
    check_when_received(tag, admitted);
  }
  EXPECT_EQ(intact, count);
}

// No taskwait of the throttle's runs these other tasks, since they are not its children.
TEST_P(OpenMpTeam, RanksExchangeBlocksAmongTasksLeftByEarlierTasks) {
  constexpr Tag count = 150;
  post_receives(count);
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  for (Tag tag = 0; tag < count; ++tag) {
    Throttle throttle;
    const auto admitted = throttle.admit(4);
#pragma omp task
    create_other_tasks(1);
    send_in_a_task(tag, admitted);
    check_when_received(tag, admitted);
  }
  EXPECT_EQ(intact, count);
  EXPECT_EQ(other_tasks_run, count);
}

TEST_P(OpenMpTeam, OneAdmissionCoversMoreTasksThanTheRuntimeQueues) {
  constexpr Tag count = 500;
  post_receives(count);
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit(3 * count);
    for (Tag tag = 0; tag < count; ++tag) {
      send_in_a_task(tag, admitted);
      check_when_received(tag, admitted);
    }
  }
  EXPECT_EQ(intact, count);
}

// A taskwait starts the newest task first. If that one waited for its block, no send would start.
TEST_P(OpenMpTeam, TheProgramsOwnTaskwaitRunsEveryTransfersTask) {
  post_receives(1);
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit(3);
    send_in_a_task(0, admitted);
    check_when_received(0, admitted);
#pragma omp taskwait
    EXPECT_EQ(intact, 1);
  }
}

TEST_P(OpenMpTeam, AnUndeferredConsumerWaitsForItsBlock) {
  constexpr Tag count = 50;
  post_receives(count);
  const std::jthread sender = send_slowly(count);
#pragma omp parallel num_threads(GetParam())
#pragma omp single
  {
    for (Tag tag = 0; tag < count; ++tag) {
      Throttle throttle;
      check_when_received(tag, throttle.admit(2), false);
    }
  }
  EXPECT_EQ(intact, count);
}

// The blocks are late, on time and early in turn.
TEST_P(OpenMpTeam, AConsumerWaitsForTheBlockOfAnUndeferredTask) {
  expect_slow_blocks(200, [this](Throttle& throttle, Tag tag) {
    Transfer* const transfer = &receives[tag];
    const auto admitted = throttle.admit(2);
    omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : *transfer) if (tag % 3 == 2)
    transfer->fulfil_when_done(event, admitted);
    check_after(tag);
    if (tag == 100) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  });
}

// Not for libgomp, where the task holds its thread and a team of one cannot run the child.
#ifdef KMP_VERSION_MAJOR
TEST_P(OpenMpTeam, AConsumerWaitsForAnUndeferredTaskWhoseChildHasItsEvent) {
  expect_slow_blocks(50, [this](Throttle& throttle, Tag tag) {
    omp_event_handle_t event{};
    Transfer* const transfer = &receives[tag];
    const auto admitted = throttle.admit(3);
#pragma omp task detach(event) depend(out : *transfer) if (false)
#pragma omp task
    transfer->fulfil_when_done(event, admitted);
    check_after(tag);
  });
}
#endif

TEST_P(OpenMpTeam, AnUndeferredConsumerThatATaskCreatesWaitsForItsBlock) {
  expect_blocks_in_tasks_of_tasks(50, false);
}

// The tasks that tasks create pile up beyond libgomp's limit.
TEST_P(OpenMpTeam, NoConsumerThatATaskCreatesRunsBeforeItsLateBlock) {
  expect_blocks_in_tasks_of_tasks(1000, true);
}

TEST_P(OpenMpTeam, RegionEndsWhenAnOperationOfATasksTaskFailsLate) {
  expect_a_late_failure([this](Throttle& throttle) {
    const auto admitted = throttle.admit(2);
#pragma omp task
    await_first_receive(admitted);
  });
}

INSTANTIATE_TEST_SUITE_P(Threads, OpenMpTeam, testing::Values(1, 2, 4));

TEST_F(OpenMp, TasksThatTheThrottleDoesNotCountReleaseNoConsumerEarly) {
  constexpr Tag count = 20;
  post_receives(count);
  const std::jthread sender = send_slowly(count);
#pragma omp parallel num_threads(2)
#pragma omp single
  {
    Throttle throttle;
    for (Tag tag = 0; tag < count; ++tag) {
      // Each time, the team's limit falls between the detached task and its consumer.
      std::atomic<bool> consumer_exists = false;
      for (int other = 0; other < 64 * 2; ++other) {
#pragma omp task shared(consumer_exists)
        while (other == 0 && !consumer_exists) std::this_thread::yield();
      }
      check_when_received(tag, throttle.admit(2));
      consumer_exists = true;
#pragma omp taskwait
    }
  }
  EXPECT_EQ(intact, count);
}

TEST_F(OpenMp, ATeamOfOneRunsEveryTaskOnItsOwnThread) {
  constexpr Tag count = 100;
  post_receives(count);
  const std::jthread sender = send_slowly(count);
  const auto own_thread = std::this_thread::get_id();
  const int max_active_levels = omp_get_max_active_levels();
#pragma omp parallel num_threads(1)
#pragma omp single
  {
    {
      Throttle throttle;
      for (Tag tag = 0; tag < count; ++tag) {
        check_when_received(tag, throttle.admit(3));
#pragma omp task
        EXPECT_TRUE(std::this_thread::get_id() == own_thread && omp_get_thread_num() == 0);
      }
    }
    EXPECT_EQ(omp_get_num_threads(), 1);
    EXPECT_EQ(omp_get_max_active_levels(), max_active_levels);
  }
  EXPECT_EQ(intact, count);
}

// Not for libgomp, whose taskwait runs no task's task.
#ifdef KMP_VERSION_MAJOR
TEST_F(OpenMp, ATeamOfOneFinishesSubtasksThatWereQueuedWhenABlockCame) {
  Transfer& transfer = receives[0];
  std::atomic<int> subtasks_run = 0;
#pragma omp parallel num_threads(1)
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit(3);
    omp_event_handle_t event{};
#pragma omp task detach(event) shared(transfer, subtasks_run)
    {
      transfer.fulfil_when_done(event, admitted);
#pragma omp task shared(transfer, subtasks_run)
      {
#pragma omp task shared(subtasks_run)
        ++subtasks_run;
        std::jthread(transfer.callback(), Completion{}).join();
#pragma omp taskwait
      }
    }
  }
  EXPECT_EQ(subtasks_run, 1);
}

// Thread 1's queue gets an event, a subtask and another event, while both threads wait for
// subtasks.
TEST_F(OpenMp, ATeamOfTwoFinishesSubtasksThatWereQueuedBetweenTwoBlocks) {
  std::atomic<int> step = 0;
  const auto await_step = [&](int awaited) {
    while (step < awaited) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  };
#pragma omp parallel num_threads(2)
#pragma omp master
  {
    Throttle throttle;
    const auto admitted = throttle.admit(5);
    for (int tag = 0; tag < 2; ++tag) {
      omp_event_handle_t event{};
#pragma omp task detach(event) shared(step)
      {
#pragma omp task  // It gives the thread a queue.
        ++other_tasks_run;
        receives[tag].fulfil_when_done(event, admitted);
        ++step;
      }
    }
    await_step(2);
#pragma omp task if (false) shared(step)
    {
#pragma omp task shared(step)
      {
        std::jthread(receives[0].callback(), Completion{}).join();
#pragma omp task
        ++other_tasks_run;
        std::jthread(receives[1].callback(), Completion{}).join();
        ++step;
#pragma omp taskwait
      }
      await_step(3);
#pragma omp taskwait
    }
  }
  EXPECT_EQ(other_tasks_run, 3);
}
#endif

TEST_F(OpenMp, ATeamOfOneWorksInsideALargerTeam) {
  constexpr Tag count = 100;
  post_receives(count);
  const std::jthread sender = send_slowly(count);
#pragma omp parallel num_threads(2)
#pragma omp master
#pragma omp parallel num_threads(1)
#pragma omp single
  {
    Throttle throttle;
    for (Tag tag = 0; tag < count; ++tag) check_when_received(tag, throttle.admit(2));
  }
  EXPECT_EQ(intact, count);
}

TEST_F(OpenMp, AnUnfinishedTransferDoesNotReportSuccess) {
  post_receives(1);
  std::atomic<bool> task_has_run = false;
#pragma omp parallel num_threads(2)
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit();
    omp_event_handle_t event{};
#pragma omp task detach(event) shared(task_has_run)
    {
      receives[0].fulfil_when_done(event, admitted);
      task_has_run = true;
    }
    while (!task_has_run) std::this_thread::yield();
    EXPECT_FALSE(receives[0].completion().ok());
    barrier();
    EXPECT_EQ(channel.send_copy(peer, 0, outbox[0]), ErrorCode::ok);
  }
  EXPECT_TRUE(receives[0].completion().ok());
}

// As when its task is cancelled.
TEST_F(OpenMp, ATransferWhoseOperationHasNotEndedShowsNoEarlierSuccess) {
  Transfer transfer;
  EXPECT_FALSE(transfer.completion().ok());
  EXPECT_NE(transfer.completion().delivery, Delivery::delivered);
  transfer.callback()({});
  EXPECT_TRUE(transfer.completion().ok());
  const Callback next = transfer.callback();
  EXPECT_FALSE(transfer.completion().ok());
}

}  // namespace
}  // namespace landfall::test

int main(int argc, char** argv) {
  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
  return landfall::test::TwoRanks::run_all(argc, argv, pool);
}
