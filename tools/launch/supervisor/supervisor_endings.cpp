// The part of `Supervisor` that finds out which processes have ended, and enters that in the log.
#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "checkpoint/inventory.hpp"
#include "launch/pool/pool.hpp"
#include "launch/supervisor/supervisor.hpp"
#include "membership/electorate.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// The rank that aborts the job has this long to give the cause.
constexpr auto time_to_abort = 1s;
constexpr auto time_to_exit_as_planned = 1s;
/// A job that is ending waits so long for a job folder that does not answer.
constexpr auto time_for_the_log = 3s;
constexpr auto time_to_end_together = 500ms;
/// To answer, once the job waits for nothing else.
constexpr auto time_for_a_host = 5s;

}  // namespace

/// Only a recovery, and the proof of one, need the log.
bool Supervisor::wait_for_log(Clock::duration waited) {
  see_to_deadlines(Clock::now());
  if (waited < time_for_the_log) return true;
  if (waited == time_for_the_log) say("the job folder does not answer");
  bool have_all_ended = true;
  bool has_one_failed =
      std::ranges::any_of(endings_, [](const Ending& end) { return !end.exit.ok(); });
  for (const Rank rank : live_) {
    const std::optional<Ending> end = ranks_.ending_of(rank);
    have_all_ended = have_all_ended && end;
    has_one_failed = has_one_failed || (end && !end->exit.ok());
  }
  return phase_ == Phase::running && (has_one_failed ? recovery_.is_on() : !have_all_ended);
}

void Supervisor::refresh_restarts() {
  const std::size_t stages = history().jobs().size();
  const auto in_launch = [stages](std::uint64_t view) { return stages << 40U | view; };
  const membership::Job* const job = newest_stage();
  std::optional<Progress::Save> save;
  if (job != nullptr && job->checkpoint()) {
    const membership::Checkpoint& commit = job->checkpoint().value();
    const std::optional<checkpoint::Label> label = checkpoint::label_in(commit.note);
    save = {in_launch(commit.view), label ? label->sequence : commit.number,
            label ? label->step : commit.number};
  }
  progress_.note(stages > 0 && is_resume(stages - 1, history()) ? 1 : stages, save);
  restarts_.refresh(Clock::now() + to_calendar_, progress_.mark(),
                    in_launch(job != nullptr ? job->view().number : 0));
}

/// Ranks that all die together are not seen so, and the first must leave a restart for the
/// resume.
bool Supervisor::waits_for_more_ends(const std::vector<Ending>& ended) {
  const auto failures = std::ranges::count_if(
      ended, [this](const Ending& end) { return !end.exit.ok() && keeps_a_folder(end); });
  if (!is_recovering() || restarts_.left() == 0 ||
      failures < (is_resume_joining() ? 1 : restarts_.left())) {
    waits_since_.reset();
    return false;
  }
  if (!waits_since_) waits_since_ = Clock::now();
  if (ended.size() == live_.size() || Clock::now() - *waits_since_ >= time_to_end_together)
    waits_since_.reset();
  return waits_since_.has_value();
}

void Supervisor::look_at_the_log(const std::vector<Ending>& ended) {
  if (log_ != nullptr && !log_->refresh()) mend_folder_();
  refresh_restarts();
  if (phase_ < Phase::terminating) look_for_abort(ended);
}

/// False if it waits for more.
bool Supervisor::find_endings() {
  std::vector<Ending> ended;
  for (const Rank rank : live_) {
    if (const auto end = ranks_.ending_of(rank)) ended.push_back(*end);
  }
  if (waits_for_more_ends(ended)) return false;
  // Of ranks found dead together, one that a signal ended is the likelier cause.
  std::stable_partition(ended.begin(), ended.end(),
                        [](const Ending& end) { return end.exit.signal != 0; });
  // Only now, since an abort is entered before any rank exits for it.
  look_at_the_log(ended);
  if (log_ != nullptr) {
    // The agent may still be heard on a host from which a restarted rank cannot reach the job.
    for (Ending& end : ended) {
      if (end.cause == Cause::exit && is_shut_out(end.rank)) end.cause = Cause::shut_out;
    }
    if (phase_ == Phase::running) add_the_retired(ended);
    for (Ending& end : ended) {
      end.locate_in(history());
      // A process that is retired, or lost with its host, brings no notes.
      if (end.notes.sum == 0) end.notes.earlier = ranks_.earlier_failures_of(end.rank);
      if (const auto process = predecessor_of(end.rank)) end.generation = process->generation;
    }
  }
  in_hand_ = std::move(ended);
  // The log is about to say less of them, and a successor would take that for all.
  if (!in_hand_.empty()) remember();
  return true;
}

