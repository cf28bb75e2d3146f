// Runs with OMP_CANCELLATION=true. Cancelling a transfer's task must not hang the region.

#include <gmock/gmock.h>

#include "landfall/adapters/openmp.hpp"

namespace landfall::openmp {
namespace {

TEST(OpenMpCancellation, EndsTheRegionOrIsRefused) {
  ASSERT_TRUE(omp_get_cancellation());
  Transfer transfer;
  transfer.callback()({});
  std::string refusal;
#pragma omp parallel num_threads(2)
#pragma omp single
  try {
    Throttle throttle;
    const auto admitted = throttle.admit(2);
#pragma omp taskgroup
    {
#pragma omp task depend(out : transfer)
      {
#pragma omp cancel taskgroup
      } omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : transfer) shared(transfer)
      transfer.fulfil_when_done(event, admitted);
    }
  } catch (const Exception& error) {
    refusal = error.what();
  }
#ifdef KMP_VERSION_MAJOR
  EXPECT_THAT(refusal, testing::HasSubstr("OMP_CANCELLATION"));
#else
  EXPECT_EQ(refusal, "");
#endif
}

}  // namespace
}  // namespace landfall::openmp
