#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <fstream>

#include "bench/harness/figures.hpp"
#include "launch/commands/local_job.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Small, short and on loopback: these tests are of the scenarios, not of speed.
launch::Command bench(const std::string& arguments) {
  return launch::wrapped(
      {LANDFALL_COMMAND, "bench", "--json", "--link", "none", "--cores", "0", "--seconds", "0.1",
       "--baseline-seconds", "0.05", "--tile-bytes", "1m", "--worker-class", "normal"},
      absl::StrSplit(arguments, ' '));
}

/// Runs `command` as each of `ranks` ranks, and returns the only case that rank 0 printed.
Figures only_case(const launch::Command& command, Rank ranks = 1) {
  launch::LocalJob job({.ranks = ranks, .command = command, .output = launch::Output::captured});
  EXPECT_EQ(job.supervise(), 0) << job.output(0) << job.errors(0);
  const Figures result = Figures::parse(job.output(0));
  EXPECT_EQ(result.at("cases").size(), 1);
  return result["cases"].front();
}

/// It counts only what ends within its time, which must hold some tasks under a sanitizer too.
std::string fat(const std::string& arguments) {
  return "fat --senders 3 --workers 2 --circulating 20 --depth 100 --seconds 1 " + arguments;
}

struct Smoke {
  std::string name;
  std::string arguments;
  std::string figure;

  friend std::ostream& operator<<(std::ostream& out, const Smoke& smoke) {
    return out << smoke.name;
  }
};

class BenchScenario : public testing::TestWithParam<Smoke> {};

TEST_P(BenchScenario, GivesItsFigure) {
  const Figures figures = only_case(bench(GetParam().arguments));
  EXPECT_GT(figures.at(Figures::json_pointer(GetParam().figure)), 0) << figures;
}

INSTANTIATE_TEST_SUITE_P(
    Small, BenchScenario,
    testing::Values(
        Smoke{"fine", "fine --senders 1 --workers 1 --work-us 500", "/efficiency"},
        Smoke{"fft", "fine --senders 2 --workers 1 --work-us 500 --pattern fft", "/transfers"},
        Smoke{"pattern", "graph --senders 2 --workers 1 --graph halo --steps 3", "/times_bound"},
        Smoke{"floor", "graph --senders 2 --workers 2 --graph halo --steps 3 --floor shared-memory",
              "/floor_seconds"},
        Smoke{"hub", "graph --senders 2 --workers 2 --graph halo --steps 3 --floor hub",
              "/floor_seconds"},
        Smoke{"star", "graph --case star-fat --senders 3 --workers 2 --steps 3", "/times_bound"},
        Smoke{"fat", fat("--block-bytes 100k --tile-rate 1gbit"), "/tile_gbit_s"},
        Smoke{"fat_ring", fat("--queue ring"), "/record_us/p99"},
        Smoke{"fat_one_tag", fat("--tags one"), "/record_us/p99"},
        Smoke{"fat_recovered", fat("--recovered yes"), "/records_per_s"},
        Smoke{"fat_hub", fat("--floor hub --tile-rate 1gbit"), "/floor_records_per_s"},
        Smoke{"fat_memory", fat("--floor shared-memory"), "/floor_records_per_s"},
        Smoke{"tiles", "tiles --senders 2 --depth 500 --busy yes --workers 1", "/fairness/jain"},
        Smoke{"notice", "notice --depth 0 --ranks 4 --tags one", "/record_us/p99"},
        Smoke{"rate", "rate --depth 100 --workers 2", "/messages_per_s"},
        Smoke{"ring", "rate --depth 100 --senders 2 --ring yes", "/messages_per_s"},
        Smoke{"bulk", "bulk --bytes 1m --depth 2", "/cpu_s_per_gb"},
        Smoke{"early", "early --depth 300 --bytes 100k --reverse yes", "/receiving_seconds"},
        Smoke{"idle", "idle --senders 2 --depth 100", "/resident_mib"},
        Smoke{"start", "start --senders 11 --depth 1", "/call_seconds"},
        Smoke{"failure", "failure --senders 3 --depth 0 --records-per-second 100",
              "/slowest_error_seconds"},
        Smoke{"packed", "swap --steps 3 --face packed", "/step_us/p50"},
        Smoke{"runs", "swap --steps 3 --face runs", "/send_us/p50"},
        Smoke{"pingpong", "pingpong --workers 0", "/half_trip_us/p50"}),
    testing::PrintToStringParamName());

