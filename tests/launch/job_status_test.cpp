#include "launch/supervisor/job_status.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <sstream>

#include "bootstrap/secret.hpp"
#include "landfall/view.hpp"
#include "launch/base/ranks.hpp"
#include "membership/removing_commit.hpp"

namespace landfall::launch {
namespace {

using Kind = membership::Entry::Kind;
using Cause = Ending::Cause;
using Remedy = Ending::Remedy;

/// Plays the events of a launch of three ranks, which have commas between them.
class Story {
 public:
  explicit Story(const std::string& events) {
    std::istringstream all(events);
    for (std::string event; std::getline(all, event, ',');) play(std::istringstream(event));
  }

  [[nodiscard]] int status() const { return status_of(endings_, log_, demands_).code; }

  Story& sum_up_each_stage() {
    for (const membership::Job& job : log_.jobs()) log_.apply(job.summary_entry());
    log_.forget_details();
    return *this;
  }

 private:
  void play(std::istringstream words) {
    std::string verb;
    Rank rank = 0;
    words >> verb >> rank;
    if (verb == "join" || verb == "stage" || verb == "alone" || verb == "resume")
      return found(verb);
    if (verb == "exit") return exit(rank, words);
    if (verb == "min-ranks") return void(demands_.min_ranks = rank);
    if (verb == "signal") return void(demands_.signal = static_cast<int>(rank));
    if (verb == "--restart") return void(demands_.has_recovery = true);
    if (verb == "--stage") return void(demands_.must_be_joined = true);
    const membership::Job& job = log_.jobs().back();
    wire::Member member = job.roster()[rank];
    if (verb == "view") return log_.apply({Kind::view, {member}, job.view().number + 1});
    if (verb == "done") return log_.apply({Kind::commit, {member}, final_commit});
    if (verb == "removing")
      return log_.apply({Kind::commit, {member}, membership::removing_commit});
    if (verb == "close") return log_.apply({Kind::finish, {member}});
    if (verb == "retire") return log_.apply({Kind::retire, {member}});
    if (verb == "abort") return log_.apply({Kind::abort, {member}, 42});
    ASSERT_EQ(verb, "rejoin");
    member.life = 100 + log_.length();
    ++member.generation;
    log_.apply({Kind::replace, {member}});
  }

  void found(const std::string& verb) {
    const auto number = static_cast<std::uint8_t>(log_.jobs().size() + 1);
    membership::Roster roster;
    for (Rank rank = 0; rank < (verb == "alone" ? 1U : 3U); ++rank)
      roster.push_back({.life = 10U * number + rank, .rank = rank, .run = {number}});
    for (const Ending& ending : endings_) {
      if (ending.remedy == Remedy::left_out) roster.at(ending.rank).life = 0;
    }
    for (Rank rank = 0; verb == "stage" && number > 1 && rank < roster.size(); ++rank) {
      const bool is_restarted = std::ranges::count(endings_, rank, &Ending::rank) > 0;
      if (log_.jobs().back().is_open(rank) && !is_restarted) roster[rank].life = 0;
    }
    std::string name = verb == "stage" ? std::to_string(number) : "";
    if (verb == "resume") name = stage_of_resume(number - 1);
    log_.apply({Kind::found, roster, bootstrap::hash_of_stage(name)});
  }

