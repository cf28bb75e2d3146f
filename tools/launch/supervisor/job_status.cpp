#include "launch/supervisor/job_status.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "bootstrap/secret.hpp"
#include "launch/base/ranks.hpp"

namespace landfall::launch {
namespace {

using bootstrap::Note;
using membership::Fate;
using membership::History;
using membership::Job;
using Cause = Ending::Cause;
using Remedy = Ending::Remedy;

/// Whether the last view that did any work began without this process.
bool went_on_without(const Ending& ending, const Job& stage) {
  if (!stage.has_workers()) return false;
  const Fate::Place worker = stage.fate_of(ending.rank).worker;
  return worker.is_vacancy || worker.generation > ending.generation;
}

/// Whether the view that ended the stage's work had this rank.
bool was_finished_with(const Job& stage, Rank rank) {
  return stage.is_past_its_work() && !stage.fate_of(rank).worker.is_vacancy;
}

/// Whether only a script was killed, after the stage's program had exited with 0.
bool came_between_stages(const Ending& ending, const Job& stage, const History& log) {
  return ending.notes.has(Note::succeeded) && !ending.is_own_failure() &&
         may_be_part_of_a_script(stage, log);
}

bool has_always_lacked(const Job& stage, Rank rank) {
  const Fate fate = stage.fate_of(rank);
  return fate.founder.is_vacancy && fate.last.generation == fate.founder.generation;
}

bool has_begun_a_later_stage(Rank rank, std::size_t stage, const History& log) {
  return std::any_of(log.jobs().begin() + static_cast<std::ptrdiff_t>(stage) + 1, log.jobs().end(),
                     [&](const Job& later) {
                       return later.founded_size() == log.jobs()[stage].founded_size() &&
                              !later.fate_of(rank).founder.is_vacancy;
                     });
}

/// Only in views does a program learn which ranks are there, and deal out the work of the others.
bool is_missed_by_a_later_stage(Rank rank, std::size_t stage, const History& log) {
  return std::any_of(log.jobs().begin() + static_cast<std::ptrdiff_t>(stage) + 1, log.jobs().end(),
                     [&](const Job& later) {
                       return rank < later.founded_size() && !later.has_workers() &&
                              later.fate_of(rank).founder.is_vacancy;
                     });
}

/// Whether a resume has begun a view since. That has new processes, and the work of the old.
bool has_resumed_after(std::size_t stage, const History& log) {
  for (++stage; stage < log.jobs().size() && is_resume(stage, log); ++stage) {
    if (log.jobs()[stage].has_workers()) return true;
  }
  return false;
}

/// A restart is an ending of its own, which counts too.
bool is_made_up_for(const Ending& ending, const History& log) {
  const bool was_restarted = ending.remedy == Remedy::restarted;
  if (!ending.stage) return was_restarted;
  if (*ending.stage >= log.jobs().size()) return false;  // The log can no longer be read.
  const Job& stage = log.jobs()[*ending.stage];
  if (has_resumed_after(*ending.stage, log)) return true;
  if (is_missed_by_a_later_stage(ending.rank, *ending.stage, log)) return false;
  if (went_on_without(ending, stage)) return true;
  if (!was_restarted) return false;
  // A program may have had results to write, and no checkpoint is left to make them again.
  if (stage.is_past_its_work()) return came_between_stages(ending, stage, log);
  // Without views, only a script itself knows whether it had finished a stage that it skips.
  return stage.fate_of(ending.rank).last.generation > ending.generation ||
         has_begun_a_later_stage(ending.rank, *ending.stage, log) ||
         (!stage.has_workers() && may_be_part_of_a_script(stage, log));
}

/// Of the failures that have ended the job. A rank closes its node before it exits, so a peer that
/// fails because of that may well exit first.
const Ending* first_cause(std::span<const Ending> endings) {
  const Ending* first = nullptr;
  for (const Ending& ending : endings) {
    if (ending.exit.ok() || ending.remedy != Remedy::none || ending.cause == Cause::launcher)
      continue;
    const bool can_tell = first == nullptr || ending.notes.has(Note::joined);
    if (can_tell && !ending.notes.has(Note::lost_a_peer)) return &ending;
    if (first == nullptr) first = &ending;
  }
  return first;
}

/// A view may begin while restarts are on their way, and finish the work before they come.
JobStatus check_size(std::span<const Ending> endings, const History& log, Rank min_ranks) {
  for (std::size_t index = 0; index < log.jobs().size(); ++index) {
    const Job& stage = log.jobs()[index];
    Rank members = 0;
    for (Rank rank = 0; rank < stage.founded_size() && members < min_ranks; ++rank)
      members += stage.fate_of(rank).worker.is_vacancy ? 0 : 1;
    if (members == 0 || members >= min_ranks || has_resumed_after(index, log)) continue;
    const std::vector<Rank> leavers = early_leavers(stage);
    int code = leavers.empty() ? 0 : EXIT_FAILURE;
    for (const Ending& ending : endings) {
      if (ending.stage != index) continue;
      const Fate::Place worker = stage.fate_of(ending.rank).worker;
      if (!worker.is_vacancy || worker.generation != ending.generation) continue;
      if (ending.told_to_end != 0) code = 128 + ending.told_to_end;
      if (!ending.exit.ok()) code = ending.exit.code;
    }
    if (code == 0) continue;
    return {code,
            fmt::format("the job ended with fewer ranks than the {} of --min-ranks", min_ranks)};
  }
  return {};
}

/// A script that names its own stages may have had more of them to run.
bool has_made_its_final_commit(const History& log, const Demands& demands) {
  if (log.jobs().empty() || !log.jobs().back().is_done()) return false;
  const bool is_one_run = log.jobs().size() == 1 || is_resume(log.jobs().size() - 1, log);
  return is_one_run &&
         (demands.must_be_joined || log.jobs().front().stage() == bootstrap::hash_of_stage(""));
}

/// A rank that obliges a signal with 0 has not done its work.
JobStatus check_signals(std::span<const Ending> endings, const History& log,
                        const Demands& demands) {
  const auto was_cut_short = [&](const Ending& ending) {
    return ending.exit.ok() && ending.told_to_end != 0 && !is_made_up_for(ending, log);
  };
  const auto first = std::ranges::find_if(endings, was_cut_short);
  const int signal = first != endings.end() ? first->told_to_end : demands.signal;
  if (signal == 0 || has_made_its_final_commit(log, demands)) return {};
  const Exit exit{128 + signal, signal};
  return {exit.code, fmt::format("the job {}, so its work may be missing", exit.describe())};
}

/// Whether the failure of a program counts, although its script went on to another.
bool is_missed(const bootstrap::Notes::Failure& failure, Rank rank, const History& log,
               const Demands& demands) {
  const bool has_crashed = failure.status == 0;
  for (const Job& stage : log.jobs()) {
    if (rank >= stage.founded_size()) continue;
    const std::optional<std::uint32_t> generation = stage.generation_of(rank, failure.life);
    if (!generation) continue;
    if (went_on_without({.rank = rank, .generation = *generation}, stage))
      return !demands.has_recovery;
    if (stage.fate_of(rank).last.generation > *generation) return stage.is_past_its_work();
    // Only a stage with views says that it had work to finish. Otherwise a status may be an answer.
    return has_crashed || stage.has_workers();
  }
  return has_crashed || failure.uses_views != 0;
}

JobStatus check_earlier_programs(std::span<const Ending> endings, const History& log,
                                 const Demands& demands) {
  for (const Ending& ending : endings) {
    for (const bootstrap::Notes::Failure& failure : ending.notes.earlier) {
      if (!is_missed(failure, ending.rank, log, demands)) continue;
      return {std::max(static_cast<int>(failure.status), EXIT_FAILURE),
              fmt::format("the script of rank {} went on after a program had failed, so its work "
                          "may be missing",
                          ending.rank)};
    }
  }
  return {};
}

}  // namespace

void Ending::locate_in(const History& log) {
  stage.reset();
  for (std::size_t index = log.jobs().size(); index-- > 0;) {
    const Job& each = log.jobs()[index];
    if (rank >= each.founded_size()) continue;
    // The keeper may have retired the process and begun later stages before its end was seen.
    if (!stage || was_finished_with(each, rank)) {
      stage = index;
      generation = each.fate_of(rank).last.generation;
    }
    if (!has_always_lacked(each, rank)) return;
  }
}

std::vector<Rank> early_leavers(const Job& stage) {
  std::vector<Rank> leavers;
  for (Rank rank = 0; stage.has_workers() && rank < stage.founded_size(); ++rank) {
    const auto [founder, worker, last, was_dismissed] = stage.fate_of(rank);
    if (worker.is_vacancy && !last.is_vacancy && last.generation == worker.generation &&
        !was_dismissed)
      leavers.push_back(rank);
  }
  return leavers;
}

bool is_resume(std::size_t stage, const History& log) {
  const std::string name = stage_of_resume(static_cast<unsigned>(stage));
  return log.jobs()[stage].stage() == bootstrap::hash_of_stage(name);
}

bool may_be_part_of_a_script(const Job& stage, const History& log) {
  // The name of a resume is the launcher's, and says nothing of a script.
  const bool is_named_here = &stage == &log.jobs().back() && is_resume(log.jobs().size() - 1, log);
  const Job& named = is_named_here ? log.jobs().front() : stage;
  return named.stage() != bootstrap::hash_of_stage("") || stage.founded_size() == 1;
}

bool is_beyond_remedy(const Ending& ending, const History& log) {
  if (ending.exit.code == LANDFALL_EXIT_UNHEARD_FAILURE) return true;
  if (log.abort() || ending.notes.has(Note::aborted)) return true;
  if (!ending.stage || *ending.stage >= log.jobs().size()) return false;
  const Job& stage = log.jobs()[*ending.stage];
  return stage.is_past_its_work() && !went_on_without(ending, stage) &&
         !came_between_stages(ending, stage, log);
}

JobStatus status_of(std::span<const Ending> endings, const History& log, const Demands& demands) {
  if (const Ending* const first = first_cause(endings)) return {first->exit.code};
  if (log.abort()) return {static_cast<int>(log.abort()->number)};
  for (const Ending& ending : endings) {
    if (ending.notes.has(Note::aborted)) return {std::max(ending.exit.code, EXIT_FAILURE)};
  }
  JobStatus size = check_size(endings, log, demands.min_ranks);
  // The launcher has then ended any ranks for that.
  if (size.code != 0 && demands.signal == 0) return size;
  for (const Ending& ending : endings) {
    if (!ending.exit.ok() && ending.remedy == Remedy::none) return {ending.exit.code};
  }
  for (const Ending& ending : endings) {
    if (ending.exit.ok() || is_made_up_for(ending, log)) continue;
    return {ending.exit.code,
            fmt::format("the job never made up for the failure of rank {}, so its work may be "
                        "missing",
                        ending.rank)};
  }
  for (const JobStatus& status : {check_signals(endings, log, demands),
                                  check_earlier_programs(endings, log, demands), size}) {
    if (status.code != 0) return status;
  }
  const auto has_joined = [](const Ending& ending) { return ending.notes.has(Note::joined); };
  const bool has_no_job = log.jobs().empty() && std::ranges::none_of(endings, has_joined);
  if (has_no_job && demands.must_be_joined) {
    return {EXIT_FAILURE,
            "no rank has joined the job. If a wrapper or container clears the "
            "environment, have it pass on the LANDFALL_ variables. If the program is of another "
            "release than this command, rebuild it"};
  }
  return {};
}

}  // namespace landfall::launch
