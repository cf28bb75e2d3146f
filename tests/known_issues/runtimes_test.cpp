// Correct programs that hang or abort under a task runtime.

#include <fmt/format.h>

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// Empty if all ranks exit with 0. It does not wait for the others once one has failed.
std::string await_end(launch::LocalJob& job, std::chrono::seconds limit) {
  const auto ranks = ranks_between(0, job.size());
  const auto has_ended = [&](Rank rank) { return job.wait(rank).has_value(); };
  const auto has_failed = [&](Rank rank) { return has_ended(rank) && !job.wait(rank)->ok(); };
  const auto is_over = [&] {
    return std::ranges::all_of(ranks, has_ended) || std::ranges::any_of(ranks, has_failed);
  };
  if (!eventually(is_over, limit)) return "the job hangs: " + job.errors(0);
  std::string trouble;
  for (const Rank rank : ranks) {
    if (!has_failed(rank)) continue;
    trouble +=
        fmt::format("rank {} {}: {:.600}\n", rank, job.wait(rank)->describe(), job.errors(rank));
  }
  return trouble;
}

/// Runs a program as each rank, and expects all to exit with 0 within `limit`.
void expect_clean_run(const std::string& symptom, launch::JobSpec spec,
                      std::chrono::seconds limit = 5s) {
  std::string& program = spec.command.front();
  program = PROGRAMS_FOLDER "/" + program;
  if (!std::filesystem::exists(program)) GTEST_SKIP() << "needs the runtime of " << program;
  spec.output = launch::Output::captured;
  spec.environment.emplace("OMP_WAIT_POLICY", "passive");
  launch::LocalJob job(std::move(spec));
  const std::string trouble = await_end(job, limit);
  const KnownIssue issue(symptom);
  EXPECT_TRUE(trouble.empty()) << trouble;
}

launch::JobSpec openmp(const std::string& runtime, const char* use, unsigned threads) {
  return {.ranks = 2,
          .command = {runtime + "_uses", use},
          .environment = {{"OMP_NUM_THREADS", std::to_string(threads)}}};
}

/// A hang without the adapter's report fails the test.
TEST(LibgompTeamOfOne, StartsASendThatATaskCreated) {
  expect_clean_run("hangs: .*libgomp does not start every queued task",
                   openmp("libgomp", "send-from-a-task", 1), 25s);
}

TEST(Libgomp, LeavesTheWorkersOfAPlugInAllOfTheRanksCores) {
  launch::JobSpec spec = openmp("plugin", "worker-cores", 1);
  spec.environment.emplace("OMP_PLACES", "threads(1)");
  expect_clean_run("lacks some of the rank's cores", std::move(spec), patience);
}

TEST(LibgompTeamOfOne, EndsAGroupThatWaitsForAnEarlierConsumer) {
  expect_clean_run("hangs", openmp("libgomp", "group", 1));
}

TEST(LibgompTeamOfOne, StartsASendThatBecomesReadyDuringAWait) {
  expect_clean_run("hangs", openmp("libgomp", "late-block", 1));
}

TEST(Libgomp, RunsUndeferredReceivesInATeamOfFour) {
  launch::JobSpec spec = openmp("libgomp", "random", 4);
  spec.ranks = 3;
  expect_clean_run("hangs", std::move(spec), 10s);
}

TEST(Libomp, EndsAnUndeferredTaskWhoseEventAPlugInsHostFulfils) {
  expect_clean_run("hangs", openmp("libomp", "host-fulfils", 2));
}

TEST(Libomp, RunsAThousandSubtasksInATeamOfTwoWhileBlocksArrive) {
  expect_clean_run("hangs", openmp("libomp", "subtasks", 2), 10s);
}

launch::JobSpec with_cancellation(launch::JobSpec spec) {
  spec.environment.emplace("OMP_CANCELLATION", "true");
  return spec;
}

TEST(Libgomp, DropsASendWhoseBlockACancelHasLeftUnfilled) {
  expect_clean_run("a block that nobody had filled",
                   with_cancellation(openmp("libgomp", "cancel-the-filling", 2)), patience);
}

TEST(Libgomp, KeepsATrueSuccessAfterACancel) {
  expect_clean_run("a cancel may have dropped a task",
                   with_cancellation(openmp("libgomp", "cancel-after-success", 2)), patience);
}

TEST(Libgomp, CancelsTheGroupAroundAThrottle) {
  expect_clean_run("the cancelled search goes on", with_cancellation(openmp("libgomp", "stop", 4)),
                   patience);
}

TEST(StaticLibgomp, AllowsCancellation) {
  expect_clean_run("cannot see this program's cancels",
                   with_cancellation(openmp("static", "cancel", 2)), patience);
}

TEST(Libomp, AllowsCancellation) {
  expect_clean_run("task was cancelled", with_cancellation(openmp("libomp", "cancel", 2)),
                   patience);
}

TEST(Libomp, EndsAGroupWhoseCancelledTaskSharesItsAdmission) {
  expect_clean_run("hangs", with_cancellation(openmp("libomp", "cancel-shared", 2)));
}

}  // namespace
}  // namespace landfall::test
