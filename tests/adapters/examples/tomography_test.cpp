#include <fstream>
#include <thread>
#include <vector>

#include "examples/tomography/writer.hpp"
#include "launch/commands/local_job.hpp"
#include "programs.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class Tomography : public WithFolder {
 protected:
  void SetUp() override { SKIP_UNLESS_BUILT("tomography"); }

  [[nodiscard]] launch::Command command(const std::string& name) const {
    return {program("tomography"), folder / name, "--threads", "2"};
  }

  std::string invert(const std::string& name, int ranks,
                     const std::vector<std::string>& kills = {}) {
    launch::Command options{"-n", std::to_string(ranks)};
    launch::Command rank_command = command(name);
    for (const std::string& kill : kills) rank_command.insert(rank_command.end(), {"--kill", kill});
    if (!kills.empty()) {
      options.insert(options.end(), {"--restart", "--max-restarts", std::to_string(kills.size())});
    }
    return run_job(options, rank_command);
  }

  /// In km/s, row by row.
  [[nodiscard]] std::vector<double> velocities(const std::string& name) const {
    std::ifstream file(folder / name / "velocity.csv");
    std::vector<double> values;
    for (double value = 0; file >> value; file.ignore()) values.push_back(value);
    EXPECT_EQ(values.size(), 72 * 48);
    return values;
  }
};

TEST_F(Tomography, RecoversTheKnownModel) {
  const std::string output = invert("result", 1);
  const auto number_after = [&](const std::string& words) {
    return std::stod(output.substr(output.find(words) + words.size()));
  };
  ASSERT_THAT(output, HasSubstr("converged"));
  EXPECT_LT(number_after("rms error "), number_after("m/s, from ") / 5);

  const std::vector velocity = velocities("result");
  EXPECT_NEAR(velocity.at(14 * 72 + 22), 2.24, 0.1) << "the slow lens";
  EXPECT_NEAR(velocity.at(16 * 72 + 53), 3.57, 0.1) << "the fast body";
  EXPECT_NEAR(velocity.at(34 * 72 + 36), 3.67, 0.1) << "the dipping layer";
  EXPECT_NEAR(velocity.at(25 * 72 + 36), 3.02, 0.1) << "the rock between them";
}

TEST_F(Tomography, AgreesWithItsOneProcessAnswer) {
  invert("one", 1);
  invert("five", 5);
  EXPECT_THAT(velocities("five"), testing::Pointwise(testing::DoubleNear(1e-8), velocities("one")));
}

struct Kills {
  const char* name;
  std::vector<std::string> moments;
  const char* last_rollback;
};

void PrintTo(const Kills& kills, std::ostream* stream) { *stream << kills.name; }

class TomographyKills : public Tomography, public testing::WithParamInterface<Kills> {};

TEST_P(TomographyKills, LeaveEveryBitOfTheAnswerAsItWas) {
  invert("undisturbed", 3);
  const std::string output = invert("killed", 3, GetParam().moments);
  EXPECT_THAT(output, HasSubstr("SIGKILL"));
  EXPECT_THAT(output, testing::ContainsRegex(GetParam().last_rollback));
  EXPECT_EQ(velocities("killed"), velocities("undisturbed"));
}

INSTANTIATE_TEST_SUITE_P(
    Moments, TomographyKills,
    testing::Values(Kills{"BeforeAnyCheckpoint", {"1:0"}, "from iteration 0\n.*from iteration 0\n"},
                    Kills{"Midway", {"2:50"}, "from iteration 40\n"},
                    Kills{"RankZeroJustBeforeItSaves", {"0:60"}, "from iteration 40\n"},
                    Kills{"RankZeroJustBeforeTheResults", {"0:9999"}, "from iteration [1-9]"},
                    Kills{"AnotherRankAtTheVeryEnd", {"1:9999"}, "converged"},
                    Kills{"OneRankAndThenItsReplacement", {"1:30", "1:0"}, "from iteration 20\n"},
                    Kills{"TwoRanksInARow", {"1:30", "0:70"}, "from iteration 60\n"},
                    Kills{"TwoRanksAtOnce", {"0:50", "2:50"}, "from iteration 40\n"}),
    testing::PrintToStringParamName());

// From outside, a kill lands anywhere: inside a reduction, or inside the writing of a checkpoint.
TEST_F(Tomography, SurvivesKillsFromOutside) {
  invert("undisturbed", 3);
  launch::LocalJob job(
      {.ranks = 3, .command = command("killed"), .output = launch::Output::captured});
  job.start_keeper(program("landfall"));
  for (const auto& [iteration, victim] : {std::pair(20, 2), {40, 1}, {60, 0}}) {
    const std::string awaited = "saved iteration " + std::to_string(iteration);
    const auto deadline = Clock::now() + 120s;
    while (job.output(0).find(awaited) == std::string::npos) {
      ASSERT_LT(Clock::now(), deadline) << job.output(0) << job.errors(0);
      std::this_thread::sleep_for(1ms);
    }
    job.restart(victim);
  }
  for (Rank rank = 0; rank < job.size(); ++rank) {
    const std::optional exit = job.wait(rank, 120s);
    ASSERT_TRUE(exit && exit->ok()) << job.output(rank) << job.errors(rank);
  }
  EXPECT_EQ(velocities("killed"), velocities("undisturbed"));
}

