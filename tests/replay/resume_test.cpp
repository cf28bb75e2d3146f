#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "launch/commands/local_job.hpp"
#include "tests/support/inbox.hpp"
#include "tests/support/temporary_folder.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::replay {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

class Resuming : public testing::Test {
 protected:
  /// The digest does not depend on the tasks' work, so one rank finds it quickly.
  void generate(launch::Command words, const std::string& little_work) {
    words.insert(words.begin(), {LANDFALL_COMMAND, "generate"});
    std::ofstream(path("graph.csv")) << launch::run_command(words);
    if (!little_work.empty()) words.back() = little_work;
    std::ofstream(path("quick.csv")) << launch::run_command(words);
    digest_ = json::parse(launch::run_command(
        {LANDFALL_COMMAND, "replay", path("quick.csv"), "--ranks=1", "--json"}))["digest"];
  }
  void generate_seismic() {
    generate({"seismic", "--ranks=6", "--tasks=9000", "--block-scale=0.02", "--work-scale=5"},
             "--work-scale=0.01");
  }

  void start(Rank ranks, const launch::Command& options = {}, bool own_networks = false) {
    launch::Command command{LANDFALL_COMMAND, "replay",      path("graph.csv"),
                            "--json",         "--workers=1", "--checkpoint-every=0.05"};
    command.insert(command.end(), options.begin(), options.end());
    job_.emplace(launch::JobSpec{.ranks = ranks,
                                 .command = command,
                                 .environment = environment_,
                                 .output = launch::Output::captured,
                                 .own_networks = own_networks});
    job_->start_keeper(LANDFALL_COMMAND);
  }

  [[nodiscard]] std::string news() const {
    std::string all;
    for (Rank rank = 0; rank < job_->size(); ++rank) all += job_->errors(rank);
    return all;
  }
  /// Waits until a rank has said `first`, and `then` after it.
  void await(const std::string& first, const std::string& then = "") const {
    for (const auto deadline = Clock::now() + test::patience; Clock::now() < deadline;) {
      for (Rank rank = 0; rank < job_->size(); ++rank) {
        const std::string said = job_->errors(rank);
        if (said.find(then, said.find(first)) != std::string::npos) return;
      }
      std::this_thread::sleep_for(2ms);
    }
    throw std::runtime_error(fmt::format("no rank said '{}', '{}':\n{}", first, then, news()));
  }

  void kill(const std::vector<Rank>& ranks) {
    for (const Rank rank : ranks) job_->signal(rank, SIGKILL);
    job_->retire(ranks);
  }

  json expect_the_digest(const std::vector<Rank>& survivors) {
    for (const Rank rank : survivors) {
      const std::optional exit = job_->wait(rank, test::patience);
      EXPECT_TRUE(exit && exit->ok()) << "rank " << rank << ":\n" << news();
    }
    json report = json::parse(job_->output(survivors.front()));
    EXPECT_EQ(report["digest"], digest_);
    return report;
  }

  void expect_all_to_end_with(const std::string& cause) {
    for (Rank rank = 0; rank < job_->size(); ++rank) {
      const std::optional exit = job_->wait(rank, test::patience);
      EXPECT_TRUE(exit && exit->code == 1) << news();
    }
    EXPECT_THAT(news(), HasSubstr(cause));
  }

  [[nodiscard]] std::string path(const std::string& name) const { return folder_.path() / name; }

  test::TemporaryFolder folder_;
  std::string digest_;
  launch::Environment environment_;
  std::optional<launch::LocalJob> job_;
};

TEST_F(Resuming, OutlivesTwoHostsAndThenRankZero) {
  generate_seismic();
  start(6, {}, /*own_networks=*/true);
  await("saved");
  // Its replacement stands for a spare. Rank 4 keeps the other copy of its part.
  job_->restart(1);
  await("view 2: 6 ranks");
  job_->cut_both_ways({4}, {0, 1, 2, 3, 5});
  kill({4});
  await("view 3: 5 ranks", "saved");
  job_->restart(0);

  const json report = expect_the_digest({0, 1, 2, 3, 5});
  EXPECT_EQ(report["recoveries"], 3);
  EXPECT_GT(report["resumed_tasks"], 0);
  EXPECT_THAT(news(), Not(HasSubstr("starting again")));
}

TEST_F(Resuming, WaitsForAKeeperThatIsLostTogetherWithARank) {
  generate_seismic();
  environment_ = {{"LANDFALL_PEER_TIMEOUT", "2s"}};
  start(6);
  await("saved");
  job_->stop_keeper();
  kill({3});
  await("waiting: the job's keeper does not answer");
  job_->start_keeper(LANDFALL_COMMAND);
  EXPECT_GT(expect_the_digest({0, 1, 2, 4, 5})["resumed_tasks"], 0);
}

