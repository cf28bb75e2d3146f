// Joins that let the wrong process in.

#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/hosts_job.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// One program is run twice by hand, and the second run starts while the first is ending.
TEST(NextRun, ByHandWithTheSameIdDoesNotJoinTheOneBefore) {
  if (!isolate()) return;
  HostsJob job(2);
  job.nodes[1].reset();
  Options options = job.files.by_hosts(1, 2);
  options.join_timeout = 5s;
  options.job_id = "12.0";
  const auto next = try_join(options, job.pool);
  const KnownIssue issue("joined the first");
  EXPECT_FALSE(next) << "the second run's rank joined the first run";
}

}  // namespace
}  // namespace landfall::test
