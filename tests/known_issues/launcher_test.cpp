// Failures that the launcher misses or misreads.

#include "tests/known_issues/known_issue.hpp"
#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

/// The rank fills every pipe on the way to the reader, and is killed.
TEST_F(RunOnHosts, RestartsARankWhoseOutputNobodyReads) {
  const char* rank = R"(mkdir "$WORK/first" || exec touch "$WORK/replaced"
                        (sleep 1; touch "$WORK/killed"; kill -s KILL $$) & exec yes >&2)";
  start(on_hosts({"-n", "1", "--restart", "--", "sh", "-c", rank}),
        R"("$@" 2>&1 | { until [ -e "$WORK/read" ]; do sleep 0.05; done; cat >/dev/null; }; exit)");
  ASSERT_TRUE(eventually([&] { return exists(file("killed")); }));
  std::this_thread::sleep_for(3s);
  const bool was_restarted = exists(file("replaced"));
  std::ofstream(file("read")).close();
  EXPECT_EQ(finish(), 0);
  EXPECT_TRUE(exists(file("replaced")));
  const test::KnownIssue issue("only once its output was read");
  EXPECT_TRUE(was_restarted) << "it was restarted only once its output was read";
}

}  // namespace
}  // namespace landfall::launch