  void exit(Rank rank, std::istream& words) {
    Ending& ending = endings_.emplace_back(Ending{rank});
    words >> ending.exit.code;
    for (std::string word; words >> word;) {
      if (word == "restarted") ending.remedy = Remedy::restarted;
      if (word == "left-out") ending.remedy = Remedy::left_out;
      if (word == "host-lost") ending.cause = Cause::host_lost;
      if (word == "after-its-program") ending.notes = bootstrap::Notes::parse("9");
      if (word == "interrupted") ending.note_signal(SIGINT);
      if (word == "first-crashed" || word == "first-gave-3") {
        const bool uses_views = !log_.jobs().empty() && log_.jobs().front().has_workers();
        ending.notes.earlier = {{10U + rank, word == "first-crashed" ? 0 : 3, uses_views}};
      }
      if (word == "retired") ending.cause = Cause::retired;
      if (word == "by-launcher") ending.cause = Cause::launcher;
      if (word == "joined") ending.notes = bootstrap::Notes::parse("1");
      if (word == "lost-a-peer") ending.notes = bootstrap::Notes::parse("3");
      if (word == "aborted") ending.notes = bootstrap::Notes::parse("5");
    }
    ending.locate_in(log_);
    if (ending.stage && !ending.exit.ok())
      log_.apply({Kind::retire, {log_.jobs().back().roster()[rank]}});
  }

