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

TEST(OpenMpCancellation, DoesNoHarmUnlessItIsUsed) { run_a_transfer(false); }

}  // namespace
}  // namespace landfall::openmp