void Supervisor::collect_exits() {
  if (!in_hand_.empty()) {
    look_at_the_log(in_hand_);
  } else if (!find_endings()) {
    return;
  }
  std::vector<Ending> ended = std::exchange(in_hand_, {});
  if (log_ != nullptr) {
    enter_in_log(ended);
    if (can_resume(ended)) return resume(ended);
  }
  has_paid_for_these_ = false;
  for (const Ending& end : ended) handle_exit(end);
  if (log_ == nullptr || log_->job() == nullptr || phase_ != Phase::running) return;
  const std::pair roster(log_->job(), log_->job()->changes());
  if (on_roster_ && (pool_ == nullptr || !pool_->owes_a_handover(*log_->job())) &&
      std::exchange(told_roster_, roster) != roster && !live_.empty())
    on_roster_(log_->job()->roster());
  look_at_leavers();
  end_latecomers();
}

/// Whether the rank's process has not entered the log, and a view has begun without it.
bool Supervisor::is_shut_out(Rank rank) const {
  if (log_->job() == nullptr) return false;
  const membership::Roster& places = log_->job()->view().places;
  return rank < places.size() && places[rank].is_vacancy() && log_->job()->is_open(rank) &&
         !log_->is_retired_by_others(rank);
}

/// Once the members of the last view have exited, a restarted rank has no job left to join. Its
/// script may still have work of its own, but only on a host that answers.
void Supervisor::end_latecomers() {
  if (!std::ranges::all_of(live_, [this](Rank rank) { return is_shut_out(rank); }))
    return deserted_since_.reset();
  const bool has_scripts = may_be_part_of_a_script(*log_->job(), history());
  if (!deserted_since_) deserted_since_ = Clock::now();
  if (has_scripts && Clock::now() < *deserted_since_ + time_for_a_host) return;
  for (const Rank rank : std::set(live_)) {
    if (has_scripts && ranks_.may_have_begun(rank)) continue;
    say(fmt::format("the job has ended before rank {} could rejoin it", rank));
    leave_out(rank);
  }
}

/// An exit with 0 may be the end of the work. Only a view without the rank shows that it was not.
void Supervisor::look_at_leavers() {
  const membership::Job& job = *log_->job();
  const std::pair now(job.view().number, endings_.size());
  if (std::exchange(leavers_seen_at_, now) == now || job.is_past_its_work()) return;
  std::map<Rank, Ending> leavers;
  for (const Rank rank : early_leavers(job)) {
    if (!live_.contains(rank) && !left_out_.contains(rank)) leavers[rank] = {rank};
  }
  for (const Ending& end : endings_) {
    if (leavers.contains(end.rank)) leavers[end.rank] = end;
  }
  // One that has only obliged a signal is replaced, as if it had died of that.
  for (auto& [rank, end] : leavers) {
    if (!end.exit.ok() || end.told_to_end == 0 || !recovery_.replaces()) continue;
    end.exit = {128 + end.told_to_end, end.told_to_end};
    live_.insert(rank);
    enter_in_log({end});
    return handle_exit(end);
  }
  std::set<Rank> remaining = live_;
  for (const wire::Member& worker : job.workers()) {
    if (!worker.is_vacancy()) remaining.insert(worker.rank);
  }
  if (leavers.empty() || remaining.size() >= recovery_.min_ranks) return;
  say(fmt::format("rank {} has exited with 0 while the others work on, and --min-ranks is {}",
                  leavers.begin()->first, recovery_.min_ranks));
  escalate();
}

/// A rank's note stands in for a log that it could not write.
void Supervisor::look_for_abort(const std::vector<Ending>& ended) {
  const auto has_aborted = [](const Ending& end) {
    return end.notes.has(bootstrap::Note::aborted);
  };
  if (const auto& abort = history().abort()) {
    const wire::Member& caller = abort->members.at(0);
    // A rank gives the cause itself.
    say(caller.is_vacancy() ? "the job is aborted: " + abort->text
                            : fmt::format("rank {} has aborted the job", caller.rank));
  } else if (std::ranges::any_of(ended, has_aborted)) {
    say("a rank has aborted the job");
  } else {
    return;
  }
  phase_ = Phase::terminating;
  deadline_ = Clock::now() + time_to_abort;
}

/// A retired process may be stopped or cut off for good, so nothing waits for its exit.
void Supervisor::add_the_retired(std::vector<Ending>& ended) {
  for (const Rank rank : live_) {
    const std::optional<Cause> cause = find_removal(rank);
    if (!cause) continue;
    // How it ends no longer matters, even if that is with 0 or with an unheard failure.
    const bool has_ended =
        std::erase_if(ended, [&](const Ending& end) { return end.rank == rank; }) > 0;
    if (cause == Cause::drained && !has_ended && lets_it_exit(rank)) continue;
    leaving_since_.erase(rank);
    // A crash that has taken so long is no fault of its host.
    const int crash = cause == Cause::retired ? ranks_.crash_of(rank) : 0;
    ended.push_back(crash != 0 ? Ending{rank, {128 + crash, crash}}
                               : Ending{rank, {.code = EXIT_FAILURE}, *cause});
    ranks_.kill(rank);
  }
}

