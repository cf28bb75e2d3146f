#include "tests/known_issues/steps.hpp"

namespace landfall::test {

testing::AssertionResult ends_in_time(const Scenario& job, const Transfer& transfer) {
  const auto rest = std::chrono::ceil<std::chrono::milliseconds>(11s - job.since_fault());
  if (transfer.stays_pending(rest)) return testing::AssertionFailure() << "pending for over 10 s";
  const auto delay = job.since_fault(transfer.wait().ready_at);
  if (delay <= 10s) return testing::AssertionSuccess();
  return testing::AssertionFailure() << delay.count() << " s is over 10 s: " << transfer.wait();
}

}  // namespace landfall::test
