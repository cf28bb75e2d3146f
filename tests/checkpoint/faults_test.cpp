// Kills or pauses a real process at each of its operations on a checkpoint folder.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <random>
#include <set>
#include <sstream>
#include <thread>

#include "launch/commands/local_job.hpp"
#include "tests/support/inbox.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr int stride = 9;  // Processes start slowly there.
#else
constexpr int stride = 1;
#endif

enum class Phase : std::uint8_t { first_save, restore_and_save, finish };

/// What follows `word` on each line that begins with it.
std::vector<std::string> said(const std::string& log, const std::string& word) {
  std::vector<std::string> rests;
  std::istringstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(word + ' ')) rests.push_back(line.substr(word.size() + 1));
  }
  return rests;
}

bool is_stopped(pid_t process) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line);
  return line.find(") T ") != std::string::npos;
}

/// Run A, of two ranks, meets the fault. Runs of one rank come before it, beside it and after it.
class Trial {
 public:
  Trial(Phase phase, int signal, Rank victim, int operation, bool has_both_levels)
      : victim_(victim), signal_(signal) {
    if (phase != Phase::first_save) run("S", "2", "stay");
    job_.start_keeper(LANDFALL_COMMAND);
    launch::Command command{SAVER_PROGRAM, path_, "A", "1",
                            phase == Phase::finish ? "finish" : "stay"};
    if (has_both_levels) command.insert(command.begin(), {"env", "BOTH_LEVELS=1"});
    job_.start(other(), command);
    command.insert(command.end(), {std::to_string(signal), std::to_string(operation)});
    job_.start(victim, command);
  }

  /// False if the victim has made fewer operations.
  bool await_fault() {
    for (const auto deadline = Clock::now() + patience; Clock::now() < deadline;) {
      if (const auto exit = job_.wait(victim_, 1ms)) {
        EXPECT_TRUE(exit->ok() || exit->signal == signal_) << job_.errors(victim_);
        return exit->signal == signal_;
      }
      if (is_stopped(job_.pid(victim_))) return true;
    }
    throw std::runtime_error("no fault: " + job_.output(victim_) + job_.errors(victim_));
  }

  [[nodiscard]] std::string verb_at_fault() const {
    const std::string operation = said(job_.output(victim_), "fault").at(0);
    return operation.substr(0, operation.find(' '));
  }

  void go_on(bool has_second_run, std::mt19937& dice) {
    // Otherwise a kill takes the whole job, and a pause passes unnoticed.
    const bool is_retired = dice() % 2 == 0;
    if (is_retired) job_.retire({victim_});
    if (!is_retired && signal_ == SIGKILL) job_.signal(other(), SIGKILL);
    // A rank that is being killed may still recover for a moment, as one that is left alone does.
    const bool is_alone = !(is_retired && dice() % 2 == 0);
    if (is_alone && (is_retired || signal_ == SIGKILL)) await_end(other());

    const bool is_contested = has_second_run && run_beside(dice() % 4);
    if (is_alone) {
      EXPECT_THAT(refusals(), IsEmpty());
    }
    if (is_retired) await_end(other());
    job_.signal(victim_, SIGCONT);
    for (const Rank rank : {0, 1}) {
      await_end(rank);
      log_ += job_.output(rank) + job_.errors(rank);
    }
    if (!is_contested && (is_retired || signal_ == SIGSTOP)) {
      EXPECT_THAT(job_.output(other()), testing::ContainsRegex("(ed [0-9]+S*A|finished )\n$"))
          << log_;
    }
  }

  void check() {
    const std::string before = log_;
    const std::string next_job = run("Z", "1", "stay");
    SCOPED_TRACE(log_);
    ASSERT_EQ(said(next_job, "saved").size(), 1);
    EXPECT_EQ(std::distance(fs::directory_iterator(path_), {}), 1);
    EXPECT_THAT(said(log_, "wrong"), IsEmpty());
    EXPECT_THAT(refusals(), Each(HasSubstr("another run")));

    const std::string last = said(next_job, "restored").at(0);
    const auto leads_to_finish = [&](const std::string& history) {
      return std::ranges::any_of(said(before, "finishing"),
                                 [&](const std::string& end) { return end.starts_with(history); });
    };
    for (const char* word : {"saved", "restored"}) {
      for (const std::string& history : said(before, word)) {
        const bool has_gone_back = !last.empty() && history.starts_with(last);
        EXPECT_TRUE(last.starts_with(history) || (leads_to_finish(history) && !has_gone_back))
            << history << " was lost";
      }
    }
    if (!said(job_.output(0) + job_.output(1), "finished").empty()) {
      EXPECT_NE(last, "1SSA") << "`finish` has left its checkpoint";
    }
  }

