// The keeper's deadlines do not grow with the job.

#include <gmock/gmock.h>

#include "tests/membership/scale/virtual_time.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

void expect_recovery(Rank size, Crowd::Fault fault) {
  SCOPED_TRACE(size);
  Crowd crowd(size, fault);
  const Recovery recovery = recover_in_virtual_time(crowd);
  EXPECT_EQ(recovery.retired.ranks(), crowd.victims().ranks());
  EXPECT_LE(recovery.until_next_view, 10s);
}

TEST(LargeJob, GoesOnWithoutASilentHostWithinTenSeconds) {
  for (const Rank size : {512, 4096, 16384}) expect_recovery(size, Crowd::Fault::silent_host);
}

TEST(LargeJob, GoesOnWithoutAQuarterThatIsCutOffWithinTenSeconds) {
  expect_recovery(2048, Crowd::Fault::silent_quarter);
  expect_recovery(2048, Crowd::Fault::audible_quarter);
}

}  // namespace
}  // namespace landfall::test
