// Runs with OMP_CANCELLATION=true. Cancelling a transfer's task must not hang the region.

#include <gmock/gmock.h>

#include <thread>

#include "landfall/adapters/openmp.hpp"
#include "openmp_cancel.hpp"

namespace landfall::openmp {
namespace {

using test::cancel_the_group;

void run_a_transfer(bool cancels) {
  ASSERT_TRUE(omp_get_cancellation());
  Transfer transfer;
  transfer.callback()({});
#pragma omp parallel num_threads(2)
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit(2);
#pragma omp taskgroup
    {
#pragma omp task depend(out : transfer)
      if (cancels) {
#pragma omp cancel taskgroup
      }
      omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : transfer) shared(transfer)
      transfer.fulfil_when_done(event, admitted);
    }
  }
}

TEST(OpenMpCancellationDeathTest, EndsTheRegionOrNamesTheCause) {
#ifdef KMP_VERSION_MAJOR
  EXPECT_DEATH(run_a_transfer(true), "a transfer's task was cancelled");
#else
  run_a_transfer(true);
#endif
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the task copies it
void await_in_a_task(Transfer* transfer, Admission admitted) {
  omp_event_handle_t event{};
#pragma omp task detach(event)
  transfer->fulfil_when_done(event, admitted);
}

/// The operation is posted by the throttle's own task.
void succeed_once(Transfer* transfer, Throttle& throttle) {
  transfer->callback()({});
  await_in_a_task(transfer, throttle.admit());
#pragma omp taskwait
}

#ifndef KMP_VERSION_MAJOR
// NOLINTNEXTLINE(performance-unnecessary-value-param): the task copies it
void start_in_a_task(Transfer* transfer, Admission admitted) {
  omp_event_handle_t event{};
#pragma omp task detach(event)
  {
    transfer->callback()({});
    transfer->fulfil_when_done(event, admitted);
  }
}

TEST(OpenMpCancellation, LeavesNoEarlierSuccessInATransferWhoseTaskWasDropped) {
  Transfer reused;
#pragma omp parallel num_threads(1)
  {
    Throttle throttle;
    start_in_a_task(&reused, throttle.admit());
#pragma omp taskwait
    EXPECT_TRUE(reused.completion().ok());
#pragma omp taskgroup
    {
      const auto before_the_cancel = throttle.admit(2);
      cancel_the_group();
      start_in_a_task(&reused, before_the_cancel);
    }
    EXPECT_EQ(reused.completion().error.code, ErrorCode::cancelled);
    EXPECT_EQ(reused.completion().delivery, Delivery::unknown);
  }
#pragma omp parallel num_threads(1)
  {
    Throttle throttle;
    start_in_a_task(&reused, throttle.admit());
  }
  EXPECT_TRUE(reused.completion().ok());
}
#endif

TEST(OpenMpCancellation, LeavesNoEarlierSuccessInATransferWhosePostWasDropped) {
  Transfer reused;
#pragma omp parallel num_threads(2)
#pragma omp single
  {
    Throttle throttle;
    succeed_once(&reused, throttle);
    EXPECT_TRUE(reused.completion().ok());
#pragma omp taskgroup
    {
#pragma omp task depend(out : reused)
      {
#pragma omp cancel taskgroup
      }
#pragma omp task depend(out : reused) shared(reused)
      reused.callback()({});
    }
  }
  EXPECT_EQ(reused.completion().error.code, ErrorCode::cancelled);
}

class OpenMpCancellationInATeam : public testing::TestWithParam<int> {};

TEST_P(OpenMpCancellationInATeam, LetsNoThrottleEndBeforeTheTransferOfATasksTask) {
  for (const bool is_in_a_group : {false, true}) {
    Transfer transfer;
    const std::jthread operation([done = transfer.callback()]() mutable {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      done({});
    });
    const auto create_tasks = [late = &transfer] {
      {
        Throttle throttle;
        const auto admitted = throttle.admit(2);
#pragma omp task
        await_in_a_task(late, admitted);
      }
      EXPECT_TRUE(late->completion().ok());
    };
#pragma omp parallel num_threads(GetParam())
#pragma omp master
    if (is_in_a_group) {
#pragma omp taskgroup
      create_tasks();
    } else {
      create_tasks();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Threads, OpenMpCancellationInATeam, testing::Values(1, 2, 4));

#ifndef KMP_VERSION_MAJOR
TEST(OpenMpCancellation, OfARegionLeavesNoEarlierSuccess) {
  Transfer reused;
  std::atomic<bool> has_succeeded = false;
#pragma omp parallel num_threads(2)
  if (omp_get_thread_num() == 0) {
    Throttle throttle;
    succeed_once(&reused, throttle);
    has_succeeded = true;
    // Tasks are dropped once the other thread has cancelled.
    for (bool has_run = true; std::exchange(has_run, false);) {
#pragma omp task shared(has_run) if (false)
      has_run = true;
    }
  } else {
    while (!has_succeeded) std::this_thread::yield();
#pragma omp cancel parallel
  }
  EXPECT_EQ(reused.completion().error.code, ErrorCode::cancelled);
}
#endif

TEST(OpenMpCancellation, OfALoopOrBeforeTheThrottleLeavesSuccessesAlone) {
  Transfer transfer;
#pragma omp parallel num_threads(2)
  {
#pragma omp single
    {
#pragma omp taskgroup
      cancel_the_group();
      Throttle throttle;
      succeed_once(&transfer, throttle);
    }
#pragma omp for
    for (int i = 0; i < 2; ++i) {
#pragma omp cancel for
    }
  }
  EXPECT_TRUE(transfer.completion().ok());
}

TEST(OpenMpCancellation, DoesNoHarmUnlessItIsUsed) { run_a_transfer(false); }

}  // namespace
}  // namespace landfall::openmp
