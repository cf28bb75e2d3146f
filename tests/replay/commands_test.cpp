#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "launch/commands/local_job.hpp"
#include "launch/process/system.hpp"
#include "os/affinity.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::replay {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

class Commands : public testing::Test {
 protected:
  static launch::Command landfall(launch::Command words) {
    words.insert(words.begin(), LANDFALL_COMMAND);
    return words;
  }
  static json run_for_json(launch::Command words) {
    words.emplace_back("--json");
    return json::parse(launch::run_command(landfall(words)));
  }
  static launch::Command replay(const std::string& graph) {
    return landfall({"replay", graph, "--json", "--workers=1", "--normal-priority"});
  }

  [[nodiscard]] std::string path(const std::string& name) const { return folder_.path() / name; }
  [[nodiscard]] std::string write(const std::string& text) const {
    std::ofstream(path("graph.csv")) << text;
    return path("graph.csv");
  }
  [[nodiscard]] std::string small_graph() const {
    return write(launch::run_command(landfall({"generate", "seismic", "--ranks=3", "--tasks=600",
                                               "--block-scale=0.02", "--work-scale=0.1"})));
  }

  /// Rank 2 gets `signal` while every worker of the job is inside a task of an hour.
  void expect_all_to_name_the_victim(int signal, bool stop_another = false) const {
    const std::string graph = write(
        "task,rank,work_us,bytes,inputs\n0,0,0,0,\n1,2,0,0,\n2,1,0,0,0\n3,0,3600000000,8,0\n"
        "4,1,3600000000,8,2 3\n5,3,3600000000,8,\n");
    launch::Command command = replay(graph);
    command.push_back("--outbox=" + folder_.path().string());
    std::ofstream(path("progress")).close();
    launch::LocalJob job({.ranks = 4, .command = command, .output = launch::Output::captured});
    while (std::filesystem::file_size(path("progress")) < 4 * sizeof(std::uint64_t)) {
      ASSERT_FALSE(job.wait(3, 10ms)) << job.errors(3);
    }

    job.signal(2, signal);
    const Clock::time_point deadline = Clock::now() + 10s;
    std::vector<Rank> survivors{0, 1, 3};
    if (stop_another) {
      std::this_thread::sleep_for(5500ms);  // Too late for it to be lost before the others close.
      job.signal(3, SIGSTOP);
      survivors.pop_back();
    }
    for (const Rank rank : survivors) {
      const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
      const std::optional<launch::Exit> exit = job.wait(rank, std::max(left, 0ms));
      ASSERT_TRUE(exit) << "rank " << rank << " is still running";
      EXPECT_EQ(exit->code, 1);
      EXPECT_THAT(job.errors(rank), HasSubstr("rank 2"));
    }
  }

  test::TemporaryFolder folder_;
};

TEST_F(Commands, NumbersAreDecimalAndNeverWrap) {
  const auto generate = [](const std::string& seed) {
    return launch::run_command(landfall({"generate", "random", "--tasks=50", "--seed=" + seed}));
  };
  EXPECT_EQ(generate("010"), generate("10"));
  EXPECT_EQ(generate("08"), generate("8"));
  for (const char* seed : {"-1", "18446744073709551616"}) {
    EXPECT_THAT([&] { generate(seed); },
                testing::ThrowsMessage<std::exception>(HasSubstr("not a whole number")));
  }
}

TEST_F(Commands, AnEmptyRankVariableCountsAsUnset) {
  const launch::Command command = launch::wrapped({"env", "LANDFALL_RANK="}, replay(small_graph()));
  EXPECT_EQ(json::parse(launch::run_command(command))["ranks"], 3);
}

TEST_F(Commands, LocalRanksDivideOnlyTheCoresThatTheLauncherHas) {
  const std::vector<unsigned> cores = os::allowed_cores();
  const std::string two = std::to_string(cores.front()) + "," + std::to_string(cores.back());
  const launch::Command command = landfall({"replay", small_graph(), "--ranks=2", "--json"});
  const std::string report = launch::run_command(launch::wrapped({"taskset", "-c", two}, command));
  EXPECT_EQ(json::parse(report)["cores"], 1);
}

TEST_F(Commands, ReservedCoresComeOutOfTheWorkers) {
  if (os::allowed_cores().size() < 2) GTEST_SKIP() << "there is only one core";
  const std::string graph = write("task,rank,work_us,bytes,inputs\n0,0,100000,1,\n1,0,100000,1,\n");
  const auto run = [&](const char* cores) {
    return json::parse(
        launch::run_command(landfall({"replay", graph, cores, "--reserved-cores=1", "--json"})));
  };
  const json report = run("--cores=2");
  EXPECT_EQ(report["cores"], 2);
  EXPECT_GE(report["seconds"], 0.2);
  EXPECT_LT(report["worker_seconds"]["preempted"].get<double>() +
                report["worker_seconds"]["work"].get<double>(),
            1.2 * report["seconds"].get<double>());
  EXPECT_THAT([&] { run("--workers=2"); },
              testing::ThrowsMessage<std::exception>(HasSubstr("give --cores")));
}

