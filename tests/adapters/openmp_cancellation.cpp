// Runs with OMP_CANCELLATION=true. Cancelling a transfer's task must not hang the region.

#include <gmock/gmock.h>

#include "landfall/adapters/openmp.hpp"

namespace landfall::openmp {
namespace {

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
  Transfer posted_early;
  posted_early.callback()({});
#pragma omp parallel num_threads(1)
  {
    Throttle throttle;
    const auto admitted = throttle.admit();
    omp_event_handle_t event{};
#pragma omp task detach(event) shared(posted_early)
    posted_early.fulfil_when_done(event, admitted);
    start_in_a_task(&reused, throttle.admit());
#pragma omp taskwait
    EXPECT_TRUE(reused.completion().ok());
#pragma omp taskgroup
    {
      const auto before_the_cancel = throttle.admit(2);
#pragma omp task
      {
#pragma omp cancel taskgroup
      }
#pragma omp taskwait
      start_in_a_task(&reused, before_the_cancel);
    }
    EXPECT_EQ(reused.completion().error.code, ErrorCode::cancelled);
    EXPECT_TRUE(posted_early.completion().ok());
    start_in_a_task(&reused, throttle.admit());
  }
  EXPECT_TRUE(reused.completion().ok());
}
#endif

TEST(OpenMpCancellation, DoesNoHarmUnlessItIsUsed) { run_a_transfer(false); }

}  // namespace
}  // namespace landfall::openmp
