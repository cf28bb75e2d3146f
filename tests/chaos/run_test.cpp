#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "launch/command.hpp"
#include "launch/system.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::chaos {
namespace {

TEST(Chaos, ShortRunKeepsThePromises) {
  const auto report = nlohmann::json::parse(
      launch::run_command({LANDFALL_COMMAND, "chaos", "--seed=1", "--seconds=20", "--ranks=4",
                           "--messages=2000", "--bytes=10000000", "--json"}));
  EXPECT_EQ(report["violations"], 0) << report.dump(2);
  EXPECT_GT(report["operations"], 1000);
  EXPECT_GT(report["faults"], 0);
  EXPECT_LE(report["slowest_error_seconds"], 10);
}

TEST(Chaos, FaultsOfSingleConnectionsHitPacketsAndKeepThePromises) {
  const test::TemporaryFolder folder;
  const auto report = nlohmann::json::parse(launch::run_command(
      {LANDFALL_COMMAND, "chaos", "--faults=connections", "--seed=1", "--seconds=20", "--ranks=4",
       "--messages=2000", "--bytes=10000000", "--json", "--records", folder.path()}));
  EXPECT_EQ(report["violations"], 0) << report.dump(2);
  EXPECT_GT(report["operations"], 1000);
  EXPECT_THAT(launch::contents_of(folder.path() / "faults.json"),
              testing::ContainsRegex("; [1-9][0-9]* packets hit"));
}

TEST(Chaos, DeadLinksFailNothing) {
  const auto report = nlohmann::json::parse(
      launch::run_command({LANDFALL_COMMAND, "chaos", "--faults=links", "--seed=1", "--seconds=20",
                           "--ranks=4", "--messages=2000", "--bytes=10000000", "--json"}));
  EXPECT_EQ(report["violations"], 0) << report.dump(2);
  EXPECT_GT(report["operations"], 1000);
  EXPECT_GT(report["faults"], 1);
}

}  // namespace
}  // namespace landfall::chaos