TEST_F(Commands, RanksOfAHostsFileShareTheirHost) {
  // With as many ranks as there are cores, each gets one worker however many its mask allows.
  const Rank ranks = std::max(std::thread::hardware_concurrency(), 2U);
  const Rank started = std::min(ranks, Rank{64});
  std::ofstream(path("hosts")) << "198.18.255.254 slots=" << started << '\n';
  std::ofstream(path("secret")) << "a secret for one test of replay\n";
  permissions(std::filesystem::path(path("secret")), std::filesystem::perms::owner_read);
  const launch::LocalJob network({.ranks = 1, .own_networks = true});
  const launch::Command command = launch::wrapped(
      {"env", "LANDFALL_JOB_DIR=", "LANDFALL_INTERFACE=", "LANDFALL_HOSTS=" + path("hosts"),
       "LANDFALL_SECRET_FILE=" + path("secret")},
      landfall({"replay", write("task,rank,work_us,bytes,inputs\n0,0,1,1,"), "--json"}));
  launch::LocalJob job({.ranks = started,
                        .command = network.on_switch(command),
                        .output = launch::Output::captured});
  ASSERT_EQ(job.supervise(), 0) << job.errors(0);
  EXPECT_LE(json::parse(job.output(0))["cores"], ranks / started);
}

// A shaped link that has rested lets these blocks through at once.
TEST_F(Commands, NoRunOnShapedLinksBeatsItsBound) {
  const std::string graph = write("task,rank,work_us,bytes,inputs\n0,0,0,100000,\n1,1,0,8,0\n");
  launch::run_command(landfall({"prepare", graph, path("parts"), "--link=100kbit"}));
  for (const std::string& source : {graph, path("parts")}) {
    const launch::Command command = launch::wrapped(replay(source), {"--link=100kbit"});
    for (const launch::Command& launcher :
         {launch::Command{"env"}, landfall({"run", "-n", "2", "--link=100kbit", "--"})}) {
      const std::string output = launch::run_command(launch::wrapped(launcher, command));
      const json report = json::parse(output.substr(output.find('{')));
      EXPECT_LE(report["lower_bound_seconds"], report["seconds"]) << source;
    }
  }
}

TEST_F(Commands, ReplayGivesOneDigestFromAFileAFolderOrAJob) {
  const std::string graph = small_graph();
  const json alone = run_for_json({"replay", graph, "--ranks=1", "--normal-priority"});
  EXPECT_EQ(alone["tasks"], 600);
  EXPECT_EQ(alone["transfers"], 0);

  const json spread = run_for_json({"replay", graph, "--normal-priority"});
  EXPECT_EQ(spread["digest"], alone["digest"]);
  EXPECT_EQ(spread["ranks"], 3);
  EXPECT_GE(spread["seconds"], spread["lower_bound_seconds"]);
  for (const char* key : {"transfers", "bytes", "record_p99_us", "peak_rss_mb", "max_sockets"}) {
    EXPECT_GT(spread.at(key), 0) << key;
  }

  // Each rank has only its own part, as on machines that share no file system.
  launch::LocalJob job({.ranks = 3, .output = launch::Output::captured});
  for (Rank rank = 0; rank < 3; ++rank) {
    const std::string own = path(std::to_string(rank));
    EXPECT_EQ(run_for_json({"prepare", graph, own, fmt::format("--only={}", rank)})["tasks"], 600);
    job.start(rank, replay(own));
  }
  ASSERT_EQ(job.supervise(), 0) << job.errors(0);
  EXPECT_EQ(json::parse(job.output(0))["digest"], alone["digest"]);
}

// Landfall 0.1.0 wrote these files, and gave this digest for them.
TEST_F(Commands, TheFirstReleasesFilesGiveItsDigest) {
  for (const std::string name : {"graph.csv", "parts"}) {
    const json report = json::parse(launch::run_command(replay(RELEASED_FILES "/" + name)));
    EXPECT_EQ(report["digest"], "d934284daab82d13") << name;
    EXPECT_EQ(report["transfers"], 115) << name;
  }
}

TEST_F(Commands, WaitsAreMeasuredAcrossClocksThatDisagree) {
  launch::Command shifted{"unshare", "--map-root-user", "--fork", "--time", "--monotonic=3600"};
  try {
    launch::Command probe = shifted;
    probe.emplace_back("true");
    launch::run_command(probe);
  } catch (const std::exception& error) {
    GTEST_SKIP() << "no time namespaces here: " << error.what();
  }
  const launch::Command command = replay(small_graph());
  shifted.insert(shifted.end(), command.begin(), command.end());
  launch::LocalJob job({.ranks = 2, .output = launch::Output::captured});
  job.start(0, command, {{"LANDFALL_STAGE", "replay"}});
  job.start(1, shifted, {{"LANDFALL_STAGE", "replay"}});
  ASSERT_EQ(job.supervise(), 0) << job.errors(0) << job.errors(1);

  const json report = json::parse(job.output(0));
  EXPECT_GT(report["clock_error_us"], 0);
  EXPECT_LT(report["seconds"], 600);
  EXPECT_LT(report["record_max_us"], 600e6);
}

