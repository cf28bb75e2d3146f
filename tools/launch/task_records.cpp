#include "launch/task_records.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <thread>

#include "bootstrap/directory/full_folder.hpp"
#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/text.hpp"
#include "membership/log.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

std::vector<Ending> recorded_failures(const fs::path& job_dir) {
  std::vector<Ending> failures;
  for (const fs::directory_entry& entry : fs::directory_iterator(job_dir)) {
    if (!entry.path().filename().string().starts_with("failed-")) continue;
    std::ifstream file(entry.path());
    Ending ending{.remedy = Ending::Remedy::restarted};
    std::size_t stages = 0;
    while (file >> ending.rank >> ending.exit.code >> ending.notes.sum >> stages >>
           ending.generation) {
      ending.stage = stages > 0 ? std::optional(stages - 1) : std::nullopt;
      failures.push_back(ending);
    }
    if (!file.eof()) throw std::runtime_error("cannot read " + entry.path().string());
  }
  return failures;
}

/// It waits for room as long as a replacement does by default.
void add_line(const fs::path& job_dir, const std::string& name, const std::string& line) {
  const bootstrap::PrivateFolder folder(job_dir);
  for (const auto end = Clock::now() + Options{}.join_timeout;;
       std::this_thread::sleep_for(250ms)) {
    try {
      return folder.write(name, folder.read(name).value_or("") + line);
    } catch (const bootstrap::FullFolder&) {
      if (Clock::now() >= end) throw;
    }
  }
}

/// A spare's rank is not the number of its task, and another spare may have the rank by now.
void locate_by_life(Ending& ending, const membership::Log& log) {
  using Kind = membership::Entry::Kind;
  for (std::uint64_t next = 0; ending.notes.life != 0 && next < log.length();) {
    const std::vector<membership::Entry> entries = log.storage().read(next);
    if (entries.empty()) return;
    next += entries.size();
    for (const membership::Entry& entry : entries) {
      if (entry.kind != Kind::found && entry.kind != Kind::replace) continue;
      const auto member = std::ranges::find(entry.members, ending.notes.life, &wire::Member::life);
      if (member == entry.members.end()) continue;
      ending.rank = member->rank;
      ending.generation = member->generation;
      ending.stage =
          std::ranges::find(log.jobs(), member->run, &membership::Job::run) - log.jobs().begin();
      return;
    }
  }
}

/// The tasks that have left the mark of a success.
struct Successes {
  explicit Successes(const fs::path& job_dir) {
    for (const fs::directory_entry& entry : fs::directory_iterator(job_dir)) {
      const std::string name = entry.path().filename();
      const auto words = bootstrap::split(name, '-');
      if (words.size() != 4 || words[0] != "succeeded") continue;
      tasks.emplace(words[1]);
      lives.emplace(words[2]);
      are_all = words[3] == std::to_string(tasks.size());
    }
  }

  std::set<std::string> tasks;
  std::set<std::string> lives;  ///< Of their last processes.
  bool are_all = false;
};

/// Any other task was lost with its node. That matters if it held a rank.
void add_lost_ranks(const Successes& successes, const membership::Log& log,
                    std::vector<Ending>& endings) {
  const membership::Job& stage = log.jobs().back();
  const bool had_more_to_do = stage.is_done() && may_be_part_of_a_script(stage);
  for (const wire::Member& member : stage.roster()) {
    if (successes.lives.contains(fmt::format("{:016x}", member.life))) continue;
    const bool is_missed =
        had_more_to_do && !stage.workers().empty() && !stage.workers()[member.rank].is_vacancy();
    endings.push_back({member.rank,
                       {no_connection},
                       Ending::Cause::host_lost,
                       is_missed ? Ending::Remedy::none : Ending::Remedy::left_out});
    endings.back().locate_in(log);
  }
}

}  // namespace

bool record_failure(const fs::path& job_dir, Rank task, int status, const std::string& notes) {
  membership::Log log(membership::storage_in_folder(job_dir));
  log.refresh();
  Ending ending{.rank = task, .exit = {status}, .notes = bootstrap::Notes::parse(notes)};
  ending.locate_in(log);
  locate_by_life(ending, log);
  add_line(job_dir, fmt::format("failed-{}", task),
           fmt::format("{} {} {} {} {}\n", ending.rank, status, ending.notes.sum,
                       ending.stage ? *ending.stage + 1 : 0, ending.generation));
  return !is_beyond_remedy(ending, log);
}

JobStatus status_of_tasks(const fs::path& job_dir, int step_status) {
  membership::Log log(membership::storage_in_folder(job_dir));
  log.refresh();
  if (step_status != 0) return {log.abort() ? static_cast<int>(log.abort()->number) : step_status};
  std::vector<Ending> endings = recorded_failures(job_dir);
  if (const Successes successes(job_dir); !successes.are_all) {
    if (log.jobs().empty())
      return {no_connection, "a task was lost with its node, so its work may be missing"};
    add_lost_ranks(successes, log, endings);
  }
  return status_of(endings, log);
}

void await_tasks_of_ranks(const fs::path& job_dir) {
  membership::Log log(membership::storage_in_folder(job_dir));
  const auto have_all_ended = [&] {
    log.refresh();
    if (log.jobs().empty()) return false;
    membership::Roster ranks = log.jobs().back().roster();
    std::erase_if(ranks, std::mem_fn(&wire::Member::is_vacancy));
    return !ranks.empty() && std::ranges::all_of(ranks, [&](const wire::Member& member) {
      return exists(job_dir / fmt::format("ended-{:016x}", member.life));
    });
  };
  while (!have_all_ended()) std::this_thread::sleep_for(1s);
  std::this_thread::sleep_for(bootstrap::peer_timeout_from_environment() + 10s);
}

}  // namespace landfall::launch