TEST(BenchCommand, RunsAsOneRankOfAJobWithItsBaselines) {
  const Figures figures = only_case(bench("tiles --depth 500 --baseline-seconds 0.5"), 3);
  EXPECT_TRUE(figures.contains("fairness")) << "both other ranks should send";
  EXPECT_GT(figures.at("goodput_gbit_s"), 0);
  EXPECT_GT(figures.at("idle_link_us").at("p50"), 0);
  EXPECT_GT(figures.at("bare_record_us").at("p50"), 0);
  EXPECT_GT(figures.at("plain_tcp_gbit_s"), 0);
  EXPECT_EQ(figures.at("clock_error_us"), 0);
}

TEST(BenchIdle, CountsConnectionsOnlyWhereTheyAreTheRanksOwn) {
  const std::string idle = "idle --senders 2 --depth 100 --settle-seconds 0.2";
  EXPECT_FALSE(only_case(bench(idle)).contains("connections_per_s"));
  const Figures figures = only_case(bench(idle + " --link 1gbit"));
  EXPECT_TRUE(figures.contains("connections_per_s")) << figures;
  EXPECT_GE(figures.at("standing_sockets"), 3) << "the listener, and one for each peer";
  EXPECT_LE(figures.at("standing_sockets"), figures.at("sockets"));
}

TEST(BenchGraph, RunsAFileOrNamesItsFault) {
  const test::TemporaryFolder folder;
  const std::string file = folder.path() / "graph.csv";
  const launch::Command command = bench("graph --senders 1 --workers 1 --graph " + file);
  std::ofstream(file) << "task,rank,work_us,bytes,inputs\n0,0,100,5000,\n1,3,100,0,0\n";
  const Figures figures = only_case(command);
  EXPECT_EQ(figures.at("bytes"), 5000);
  EXPECT_THAT(figures.at("folded").get<std::string>(), HasSubstr("ranks 0 to 3 ran on 2"));

  std::ofstream(file, std::ios::app) << "2,0,100,0,7\n";
  EXPECT_THAT([&] { launch::run_command(command); },
              ThrowsMessage<std::exception>(HasSubstr("line 4")));
}

TEST(BenchGraph, RunsPreparedPartsAsTheirFile) {
  const test::TemporaryFolder folder;
  const std::string file = folder.path() / "graph.csv";
  const std::string parts = folder.path() / "parts";
  std::ofstream(file) << "task,rank,work_us,bytes,inputs\n0,0,100,5000,\n1,1,100,0,0\n";
  launch::run_command({LANDFALL_COMMAND, "prepare", file, parts});
  const std::string graph = "graph --senders 1 --workers 1 --graph ";
  const Figures figures = only_case(bench(graph + parts));
  EXPECT_EQ(figures.at("bytes"), 5000);
  EXPECT_EQ(figures.at("digest"), only_case(bench(graph + file)).at("digest"));
  EXPECT_THAT([&] { launch::run_command(bench(graph + parts + " --floor shared-memory")); },
              ThrowsMessage<std::exception>(HasSubstr("need the whole graph")));
}

// Noise only ever slows a run, so these limits hold on any host.
TEST(BenchGraph, HasOneDigestHoweverPopularTilesAreSpread) {
  const std::string graph = "graph --senders 5 --graph popular-tiles --block-bytes 8m";
  const Figures relayed = only_case(bench(graph));
  for (const char* shape : {"direct", "binomial", "chain"})
    EXPECT_EQ(only_case(bench(graph + " --broadcast " + shape)).at("digest"), relayed.at("digest"));
}

TEST(BenchPaths, AreNoFasterThanTheirCapsAndDelay) {
  for (const std::string cap : {"--path-rate", "--link 10gbit --flow-rate"}) {
    const Figures figures = only_case(bench("rate --depth 20 --seconds 1 " + cap + " 20mbit"));
    EXPECT_LT(figures.at("gb_per_s").get<double>() * 8, 0.025) << cap;
  }
  EXPECT_GE(only_case(bench("pingpong --delay-us 3000")).at("half_trip_us").at("p50"), 3000);
  const Figures stalled = only_case(bench("pingpong --delay-us 100 --stall-us 20000 --seconds 1"));
  EXPECT_GE(stalled.at("half_trip_us").at("max"), 5000);
}

TEST(BenchCommand, NamesWhatIsWrong) {
  const auto fails_with = [](const std::string& arguments, const std::string& words) {
    EXPECT_THAT([&] { launch::run_command(bench(arguments)); },
                ThrowsMessage<std::exception>(HasSubstr(words)));
  };
  fails_with("tiles --case nine", "tiles has no case 'nine'");
  fails_with("rate --bytes 3", "not in range");
  fails_with("graph --senders 1 --graph none", "no benchmark graph is named none");
  fails_with("notice --seconds 30 --time-limit 1 --depth 0 --records-per-second 10",
             "past its time limit");
}

}  // namespace
}  // namespace landfall::bench
