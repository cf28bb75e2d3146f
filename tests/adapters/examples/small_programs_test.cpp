#include <fmt/format.h>

#include <csignal>

#include "launch/commands/local_job.hpp"
#include "programs.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

TEST(Hello, GreetsTheNextRank) {
  const std::string output = run_job({"-n", "3"}, {program("hello")});
  EXPECT_THAT(output, HasSubstr("[0] hello from rank 2\n"));
  EXPECT_THAT(output, HasSubstr("[1] hello from rank 0\n"));
  EXPECT_THAT(output, HasSubstr("[2] hello from rank 1\n"));
}

TEST(Rays, TakeTheSameTimeOnAnyNumberOfRanks) {
  const std::string alone = launch::run_command({"env", "LANDFALL_SIZE=1", program("rays")});
  EXPECT_THAT(alone, HasSubstr("travel time "));
  EXPECT_THAT(run_job({"-n", "5"}, {program("rays")}), HasSubstr(alone));
}

TEST(Survivor, PrintsTheSameSumAfterLosingARank) {
  const std::string alone = run_job({"-n", "1"}, {program("survivor")});
  EXPECT_THAT(alone, HasSubstr("sum "));
  launch::LocalJob job(
      {.ranks = 4, .command = {program("survivor")}, .output = launch::Output::captured});
  job.start_keeper(program("landfall"));
  // The log's entries are the founding, the first view, and then the checkpoints.
  while (!exists(job.job_dir() / "log-3"))
    ASSERT_FALSE(job.wait(0, std::chrono::milliseconds(2))) << job.errors(0);
  job.signal(0, SIGKILL);
  job.retire({0});
  const std::optional exit = job.wait(1, std::chrono::seconds(60));
  EXPECT_TRUE(exit && exit->ok()) << job.errors(1);
  EXPECT_EQ("[0] " + job.output(1), alone);
}

TEST(Hello, RunsAlone) {
  EXPECT_EQ(launch::run_command({"env", "LANDFALL_SIZE=1", program("hello")}),
            "hello from rank 0\n");
}

/// The sum of `blocks` runs of 512 numbers, of which run i starts at `first` + i.
constexpr long sum_of(long blocks, long first) {
  return blocks * (512 * first + 512 * 511 / 2) + 512 * blocks * (blocks - 1) / 2;
}

class AdapterExample : public WithFolder, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override { SKIP_UNLESS_BUILT(GetParam()); }

  [[nodiscard]] launch::Command command() const {
    if (GetParam() != std::string_view("starpu_example"))
      return {"env", "OMP_NUM_THREADS=2", program(GetParam())};
    // StarPU has leaks of its own, and ranks with one host name race to write its calibration.
    return {"env",
            "ASAN_OPTIONS=detect_leaks=0",
            "STARPU_HOME=" + folder.string(),
            "STARPU_WORKERS_NOBIND=1",
            "STARPU_NCPU=2",
            "sh",
            "-c",
            "STARPU_HOSTNAME=rank$LANDFALL_RANK exec \"$0\"",
            program(GetParam())};
  }
};

TEST_P(AdapterExample, SumsThePreviousRanksBlocks) {
  const std::string output = run_job({"-n", "3"}, command());
  for (int rank = 0; rank < 3; ++rank) {
    EXPECT_THAT(output, HasSubstr(fmt::format("[{}] sum {}\n", rank, sum_of(100, 0))));
  }
}

TEST_P(AdapterExample, GivesAnErrorAndNoSumWhenItsPeerRunsAnotherProgram) {
  launch::LocalJob job({.ranks = 2, .output = launch::Output::captured});
  job.start(0, command());
  job.start(1, {program("hello")});
  const std::optional exit = job.wait(0, std::chrono::minutes(2));
  ASSERT_TRUE(exit);
  EXPECT_FALSE(exit->ok());
  EXPECT_THAT(job.errors(0), HasSubstr("rank 1"));
  EXPECT_EQ(job.output(0), "");
}

INSTANTIATE_TEST_SUITE_P(Runtimes, AdapterExample,
                         testing::Values("onetbb_example", "openmp_example", "starpu_example"),
                         [](const auto& info) { return info.param; });

void expect_sums_of_three_ranks(const std::string& output) {
  for (int rank = 0; rank < 3; ++rank) {
    EXPECT_THAT(output,
                HasSubstr(fmt::format("rank {} sum {}\n", rank, sum_of(1000, (rank + 2) % 3))));
  }
}

/// Open MPI does not free everything at exit, so leaks are not looked for.
std::string mpirun(const std::string& name) {
  return launch::run_command({"env", "ASAN_OPTIONS=detect_leaks=0", "LANDFALL_INTERFACE=lo",
                              "OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,tcp",
                              "OMPI_MCA_btl_tcp_if_include=lo", "OMPI_MCA_oob_tcp_if_include=lo",
                              "mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to",
                              "none", "--timeout", "300", "-n", "3", program(name)});
}

TEST(FromMpi, TheMpiLoopGivesTheExpectedSums) {
  SKIP_UNLESS_BUILT("from_mpi_before");
  expect_sums_of_three_ranks(mpirun("from_mpi_before"));
}

TEST(FromMpi, TheLandfallProgramGivesTheSame) {
  expect_sums_of_three_ranks(run_job({"-n", "3"}, {program("from_mpi_after")}));
}

TEST(FromMpi, AProgramStartedByMpirunJoinsThroughItsOwnExchange) {
  SKIP_UNLESS_BUILT("from_mpi_mixed");
  expect_sums_of_three_ranks(mpirun("from_mpi_mixed"));
}

}  // namespace
}  // namespace landfall::test