  membership::History log_;
  std::vector<Ending> endings_;
  Demands demands_;
};

/// Each process that is not named exits with 0.
TEST(JobStatus, IsZeroOnlyIfEveryFailureWasMadeUpFor) {
  const std::vector<std::pair<int, std::string>> table{
      {0, "exit 0 0"},
      {3, "join, exit 1 3"},
      {0, "exit 1 3 restarted, join"},
      // Without views.
      {0, "join, exit 1 3 restarted, rejoin 1"},
      {3, "join, exit 1 3 restarted"},
      {3, "join, exit 1 3 left-out"},
      {137, "stage, exit 1 137 left-out, stage"},
      {4, "join, exit 1 3 restarted, rejoin 1, exit 1 4 left-out"},
      {0, "stage, exit 1 3 restarted"},
      // Before the final commit.
      {0, "join, exit 1 3 left-out, view"},
      {0, "join, view, exit 1 3 left-out, view"},
      {0, "join, view, exit 1 3 restarted, rejoin 1, view, done"},
      {0, "join, view, close 1, view, done, exit 1 3 left-out"},
      {137, "join, view, exit 1 137 left-out"},
      {137, "join, view, exit 0 137 restarted, exit 1 137 restarted, exit 2 137 restarted"},
      {137, "stage, view, exit 1 137 restarted"},
      {0, "stage, view, exit 1 137 restarted, stage"},
      {1, "join, view, exit 1 1 retired, view"},
      // While `finish` clears a folder.
      {137, "join, view, removing, exit 1 137 restarted, rejoin 1, view, done"},
      {137, "join, view, exit 1 137 restarted, removing, rejoin 1, view, done"},
      {137, "join, view, removing, exit 1 137 left-out, view, done"},
      {137, "stage, view, removing, exit 1 137 restarted, rejoin 1, view, done, stage"},
      {0, "join, view, exit 1 137 restarted, rejoin 1, view, removing, view, done"},
      // After the final commit.
      {137, "join, view, done, exit 1 137 left-out"},
      {143, "join, view, done, exit 1 143 left-out"},
      {137, "join, view, exit 1 137 restarted, done"},
      {137, "join, view, done, exit 1 137 left-out, view"},
      {255, "join, view, done, exit 1 255 host-lost left-out"},
      {1, "join, view, done, exit 1 1 retired left-out"},
      {137, "stage, view, done, exit 1 137 restarted"},
      {0, "stage, view, done, exit 1 137 after-its-program restarted"},
      {3, "stage, view, done, exit 1 3 after-its-program restarted"},
      {137, "stage, view, done, exit 1 137 after-its-program left-out, stage, view, done"},
      {137, "join, view, done, exit 1 137 after-its-program restarted"},
      {137, "stage, view, done, exit 1 137 left-out, stage, view, done"},
      {1, "stage, view, done, retire 1, stage, view, exit 1 1 retired left-out, done"},
      {0, "stage, view, retire 1, view, done, stage, view, exit 1 1 retired left-out, done"},
      {0, "stage, view, done, stage, view, exit 1 137 left-out, view, done"},
      {255, "stage, view, done, exit 1 255 left-out"},
      {139, "stage, view, done, exit 1 139 restarted, stage"},
      {3, "stage, view, done, exit 1 3 left-out, view, stage, view, done"},
      {3, "join, view, done, close 1, view, exit 1 3 left-out"},
      {3, "alone, view, done, exit 0 3 restarted"},
      // A later stage that lacks the rank.
      {0, "stage, view, exit 1 137 left-out, view, done, stage, view"},
      {137, "stage, view, exit 1 137 left-out, view, done, stage"},
      {137, "stage, view, done, exit 1 137 left-out, stage"},
      // --min-ranks.
      {0, "min-ranks 2, join, view, exit 1 137 restarted, view, done"},
      {9, "min-ranks 2, join, view, exit 1 137 restarted, exit 2 9 restarted, view, done"},
      {0, "min-ranks 3, join, view, exit 1 137 restarted, view, rejoin 1, view, done"},
      {137, "min-ranks 2, join, view, exit 1 137 left-out, close 2, view"},
      {0, "min-ranks 2, join, view, exit 1 137 left-out, view, close 2"},
      {1, "min-ranks 2, join, view, close 1, close 2, view, done"},
      {0, "min-ranks 2, join, view, close 1, view, done"},
      {0, "min-ranks 3, join, view, close 0, close 1, close 2"},
      {0, "min-ranks 3, join, view, done, close 1, close 2, view"},
      // Signals that the ranks oblige with 0.
      {143, "signal 15, exit 0 0"},
      {129, "signal 1, join, view"},
      {0, "signal 15, join, view, done"},
      {143, "signal 15, join, view, removing"},
      {0, "signal 15, --stage, stage, view, resume, view, done"},
      {143, "signal 15, stage, view, done"},
      {130, "join, exit 1 0 interrupted"},
      {130, "join, view, exit 1 0 interrupted"},
      {0, "join, view, close 1, exit 1 0 interrupted, view"},
      {0, "join, view, done, exit 1 0 interrupted"},
      // A resume goes on with its stage.
      {0, "join, view, exit 2 1 left-out, exit 0 9 restarted, exit 1 9 restarted, resume, view"},
      {1, "join, view, exit 2 1 left-out, exit 0 9 restarted, exit 1 9 restarted, resume"},
      {0, "join, view, exit 2 1 left-out, exit 0 9 restarted, resume, resume, view, done"},
      // A script that goes on after its program has failed.
      {1, "stage, stage, exit 1 0 first-crashed"},
      {0, "stage, stage, exit 1 0 first-gave-3"},
      {3, "stage, view, stage, exit 1 0 first-gave-3"},
      {1, "stage, view, retire 1, view, done, exit 1 0 first-crashed"},
      {0, "--restart, stage, view, retire 1, view, done, exit 1 0 first-crashed"},
      {0, "stage, rejoin 1, exit 1 0 first-crashed"},
      {1, "stage, view, done, stage, view, exit 1 137 first-crashed restarted, rejoin 1, view"},
      // Whose status it is.
      {3, "join, exit 0 1 lost-a-peer, exit 1 3 joined"},
      {1, "join, exit 0 1 joined, exit 1 3 lost-a-peer"},
      {1, "join, exit 0 1 lost-a-peer, exit 1 3"},
      {1, "join, exit 0 1 lost-a-peer, exit 1 143 joined by-launcher"},
      {143, "join, exit 1 143 by-launcher"},
      {42, "join, abort, exit 1 137 by-launcher"},
      {3, "join, exit 1 3, abort"},
      {7, "join, exit 0 137 by-launcher, exit 1 7 aborted by-launcher"},
      // A stage that nobody joins.
      {1, "--stage, exit 0 0"},
      {0, "--stage, stage"},
      {0, "--stage, exit 0 0 joined"}};
  for (const auto& [status, events] : table) {
    EXPECT_EQ(Story(events).status(), status) << events;
    EXPECT_EQ(Story(events).sum_up_each_stage().status(), status) << events << ", summed up";
  }
}

}  // namespace
}  // namespace landfall::launch
