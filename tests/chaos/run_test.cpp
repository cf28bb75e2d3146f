#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "chaos/record/history.hpp"
#include "chaos/record/log.hpp"
#include "launch/process/command.hpp"
#include "launch/process/system.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::chaos {
namespace {

/// Under a sanitizer one tile can keep a worker for many seconds, so a run may have unjudged waits.
nlohmann::json report_of(const launch::Command& options) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return nlohmann::json::parse(launch::run_command(launch::wrapped(
      {"sh", "-c", R"("$0" chaos "$@" || [ $? = 3 ])", LANDFALL_COMMAND}, options)));
#else
  return nlohmann::json::parse(
      launch::run_command(launch::wrapped({LANDFALL_COMMAND, "chaos"}, options)));
#endif
}

TEST(Chaos, ShortRunKeepsThePromises) {
  const auto report = report_of(
      {"--seed=1", "--seconds=20", "--ranks=4", "--messages=2000", "--bytes=10000000", "--json"});
  EXPECT_EQ(report["violations"], 0) << report.dump(2);
  EXPECT_GT(report["operations"], 1000);
  EXPECT_GT(report["faults"], 0);
  EXPECT_LE(report["slowest_error_seconds"], 10);
}

TEST(Chaos, FaultsOfSingleConnectionsHitPacketsAndKeepThePromises) {
  const test::TemporaryFolder folder;
  const auto report =
      report_of({"--faults=connections", "--seed=1", "--seconds=20", "--ranks=4", "--messages=2000",
                 "--bytes=10000000", "--json", "--records", folder.path()});
  EXPECT_EQ(report["violations"], 0) << report.dump(2);
  EXPECT_GT(report["operations"], 1000);
  EXPECT_THAT(launch::contents_of(folder.path() / "faults.json"),
              testing::ContainsRegex("; [1-9][0-9]* packets hit"));
}

TEST(Chaos, RunWithAnUnjudgedWaitIsNoPass) {
  const test::TemporaryFolder folder;
  const IncarnationFiles files(folder.path(), 0, 0);
  write_faults(faults_file(folder.path()), {});
  const Log<Sample> samples(files.samples);
  Log<Note> notes(files.notes);
  for (const Happening kind : {Happening::started, Happening::joined})
    notes.append({.at_us = second, .kind = kind});
  for (const Happening kind : {Happening::closing, Happening::closed})
    notes.append({.at_us = 40 * second, .order = 2, .kind = kind});
  Log<Operation>(files.operations)
      .append({.posted_us = 2 * second,
               .ready_us = 30 * second,
               .order = 1,
               .completions = 1,
               .kind = Call::on_room});
  Log<Turn>(files.turns).append({second, second, 30 * second, Turn::Kind::begun});

  const std::string said = launch::run_command(
      {"sh", "-c", R"("$0" chaos check "$1"; echo status $?)", LANDFALL_COMMAND, folder.path()});
  EXPECT_THAT(said, testing::HasSubstr("not a pass"));
  EXPECT_THAT(said, testing::HasSubstr("status 3"));
}

TEST(Chaos, DeadLinksFailNothing) {
  const auto report = report_of({"--faults=links", "--seed=1", "--seconds=20", "--ranks=4",
                                 "--messages=2000", "--bytes=10000000", "--json"});
  EXPECT_EQ(report["violations"], 0) << report.dump(2);
  EXPECT_GT(report["operations"], 1000);
  EXPECT_GT(report["faults"], 1);
}

}  // namespace
}  // namespace landfall::chaos