TEST_F(Resuming, RelayedTilesSurviveTheirOwner) {
  generate({"popular-tiles", "--ranks=5", "--block-bytes=4000000", "--steps=250"}, "");
  start(5);
  await("saved");
  kill({0});
  await("view 2: 4 ranks", "saved");
  kill({1});
  EXPECT_GT(expect_the_digest({2, 3, 4})["resumed_tasks"], 0);
}

TEST_F(Resuming, StartsAgainIfBothCopiesOfAPartAreLost) {
  generate_seismic();
  start(6);
  await("saved");
  kill({1, 4});
  EXPECT_EQ(expect_the_digest({0, 2, 3, 5})["resumed_tasks"], 0);
  EXPECT_THAT(news(), HasSubstr("is lost, with both ranks that kept part 1"));
}

TEST_F(Resuming, GoesBackToTheFolderIfBothCopiesOfAPartAreLost) {
  generate_seismic();
  start(6, {"--checkpoint-dir", path("kept"), "--folder-every=3600"});
  await("saved");
  ASSERT_TRUE(test::eventually([&] {
    return std::ranges::any_of(fs::directory_iterator(path("kept")), [](const fs::path& entry) {
      return entry.filename().string().starts_with("checkpoint-1-");
    });
  }));
  kill({1, 4});
  EXPECT_GT(expect_the_digest({0, 2, 3, 5})["resumed_tasks"], 0);
  EXPECT_THAT(news(), HasSubstr("is lost, so the folder's is used"));
  EXPECT_TRUE(fs::is_empty(path("kept")));
}

TEST_F(Resuming, ANewJobOnFewerRanksGoesOnFromTheFolder) {
  generate_seismic();
  const launch::Command options{"--ranks=6", "--checkpoint-dir", path("kept")};
  start(6, options);
  await("saved");
  job_.reset();
  fs::copy(path("kept"), path("damaged"), fs::copy_options::recursive);

  start(3, {"--checkpoint-dir", path("kept")});
  expect_all_to_end_with("in 6 parts\", and this job is");

  for (const auto& attempt : fs::directory_iterator(path("damaged")))
    std::fstream(attempt.path() / "part-5").seekp(200) << "damage";
  start(4, {"--ranks=6", "--checkpoint-dir", path("damaged")});
  expect_all_to_end_with("part-5 is cut short or damaged");

  start(4, options);
  EXPECT_GT(expect_the_digest({0, 1, 2, 3})["resumed_tasks"], 0);
  EXPECT_TRUE(fs::is_empty(path("kept")));
}

TEST_F(Resuming, KeepsItsCheckpointUntilTheReportIsWrittenAndUsesItWithoutTakingMore) {
  generate({"seismic", "--ranks=2", "--tasks=900", "--block-scale=0.02"}, "");
  const auto replay = [&](const launch::Command& launcher, const char* report, const char* every) {
    return launch::run_command(launch::wrapped(
        launcher,
        {"sh", "-c", R"(exec "$@" >"$0")", report, LANDFALL_COMMAND, "replay", path("graph.csv"),
         "--json", "--checkpoint-dir", path("saved"), "--checkpoint-every", every}));
  };
  for (const auto& launcher : {launch::Command{}, {LANDFALL_COMMAND, "run", "-n", "2", "--"}}) {
    EXPECT_THAT([&] { replay(launcher, "/dev/full", "0.000001"); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("cannot print the report")));
    replay(launcher, path("report").c_str(), "0");
    const json report = json::parse(std::ifstream(path("report")));
    EXPECT_EQ(report["digest"], digest_);
    EXPECT_GT(report["resumed_tasks"], 0);
    EXPECT_EQ(report["checkpoints"], 0);
  }
}

TEST_F(Resuming, OneSpareProcessTakesOverAndTheOtherLeavesQuietly) {
  generate_seismic();
  environment_ = {{"LANDFALL_SPARES", "2"}};
  start(6, {"--trace", path("trace.json")});
  await("saved");
  kill({2});
  await("view 2: 4 ranks");
  EXPECT_GT(expect_the_digest({0, 1, 3, 4, 5})["resumed_tasks"], 0);
  for (const Rank rank : {0, 1, 2, 3}) {
    EXPECT_EQ(json::parse(std::ifstream(path(fmt::format("trace.{}.json", rank))))[0]["pid"],
              rank + 1);
  }
}

TEST_F(Resuming, LocalRanksSaveOnlyWhenAsked) {
  generate_seismic();
  launch::Command command{LANDFALL_COMMAND, "replay", path("quick.csv"), "--json"};
  EXPECT_EQ(json::parse(launch::run_command(command))["checkpoints"], 0);
  command.emplace_back("--checkpoint-every=0.000001");
  const std::string output = launch::run_command(command);
  const json report = json::parse(output.substr(output.find('{')));
  EXPECT_GT(report["checkpoints"], 0);
  EXPECT_EQ(report["digest"], digest_);
}

}  // namespace
}  // namespace landfall::replay
