// Kills, pauses and cuts off real processes that do nothing but save, at both levels.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "launch/commands/local_job.hpp"
#include "tests/support/temporary_folder.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Rank size = 6;

/// The highest step after each word, in each view.
using Record = std::map<std::uint64_t, std::map<std::string, std::uint64_t>>;

class FaultsAmidSaves : public testing::TestWithParam<unsigned> {
 protected:
  void start() {
    job_.emplace(launch::JobSpec{.ranks = size,
                                 .command = {CHANGER_PROGRAM, path_},
                                 .environment = {{"LANDFALL_PEER_TIMEOUT", "3s"}},
                                 .output = launch::Output::captured,
                                 .own_networks = true});
    job_->start_keeper(LANDFALL_COMMAND);
  }

  [[nodiscard]] Record record() const {
    Record views;
    std::ifstream log(path_ + ".log");
    std::string word;
    for (std::uint64_t view = 0, step = 0; log >> word >> view >> step;)
      views[view][word] = std::max(views[view][word], step);
    return views;
  }
  [[nodiscard]] std::string errors() const {
    std::string all;
    for (Rank rank = 0; rank < size; ++rank) all += job_->errors(rank);
    return all;
  }

  /// Until a view after this one has got a checkpoint of its own into the folder.
  void await_progress_after(std::uint64_t view) {
    const auto has_progressed = [&] {
      Record views = record();
      if (views.empty() || views.rbegin()->first <= view) return false;
      auto& last = views.rbegin()->second;
      return last["filed"] > std::max(last["restored"], last["fell"]);
    };
    ASSERT_TRUE(eventually(has_progressed)) << errors();
    std::this_thread::sleep_for(dice_() % 40 * 1ms);
  }

  /// Returns whether both copies of a part may have gone.
  bool inject(unsigned kind) {
    const Rank victim = dice_() % 2 == 0 ? 0 : dice_() % size;
    if (kind == 0) job_->restart(victim);
    if (kind == 1) {
      for (const Rank rank : {victim, (victim + size / 2) % size}) job_->signal(rank, SIGKILL);
      for (const Rank rank : {victim, (victim + size / 2) % size}) job_->restart(rank);
    }
    if (kind == 2) {
      job_->signal(victim, SIGSTOP);
      sleepers_.push_back(job_->pid(victim));
      job_->set_aside(victim);
      job_->restart(victim);
    }
    if (kind == 3) {
      std::vector<Rank> others;
      for (Rank rank = 1; rank < size; ++rank) others.push_back((victim + rank) % size);
      const std::uint64_t view = record().rbegin()->first;
      job_->cut_both_ways({victim}, others);
      await_progress_after(view);
      job_->heal();
      job_->restart(victim);
    }
    return kind == 1;
  }

  /// Returns the last step that is known to have reached the folder.
  std::uint64_t expect_nothing_lost(const std::set<std::uint64_t>& views_that_may_fall) {
    std::uint64_t confirmed = 0;
    std::uint64_t filed = 0;
    for (auto& [view, steps] : record()) {
      SCOPED_TRACE("view " + std::to_string(view));
      EXPECT_FALSE(steps.contains("wrong"));
      if (steps.contains("fell")) {
        EXPECT_TRUE(views_that_may_fall.contains(view));
        EXPECT_GE(confirmed = steps["fell"], filed);
      } else if (steps.contains("restored")) {
        EXPECT_GE(steps["restored"], confirmed);
      }
      confirmed = std::max(confirmed, steps["confirmed"]);
      filed = std::max(filed, steps["filed"]);
    }
    return filed;
  }

  std::mt19937 dice_{GetParam() + GTEST_FLAG_GET(random_seed)};
  TemporaryFolder folder_;
  std::string path_ = folder_.path() / "run";
  std::optional<launch::LocalJob> job_;
  std::vector<pid_t> sleepers_;
};

INSTANTIATE_TEST_SUITE_P(, FaultsAmidSaves, testing::Values(0U));

// `--gtest_random_seed` chooses other victims and moments.
TEST_P(FaultsAmidSaves, NothingThatWasConfirmedIsLost) {
  start();
  ASSERT_NO_FATAL_FAILURE(await_progress_after(0));
  std::array kinds{0U, 0U, 1U, 1U, 2U, 3U};
  std::ranges::shuffle(kinds, dice_);
  std::set<std::uint64_t> views_that_may_fall;
  for (const unsigned kind : kinds) {
    const std::uint64_t before = record().rbegin()->first;
    const bool may_fall = inject(kind);
    ASSERT_NO_FATAL_FAILURE(await_progress_after(kind == 3 ? before + 1 : before));
    for (auto view = before + 1; may_fall && view <= record().rbegin()->first; ++view)
      views_that_may_fall.insert(view);
    for (const pid_t sleeper : std::exchange(sleepers_, {})) ::kill(sleeper, SIGCONT);
  }

  job_.reset();  // All hosts are lost.
  const std::uint64_t filed = expect_nothing_lost(views_that_may_fall);
  fs::remove(path_ + ".log");
  start();
  ASSERT_NO_FATAL_FAILURE(await_progress_after(0));
  EXPECT_GE(record()[1]["restored"], filed);
  std::ofstream(path_ + ".stop").put('\n');
  for (Rank rank = 0; rank < size; ++rank) {
    const std::optional exit = job_->wait(rank, patience);
    EXPECT_TRUE(exit && exit->ok()) << errors();
  }
  expect_nothing_lost({});
  EXPECT_TRUE(fs::is_empty(path_));
}

}  // namespace
}  // namespace landfall::test