TEST_F(Tomography, AnEarlierRankZeroCanWriteNothingOnceAnotherHasStarted) {
  std::filesystem::create_directory(folder / "result");
  const tomography::Writer stopped(folder / "result");
  stopped.write("velocity.csv", "stale");
  invert("result", 2);
  EXPECT_THAT([&] { stopped.write("velocity.csv", "stale"); },
              testing::ThrowsMessage<std::exception>(HasSubstr("has taken over")));
  EXPECT_EQ(velocities("result").size(), 72 * 48);
  const std::filesystem::directory_iterator files(folder / "result");
  EXPECT_EQ(std::distance(begin(files), end(files)), 2) << "no drafts are left";
}

TEST_F(Tomography, ARankZeroThatWakesLateDoesNotShutOutItsReplacement) {
  const tomography::Writer stopped(folder);
  std::optional<tomography::Writer> replacement;
  stopped.take_over([&] { replacement.emplace(folder); });  // It stops just after its proof.
  EXPECT_ANY_THROW(stopped.take_over([] { throw std::runtime_error("replaced"); }));
  EXPECT_NO_THROW(replacement->write("checkpoint", "new"));
}

// It is in time for their last view, or meets them as they commit, or as they leave.
TEST_F(Tomography, ARankThatJoinsWhileTheOthersFinishSucceeds) {
  for (const std::string moment : {"interrupted", "2 ranks, starting", "converged"}) {
    launch::Command words = command("result");
    words.insert(words.end(), {"--kill", "1:9999"});
    launch::LocalJob job({.ranks = 3, .command = words, .output = launch::Output::captured});
    job.start_keeper(program("landfall"));
    ASSERT_FALSE(job.wait(1, 120s).value().ok());
    job.retire({1});
    while (job.output(0).find(moment) == std::string::npos) {
      if (job.wait(0, 1ms)) break;
    }
    job.restart(1);
    for (const Rank rank : {0, 1, 2})
      EXPECT_TRUE(job.wait(rank, 120s).value().ok()) << moment << ": " << job.errors(rank);
  }
}

TEST_F(Tomography, ARestartAfterTheJobsEndFailsWhateverResultsItsFolderHas) {
  for (const bool finishes : {true, false}) {
    // The second job finds the first one's results in its folder.
    launch::Command words = command("result");
    if (!finishes) words.insert(words.end(), {"--kill", "0:50", "--kill", "1:50"});
    launch::LocalJob job({.ranks = 2, .command = words, .output = launch::Output::captured});
    job.start_keeper(program("landfall"));
    for (const Rank rank : {0, 1}) ASSERT_EQ(job.wait(rank, 120s).value().ok(), finishes);
    if (!finishes) job.retire({0, 1});
    job.restart(1);
    EXPECT_FALSE(job.wait(1, 120s).value().ok()) << job.errors(1);
    EXPECT_EQ(job.errors(1).find("final commit") != std::string::npos, finishes) << job.errors(1);
  }
}

TEST_F(Tomography, GoesOnWithFewerRanks) {
  invert("undisturbed", 3);
  launch::Command dying = command("shrunk");
  dying.insert(dying.end(), {"--kill", "0:50"});
  EXPECT_THAT(run_job({"-n", "3", "--min-ranks", "2"}, dying),
              HasSubstr("2 ranks, starting from iteration 40\n"));
  EXPECT_THAT(velocities("shrunk"),
              testing::Pointwise(testing::DoubleNear(1e-8), velocities("undisturbed")));
}

TEST_F(Tomography, WritesLostResultsAgain) {
  invert("first", 2);
  const std::vector first = velocities("first");
  std::filesystem::remove(folder / "first/velocity.csv");
  invert("first", 2);
  EXPECT_EQ(velocities("first"), first);
}

TEST_F(Tomography, ResumesInANewJobAndRefusesADamagedCheckpoint) {
  launch::Command dying = command("result");
  dying.insert(dying.end(), {"--kill", "0:30"});
  EXPECT_ANY_THROW(run_job({"-n", "1"}, dying));
  copy(folder / "result", folder / "damaged", std::filesystem::copy_options::recursive);
  EXPECT_THAT(invert("result", 2), HasSubstr("starting from iteration 20\n"));

  const std::filesystem::directory_iterator checkpoint(folder / "damaged");
  std::fstream(checkpoint->path() / "part-0").seekp(1000) << "damage";
  EXPECT_THAT([&] { invert("damaged", 2); },
              testing::ThrowsMessage<std::exception>(HasSubstr("part-0 is cut short or damaged")));
}

}  // namespace
}  // namespace landfall::test
