// Landfall inside a plug-in of an OpenMP program.

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

TEST(Libgomp, LeavesTheWorkersOfAPlugInAllOfTheRanksCores) {
  const std::string program = PROGRAMS_FOLDER "/plugin_cores";
  if (!std::filesystem::exists(program)) GTEST_SKIP() << "needs OpenMP";
  launch::LocalJob job({.ranks = 1,
                        .command = {program, "worker-cores"},
                        .environment = {{"OMP_NUM_THREADS", "1"}, {"OMP_PLACES", "threads(1)"}},
                        .output = launch::Output::captured});
  ASSERT_TRUE(eventually([&] { return job.wait(0).has_value(); }));
  const KnownIssue issue("lacks some of the rank's cores");
  EXPECT_TRUE(job.wait(0)->ok()) << job.errors(0);
}

}  // namespace
}  // namespace landfall::test
