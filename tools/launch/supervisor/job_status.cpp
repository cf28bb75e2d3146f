#include "launch/supervisor/job_status.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <set>

#include "bootstrap/secret.hpp"
#include "launch/base/ranks.hpp"

namespace landfall::launch {
namespace {

using bootstrap::Note;
using membership::History;
using membership::Job;
using Cause = Ending::Cause;
using Remedy = Ending::Remedy;

/// Whether the last view that did any work began without this process.
bool went_on_without(const Ending& ending, const Job& stage) {
  if (stage.workers().empty()) return false;
  const wire::Member& worker = stage.workers()[ending.rank];
  return worker.is_vacancy() || worker.generation > ending.generation;
}

/// Whether the view that ended the stage's work had this rank.
bool was_finished_with(const Job& stage, Rank rank) {
  return stage.is_past_its_work() && !stage.workers().empty() &&
         !stage.workers()[rank].is_vacancy();
}

/// Whether only a script was killed, after the stage's program had exited with 0.
bool came_between_stages(const Ending& ending, const Job& stage, const History& log) {
  return ending.notes.has(Note::succeeded) && !ending.is_own_failure() &&
         may_be_part_of_a_script(stage, log);
}

bool has_always_lacked(const Job& stage, Rank rank) {
  return stage.founders()[rank].is_vacancy() &&
         stage.roster()[rank].generation == stage.founders()[rank].generation;
}

bool has_begun_a_later_stage(Rank rank, std::size_t stage, const History& log) {
  return std::any_of(log.jobs().begin() + static_cast<std::ptrdiff_t>(stage) + 1, log.jobs().end(),
                     [&](const Job& later) {
                       return later.size() == log.jobs()[stage].size() &&
                              !later.founders()[rank].is_vacancy();
                     });
}

/// Only in views does a program learn which ranks are there, and deal out the work of the others.
bool is_missed_by_a_later_stage(Rank rank, std::size_t stage, const History& log) {
  return std::any_of(log.jobs().begin() + static_cast<std::ptrdiff_t>(stage) + 1, log.jobs().end(),
                     [&](const Job& later) {
                       return rank < later.size() && later.founders()[rank].is_vacancy() &&
                              later.workers().empty();
                     });
}

/// A restart is an ending of its own, which counts too.
bool is_made_up_for(const Ending& ending, const History& log) {
  const bool was_restarted = ending.remedy == Remedy::restarted;
  if (!ending.stage) return was_restarted;
  if (*ending.stage >= log.jobs().size()) return false;  // The log can no longer be read.
  const Job& stage = log.jobs()[*ending.stage];
  if (is_missed_by_a_later_stage(ending.rank, *ending.stage, log)) return false;
  if (went_on_without(ending, stage)) return true;
  if (!was_restarted) return false;
  // A program may have had results to write, and no checkpoint is left to make them again.
  if (stage.is_past_its_work()) return came_between_stages(ending, stage, log);
  // Without views, only a script itself knows whether it had finished a stage that it skips.
  return stage.roster()[ending.rank].generation > ending.generation ||
         has_begun_a_later_stage(ending.rank, *ending.stage, log) ||
         (stage.workers().empty() && may_be_part_of_a_script(stage, log));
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
  std::map<std::size_t, std::set<Rank>> lost_by_stage;
  for (const Ending& ending : endings) {
    if (ending.exit.ok() || !ending.stage) continue;
    const Job& stage = log.jobs()[*ending.stage];
    if (stage.workers().empty()) continue;
    const wire::Member& worker = stage.workers()[ending.rank];
    if (!worker.is_vacancy() || worker.generation != ending.generation) continue;
    std::set<Rank>& lost = lost_by_stage[*ending.stage];
    lost.insert(ending.rank);
    const auto remaining = std::ranges::count_if(stage.founders(), [&](const auto& founder) {
      const bool has_come = !founder.is_vacancy() || !stage.workers()[founder.rank].is_vacancy();
      return has_come && !lost.contains(founder.rank);
    });
    if (remaining >= min_ranks) continue;
    return {ending.exit.code,
            fmt::format("the job ended with fewer ranks than the {} of --min-ranks", min_ranks)};
  }
  return {};
}

}  // namespace

void Ending::locate_in(const History& log) {
  stage.reset();
  for (std::size_t index = log.jobs().size(); index-- > 0;) {
    const Job& each = log.jobs()[index];
    if (rank >= each.size()) continue;
    // The keeper may have retired the process and begun later stages before its end was seen.
    if (!stage || was_finished_with(each, rank)) {
      stage = index;
      generation = each.roster()[rank].generation;
    }
    if (!has_always_lacked(each, rank)) return;
  }
}

bool may_be_part_of_a_script(const Job& stage, const History& log) {
  // The name of a resume is the launcher's, and says nothing of a script.
  const auto resumes = static_cast<unsigned>(log.jobs().size() - 1);
  const bool is_resume = stage.stage() == bootstrap::hash_of_stage(stage_of_resume(resumes));
  const Job& named = is_resume ? log.jobs().front() : stage;
  return named.stage() != bootstrap::hash_of_stage("") || stage.size() == 1;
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
  if (demands.was_cut_short) {
    return {128 + SIGTERM, "the job was ended for its hosts' notices, so its work may be missing"};
  }
  const auto has_joined = [](const Ending& ending) { return ending.notes.has(Note::joined); };
  const bool has_no_job = log.jobs().empty() && std::ranges::none_of(endings, has_joined);
  if (has_no_job && demands.must_be_joined) {
    return {EXIT_FAILURE,
            "no rank has joined the job that --stage names. If a wrapper or container clears the "
            "environment, have it pass on the LANDFALL_ variables. If the program is of another "
            "release than this command, rebuild it"};
  }
  return check_size(endings, log, demands.min_ranks);
}

}  // namespace landfall::launch
