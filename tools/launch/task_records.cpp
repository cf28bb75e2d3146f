#include "launch/task_records.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <set>
#include <thread>
#include <utility>

#include "bootstrap/directory/full_folder.hpp"
#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/text.hpp"
#include "launch/process_tree.hpp"
#include "launch/system.hpp"
#include "membership/log.hpp"
#include "membership/spare.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view failed_prefix = "failed-";
constexpr std::string_view stopped_prefix = "stopped-";

std::vector<Ending> failures_in(const fs::path& record) {
  std::vector<Ending> failures;
  std::ifstream file(record);
  Ending ending{.remedy = Ending::Remedy::restarted};
  std::size_t stages = 0;
  while (file >> ending.rank >> ending.exit.code >> ending.notes.sum >> stages >>
         ending.generation) {
    ending.stage = stages > 0 ? std::optional(stages - 1) : std::nullopt;
    failures.push_back(ending);
  }
  if (!file.eof()) throw std::runtime_error("cannot read " + record.string());
  return failures;
}

std::vector<Ending> recorded_failures(const fs::path& job_dir) {
  std::vector<Ending> failures;
  for (const fs::directory_entry& entry : fs::directory_iterator(job_dir)) {
    if (entry.path().filename().string().starts_with(failed_prefix))
      std::ranges::copy(failures_in(entry.path()), std::back_inserter(failures));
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
/// Returns whether the log has the process.
bool locate_by_life(Ending& ending, const membership::Log& log) {
  using Kind = membership::Entry::Kind;
  for (std::uint64_t next = 0; ending.notes.life != 0 && next < log.length();) {
    const std::vector<membership::Entry> entries = log.storage().read(next);
    if (entries.empty()) break;
    next += entries.size();
    for (const membership::Entry& entry : entries) {
      if (entry.kind != Kind::found && entry.kind != Kind::replace) continue;
      const auto member = std::ranges::find(entry.members, ending.notes.life, &wire::Member::life);
      if (member == entry.members.end()) continue;
      ending.rank = member->rank;
      ending.generation = member->generation;
      ending.stage =
          std::ranges::find(log.jobs(), member->run, &membership::Job::run) - log.jobs().begin();
      return true;
    }
  }
  return false;
}

/// The tasks that have left the mark of a success. Any other was lost with its node.
class Successes {
 public:
  explicit Successes(fs::path job_dir) : job_dir_(std::move(job_dir)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(job_dir_)) {
      const std::string name = entry.path().filename();
      const auto words = bootstrap::split(name, '-');
      if (words.size() != 4 || words[0] != "succeeded") continue;
      if (const auto task = bootstrap::parse_number<Rank>(words[1])) lives_[*task] = words[2];
      tasks_ = bootstrap::parse_number<Rank>(words[3]).value_or(0);
    }
  }

  [[nodiscard]] bool are_all_from(Rank task) const {
    return tasks_ > 0 &&
           std::cmp_equal(std::distance(lives_.lower_bound(task), lives_.end()) + task, tasks_);
  }

  /// Whether every task that has had this rank is among them.
  [[nodiscard]] bool cover(Rank rank) const { return lives_.contains(rank) && !was_taken(rank); }

  /// Whether the task of a rank's last process is. Its mark names no life if it had no notes.
  [[nodiscard]] bool include(const wire::Member& last, Rank job_size) const {
    const std::string life = fmt::format("{:016x}", last.life);
    if (std::ranges::any_of(lives_, [&](const auto& each) { return each.second == life; }))
      return true;
    return was_taken(last.rank) ? are_all_from(job_size)
                                : cover(last.rank) && lives_.at(last.rank).empty();
  }

 private:
  [[nodiscard]] bool was_taken(Rank rank) const {
    return membership::was_taken_by_spare({.rank = rank, .job_dir = job_dir_});
  }

  fs::path job_dir_;
  std::map<Rank, std::string> lives_;  ///< Of each task's last process.
  Rank tasks_ = 0;
};

void add_lost_ranks(const Successes& successes, const membership::Log& log,
                    std::vector<Ending>& endings) {
  for (std::size_t index = 0; index < log.jobs().size(); ++index) {
    const membership::Job& stage = log.jobs()[index];
    const bool is_last = index + 1 == log.jobs().size();
    for (const wire::Member& member : stage.roster()) {
      // A later stage can begin only if the rank's task has gone on, or the rank was retired.
      if (member.is_vacancy() ? successes.cover(member.rank)
                              : !is_last || successes.include(member, stage.size()))
        continue;
      endings.push_back({.rank = member.rank,
                         .exit = {no_connection},
                         .cause = Ending::Cause::host_lost,
                         .remedy = Ending::Remedy::left_out,
                         .stage = index,
                         .generation = member.generation});
    }
  }
}

struct Failure {
  std::string task;
  std::size_t stage;
  Rank rank;
  decltype(Ending::generation) generation;

  auto operator<=>(const Failure&) const = default;

  /// Whether no process has had the rank since, in that stage or a later one.
  [[nodiscard]] bool has_no_successor(const membership::Log& log) const {
    const auto& jobs = log.jobs();
    if (stage >= jobs.size() || rank >= jobs[stage].size()) return false;
    const auto lacks_it = [&](const membership::Job& later) {
      return rank >= later.size() ||
             (later.founders()[rank].is_vacancy() &&
              later.roster()[rank].generation == later.founders()[rank].generation);
    };
    return jobs[stage].roster()[rank].generation == generation &&
           std::all_of(jobs.begin() + static_cast<std::ptrdiff_t>(stage) + 1, jobs.end(), lacks_it);
  }
};

/// What the tasks have recorded so far. It forgets nothing that a cleaner or a restore takes.
class Records {
 public:
  explicit Records(fs::path job_dir) : job_dir_(std::move(job_dir)) {}

  void refresh() {
    stopped_.clear();
    silent_.clear();
    files_ = 0;
    std::vector<std::string> failed;
    for (const fs::directory_entry& entry : fs::directory_iterator(job_dir_)) {
      const std::string name = entry.path().filename();
      ++files_;
      const std::string task = name.substr(name.find('-') + 1);
      if (name.starts_with("ended-")) ended_.insert(name);
      if (name.starts_with("over-")) over_.insert(task);
      if (name.starts_with(stopped_prefix)) stopped_.insert(task);
      if (name.starts_with(failed_prefix)) failed.push_back(task);
    }
    for (const std::string& task : failed) {
      const fs::path record = job_dir_ / (std::string(failed_prefix) + task);
      for (const Ending& failure : failures_in(record)) {
        if (failure.stage)
          failures_.insert({task, *failure.stage, failure.rank, failure.generation});
      }
      const fs::file_time_type touched = fs::last_write_time(record);
      if (std::exchange(touched_[task], touched) == touched) silent_.insert(task);
    }
  }

  /// A long log makes the folder costly to list, and this host runs ranks too.
  [[nodiscard]] std::chrono::seconds period() const {
    return std::min(1s + 1s * (files_ / 1000), 60s);
  }

  [[nodiscard]] bool has_ended(const wire::Member& process) const {
    return ended_.contains(fmt::format("ended-{:016x}", process.life));
  }

  /// Such a script may come too late for the stage, and still have its last steps to do.
  [[nodiscard]] bool include_a_late_script(const membership::Log& log) const {
    const auto is_late = [&](const Failure& failure) {
      // A task that has missed a whole stage may have been lost with its node.
      if (failure.stage + 1 < log.jobs().size() && silent_.contains(failure.task)) return false;
      return !over_.contains(failure.task) && !stopped_.contains(failure.task) &&
             failure.has_no_successor(log);
    };
    return may_be_part_of_a_script(log.jobs().back()) && std::ranges::any_of(failures_, is_late);
  }

 private:
  fs::path job_dir_;
  int files_ = 0;
  std::set<Failure> failures_;
  std::set<std::string> ended_;
  std::set<std::string> over_;
  std::set<std::string> stopped_;
  std::map<std::string, fs::file_time_type> touched_;
  std::set<std::string> silent_;  ///< The tasks whose record is untouched since the last look.
};

/// The folder may be away for a while, as when it is swapped.
std::optional<bool> if_readable(const auto& question) try {
  return question();
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

bool record_failure(const fs::path& job_dir, Rank task, int status, const std::string& notes) {
  membership::Log log(membership::storage_in_folder(job_dir));
  Ending ending{.rank = task, .exit = {status}, .notes = bootstrap::Notes::parse(notes)};
  // If the log lacks a process that has joined, the keeper is about to put back what was taken.
  for (const auto end = Clock::now() + 5s;; std::this_thread::sleep_for(250ms)) {
    log.refresh();
    ending.locate_in(log);
    if (locate_by_life(ending, log) || ending.notes.life == 0 || Clock::now() >= end) break;
  }
  add_line(job_dir, fmt::format("failed-{}", task),
           fmt::format("{} {} {} {} {}\n", ending.rank, status, ending.notes.sum,
                       ending.stage ? *ending.stage + 1 : 0, ending.generation));
  return !is_beyond_remedy(ending, log);
}

void report_stops(const fs::path& job_dir, Rank task, pid_t shell) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::setsid();  // The task may be stopped as a group.
  const fs::path mark = job_dir / fmt::format("{}{}", stopped_prefix, task);
  const fs::path record = job_dir / fmt::format("{}{}", failed_prefix, task);
  const fs::path notes = bootstrap::launchers_variable(bootstrap::notes_variable);
  for (std::string last_stop; ::getppid() == shell; std::this_thread::sleep_for(1s)) {
    std::error_code next_time;
    fs::last_write_time(record, fs::file_time_type::clock::now(), next_time);
    const std::string stop =
        stop_that_holds(shell, bootstrap::Notes::parse(contents_of(notes)).process);
    // A script that is throttled by signals is stopped at nearly every look, and still works.
    if (std::exchange(last_stop, stop) == stop && !stop.empty()) {
      const std::ofstream made(mark);
    } else {
      fs::remove(mark, next_time);
    }
  }
}

JobStatus status_of_tasks(const fs::path& job_dir, int step_status, bool has_seen_all) {
  bootstrap::PrivateFolder(job_dir).catch_up();
  membership::Log log(membership::storage_in_folder(job_dir));
  log.refresh();
  if (step_status != 0) return {log.abort() ? static_cast<int>(log.abort()->number) : step_status};
  std::vector<Ending> endings = recorded_failures(job_dir);
  if (const Successes successes(job_dir); !has_seen_all && !successes.are_all_from(0)) {
    if (log.jobs().empty())
      return {no_connection, "a task was lost with its node, so its work may be missing"};
    add_lost_ranks(successes, log, endings);
  }
  return status_of(endings, log);
}

void await_tasks_of_ranks(const fs::path& job_dir) {
  membership::Log log(membership::storage_in_folder(job_dir));
  Records records(job_dir);
  const auto have_all_ended = [&] {
    records.refresh();
    log.refresh();
    if (log.jobs().empty()) return false;
    membership::Roster ranks = log.jobs().back().roster();
    std::erase_if(ranks, std::mem_fn(&wire::Member::is_vacancy));
    return !ranks.empty() &&
           std::ranges::all_of(ranks, std::bind_front(&Records::has_ended, &records));
  };
  while (!if_readable(have_all_ended).value_or(false))
    std::this_thread::sleep_for(records.period());
  const auto time_to_exit = bootstrap::peer_timeout_from_environment() + 10s;
  for (auto waited = 0s; waited < time_to_exit;) {
    std::this_thread::sleep_for(1s);
    const std::optional<bool> must_wait = if_readable([&] {
      log.refresh();
      records.refresh();
      return records.include_a_late_script(log);
    });
    if (must_wait) waited = *must_wait ? 0s : waited + 1s;
  }
}

}  // namespace landfall::launch
