#include <gmock/gmock.h>

#include "launch/commands/local_job.hpp"
#include "tests/support/inbox.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::test {
namespace {

constexpr Rank size = 3;

launch::JobSpec playing(const std::string& scenario) {
  return {.ranks = size, .command = {C_TEST_PROGRAM, scenario}, .output = launch::Output::captured};
}

void expect_to_pass(launch::LocalJob& job, Rank rank) {
  const auto exit = job.wait(rank, patience);
  EXPECT_TRUE(exit && exit->ok()) << "rank " << rank << ": " << job.errors(rank);
  EXPECT_EQ(job.output(rank), "passed\n");
}

class CProgram : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, CProgram,
                         testing::Values("transfers", "copies", "subscriptions", "offers",
                                         "at_once", "endings", "collectives", "own_queue",
                                         "exchange", "diagnostics", "misuse", "store"),
                         [](auto scenario) { return scenario.param; });

TEST_P(CProgram, Passes) {
  launch::LocalJob job(playing(GetParam()));
  for (Rank rank = 0; rank < size; ++rank) expect_to_pass(job, rank);
}

TEST(CProgramFault, RestoresACheckpointOnFewerRanks) {
  launch::LocalJob job(playing("checkpoints"));
  job.start_keeper({});
  for (Rank rank = 0; rank < size; ++rank) expect_to_pass(job, rank);
}

TEST(CProgramFault, RunsInViewsWithCheckpointsAtBothLevels) {
  const TemporaryFolder folder;
  launch::JobSpec spec = playing("two_levels");
  spec.environment = {{"SAVES", folder.path() / "saves"}};
  launch::LocalJob job(spec);
  job.start_keeper({});
  for (Rank rank = 0; rank < size; ++rank) expect_to_pass(job, rank);
}

TEST(CProgramFault, ReadmitsAKilledRank) {
  launch::LocalJob job(playing("crash"));
  ASSERT_TRUE(job.wait(2, patience));
  job.restart(2);
  for (Rank rank = 0; rank < size; ++rank) expect_to_pass(job, rank);
}

TEST(CProgramFault, GoesOnInTheNextViewAndAborts) {
  launch::LocalJob job(playing("views"));
  job.start_keeper({});
  for (const Rank rank : {0, 2})
    EXPECT_EQ(job.wait(rank, patience).value_or(launch::Exit{}).code, 33) << job.errors(rank);
}

TEST(CProgramFault, HearsOfAStoppedRank) {
  launch::LocalJob job(playing("stop"));
  for (const Rank rank : {0, 1}) expect_to_pass(job, rank);
}

}  // namespace
}  // namespace landfall::test