TEST_F(Commands, TraceHoldsEveryTaskAndTransfer) {
  const json report =
      run_for_json({"replay", small_graph(), "--normal-priority", "--trace", path("trace.json")});
  std::map<std::string, int> events;
  for (const json& event : json::parse(std::ifstream(path("trace.json")))) ++events[event["ph"]];
  EXPECT_EQ(events["X"], report["tasks"]);
  EXPECT_EQ(events["b"], report["transfers"]);
  EXPECT_EQ(events["e"], report["transfers"]);
}

TEST_F(Commands, TheBreakdownHasARowForEachRank) {
  const json report = run_for_json({"replay", small_graph(), "--breakdown", path("times.md")});
  const std::string tables = launch::contents_of(path("times.md"));
  EXPECT_THAT(tables, HasSubstr(report["digest"].get<std::string>()));
  for (int rank = 0; rank < report["ranks"]; ++rank)
    EXPECT_THAT(tables, HasSubstr("\n| " + std::to_string(rank) + " | "));
}

// One trace is too short to leave the stream's buffer before the end.
TEST_F(Commands, ATraceThatCannotBeWrittenFailsAndLeavesTheReport) {
  std::filesystem::create_symlink("/dev/full", path("trace.0.json"));
  for (const bool is_short : {true, false}) {
    const std::string graph =
        is_short ? write("task,rank,work_us,bytes,inputs\n0,0,1,1,") : small_graph();
    const auto expect_failure = [](const launch::Command& command) {
      launch::LocalJob job({.ranks = 1, .command = command, .output = launch::Output::captured});
      EXPECT_EQ(job.supervise(), 1);
      EXPECT_THAT(job.errors(0), HasSubstr("No space left"));
      EXPECT_THAT(job.output(0), HasSubstr("digest"));
    };
    expect_failure(launch::wrapped(replay(graph), {"--trace", path("trace.json")}));
    expect_failure(
        launch::wrapped({"env", "-i"}, launch::wrapped(replay(graph), {"--trace=/dev/full"})));
  }
}

TEST_F(Commands, PartsForDifferentLinksAreRefused) {
  const std::string graph = small_graph();
  for (const auto& [only, link] :
       {std::pair("--only=0", "--link=25gbit"), {"--only=1", "--link=1gbit"}}) {
    launch::run_command(landfall({"prepare", graph, path("parts"), "--ranks=2", only, link}));
  }
  launch::LocalJob job(
      {.ranks = 2, .command = replay(path("parts")), .output = launch::Output::captured});
  EXPECT_EQ(job.supervise(), 1);
  EXPECT_THAT(job.errors(1), HasSubstr("different links"));
}

TEST_F(Commands, ReplayIsTheOneRankOfALaunchersJobOfOne) {
  const std::string graph = small_graph();
  for (const launch::Command& launcher :
       {launch::Command{"env", "-i", "OMPI_COMM_WORLD_RANK=0", "OMPI_COMM_WORLD_SIZE=1"},
        {"env", "-i", "SLURM_JOB_ID=7", "SLURM_STEP_ID=0", "SLURM_PROCID=0",
         "SLURM_STEP_NUM_TASKS=1"}}) {
    const launch::Command command = launch::wrapped(launcher, replay(graph));
    EXPECT_EQ(json::parse(launch::run_command(command))["ranks"], 1);
    EXPECT_EQ(json::parse(launch::run_command(launch::wrapped(command, {"--ranks=2"})))["ranks"],
              2);
  }
}

TEST_F(Commands, ABadRowStopsReplayBeforeAnythingRuns) {
  const std::string graph = write("task,rank,work_us,bytes,inputs\n0,0,3600000000,1,\n1,1,1,1,5\n");
  EXPECT_THAT([&] { launch::run_command(replay(graph)); },
              testing::ThrowsMessage<std::exception>(HasSubstr("line 3: input 5")));
}

TEST_F(Commands, EveryRankNamesOneThatIsKilled) { expect_all_to_name_the_victim(SIGKILL); }

TEST_F(Commands, EveryRankNamesOneThatIsStopped) { expect_all_to_name_the_victim(SIGSTOP); }

TEST_F(Commands, ASecondStoppedRankDelaysNoExit) { expect_all_to_name_the_victim(SIGSTOP, true); }

}  // namespace
}  // namespace landfall::replay
