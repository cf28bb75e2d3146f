#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "launch/commands/local_job.hpp"

namespace landfall::bench {
namespace {

double residual_of(Rank ranks, const char* iterations) {
  launch::LocalJob job(
      {.ranks = ranks,
       .command = {LSQR_PROGRAM, "--length", "24", "--width", "5", "--depth", "4", "--reach", "12",
                   "--rays", "3001", "--task-entries", "500", "--iterations", iterations},
       .output = launch::Output::captured,
       .cores_per_rank = ranks == 1 ? 1U : 0U});
  EXPECT_EQ(job.supervise(), 0) << job.errors(0);
  return nlohmann::json::parse(job.output(0))["residual"];
}

TEST(Lsqr, ConvergesToTheSameModelOnAnyNumberOfRanks) {
  const double alone = residual_of(1, "15");
  EXPECT_LT(alone, residual_of(1, "2") / 2);
  EXPECT_NEAR(residual_of(5, "15"), alone, 1e-9 * alone);
}

TEST(Traffic, TimesAnExchangeAfterAPause) {
  launch::LocalJob job({.ranks = 2,
                        .command = {TRAFFIC_PROGRAM, "after-pause"},
                        .output = launch::Output::captured});
  ASSERT_EQ(job.supervise(), 0) << job.errors(0);
  EXPECT_GT(nlohmann::json::parse(job.output(0))["exchange_us"], 0);
}

}  // namespace
}  // namespace landfall::bench