/// Whether the log is done with the process in hand, and why.
std::optional<Ending::Cause> Supervisor::find_removal(Rank rank) const {
  const membership::Job* const job = log_->job();
  if (job == nullptr || rank >= job->size()) return std::nullopt;
  const wire::Member& newest = job->roster()[rank];
  const wire::Member process = predecessor_of(rank).value_or(newest);
  const bool is_retired = log_->is_retired_by_others(rank);
  // One that has been dismissed may exit before the keeper has entered that.
  if ((is_retired && job->has_left_as_planned(rank)) ||
      (job->has_dismissed(process.life) && (!job->holds(process) || ranks_.ending_of(rank))))
    return Cause::drained;
  if (is_retired || (process.run == newest.run && newest.generation > process.generation))
    return Cause::retired;
  return std::nullopt;
}

/// One that leaves as planned may have output to flush.
bool Supervisor::lets_it_exit(Rank rank) {
  const auto waited = Clock::now() - leaving_since_.try_emplace(rank, Clock::now()).first->second;
  waited < time_to_exit_as_planned ? ranks_.take_all_output(rank) : ranks_.kill(rank);
  return waited < 2 * time_to_exit_as_planned;
}

/// No replacement could join, so each would only use up a restart.
bool Supervisor::must_wait_for_room(const std::vector<Ending>& ended) const {
  const auto ends_the_job = [&](const Ending& end) {
    return !end.exit.ok() && is_beyond_remedy(end, history());
  };
  const auto runs = [&](Rank rank) { return !ranks_.ending_of(rank); };
  return log_->lacked_room() && phase_ == Phase::running && restarts_.left() > 0 &&
         std::ranges::none_of(ended, ends_the_job) && std::ranges::any_of(live_, runs);
}

/// A lost host's ranks may still run, and may be the larger side of a cut.
bool Supervisor::leaves_a_majority(const std::vector<Rank>& lost, const std::vector<Rank>& ended) {
  using Kind = membership::Stance::Kind;
  const membership::Job* const job = log_->job();
  if (lost.empty() || job == nullptr || job->is_done()) return true;
  const wire::Majority count = count_side(*job, [&](const wire::Member& process) {
    const Rank rank = process.rank;
    if (!job->holds(process) || std::ranges::count(lost, rank) > 0)
      return membership::Stance{Kind::apart};
    if (!live_.contains(rank) || std::ranges::count(ended, rank) > 0)
      return membership::Stance{Kind::ended};
    return membership::Stance{ranks_.is_silent(rank) ? Kind::apart : Kind::with_us};
  });
  if (count.is_reached()) return true;
  if (recovery_.is_on() && !std::exchange(lacks_a_majority_, true)) {
    say(
        fmt::format("only {} of {} ranks are still heard, and only a majority goes on; start a "
                    "new run, which resumes from the checkpoint folder if there is one",
                    count.heard(), count.counted()));
  }
  return false;
}

/// Ranks that end together get one entry, so that their replacements need only one roll call.
void Supervisor::enter_in_log(const std::vector<Ending>& ended) {
  std::vector<Rank> finished;
  std::vector<Rank> failed;
  std::vector<Rank> lost;
  std::vector<Rank> all;
  for (const Ending& end : ended) {
    all.push_back(end.rank);
    const auto process = predecessor_of(end.rank);
    if (process && !end.exit.ok() && end.cause != Cause::host_lost) {
      log_->retire_process(*process);
      continue;
    }
    (end.exit.ok() ? finished : end.cause == Cause::host_lost ? lost : failed).push_back(end.rank);
  }
  if (!leaves_a_majority(lost, all)) lost.clear();
  const auto retire = [&] {
    log_->retire(failed);
    if (!lost.empty()) log_->retire(lost, membership::Entry::unknown);
  };
  retire();
  if (must_wait_for_room(ended))
    say("the job folder is full or takes no writes; the recovery waits for it");
  while (must_wait_for_room(ended)) {
    std::this_thread::sleep_for(log_period);
    see_to_deadlines(Clock::now());
    retire();
  }
  enter_the_finished(finished);
}

/// A recovery has to know of them at once. So, before their leases end, do the ranks that work
/// on, which may have heard of no close. The wait spares the log in a job that ends together.
void Supervisor::enter_the_finished(const std::vector<Rank>& finished) {
  if (unentered_.empty()) unentered_since_ = Clock::now();
  std::ranges::copy(finished, std::back_inserter(unentered_));
  if (recovery_.is_on() || Clock::now() - unentered_since_ >= time_to_end_together)
    log_->finish(std::exchange(unentered_, {}));
}

}  // namespace landfall::launch