 private:
  [[nodiscard]] Rank other() const { return 1 - victim_; }

  [[nodiscard]] std::vector<std::string> refusals() const {
    std::vector<std::string> all;
    for (const char* code : {"bad_checkpoint", "try_again", "save_skipped"})
      std::ranges::copy(said(log_, code), std::back_inserter(all));
    return all;
  }

  std::string run(const char* letter, const char* saves, const char* end) {
    std::string output =
        launch::run_command({"env", "LANDFALL_SIZE=1", SAVER_PROGRAM, path_, letter, saves, end});
    log_ += output;
    return output;
  }

  /// Returns whether it did more than restore.
  bool run_beside(unsigned kind) {
    run("B", kind == 0 ? "0" : "2", kind < 2 ? "stay" : "finish");
    if (kind == 3) run("C", "2", "stay");
    return kind != 0;
  }

  void await_end(Rank rank) {
    const auto exit = job_.wait(rank, patience);
    EXPECT_TRUE(exit && (exit->ok() || exit->signal == SIGKILL))
        << job_.output(rank) << job_.errors(rank);
  }

  Rank victim_;
  int signal_;
  TemporaryFolder folder_;
  std::string path_ = folder_.path() / "run";
  launch::LocalJob job_{{.ranks = 2,
                         .environment = {{"LANDFALL_PEER_TIMEOUT", "30s"}},
                         .output = launch::Output::captured}};
  std::string log_;
};

using Fault = std::tuple<Phase, int, bool, bool>;
class AtEveryFileOperation : public testing::TestWithParam<Fault> {};

std::string name_of_fault(const testing::TestParamInfo<Fault>& fault) {
  const auto [phase, signal, has_second_run, has_both_levels] = fault.param;
  return fmt::format("{}In{}{}{}", signal == SIGKILL ? "Killed" : "Paused",
                     std::array{"FirstSave", "RestoreAndSave", "Finish"}[static_cast<int>(phase)],
                     has_second_run ? "BesideAnotherRun" : "",
                     has_both_levels ? "AtBothLevels" : "");
}

INSTANTIATE_TEST_SUITE_P(
    , AtEveryFileOperation,
    testing::Combine(testing::Values(Phase::first_save, Phase::restore_and_save, Phase::finish),
                     testing::Values(SIGKILL, SIGSTOP), testing::Bool(), testing::Values(false)),
    name_of_fault);
INSTANTIATE_TEST_SUITE_P(Background, AtEveryFileOperation,
                         testing::Values(Fault{Phase::first_save, SIGKILL, false, true},
                                         Fault{Phase::restore_and_save, SIGSTOP, true, true},
                                         Fault{Phase::finish, SIGSTOP, true, true}),
                         name_of_fault);

// `--gtest_random_seed` chooses other ways of going on after each fault.
TEST_P(AtEveryFileOperation, NoConfirmedStepIsLost) {
  const auto [phase, signal, has_second_run, has_both_levels] = GetParam();
  std::mt19937 dice(GTEST_FLAG_GET(random_seed) + signal + (has_second_run ? 100 : 0));
  std::set<std::string> verbs;
  for (const Rank victim : {0, 1}) {
    // A write in the background is called off at any point, so a count may miss the one rename.
    const int first = has_both_levels && victim == 0 && stride == 1 ? 0 : 1;
    for (int operation = first + dice() % stride; !HasFailure(); operation += stride) {
      SCOPED_TRACE(fmt::format("rank {}, operation {}", victim, operation));
      Trial trial(phase, signal, victim, operation, has_both_levels);
      if (!trial.await_fault()) break;
      verbs.insert(trial.verb_at_fault());
      trial.go_on(has_second_run, dice);
      trial.check();
    }
  }
  EXPECT_FALSE(verbs.empty());
  if (stride == 1) {
    EXPECT_THAT(verbs, testing::IsSupersetOf({"list", "open", "flush", "rename",
                                              phase == Phase::finish ? "remove" : "write"}));
  }
}

}  // namespace
}  // namespace landfall::test
