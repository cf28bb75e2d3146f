// The part of `Supervisor` that decides what becomes of a rank whose process has failed.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "launch/pool/pool.hpp"
#include "launch/supervisor/supervisor.hpp"

namespace landfall::launch {
namespace {

constexpr std::chrono::seconds longest_shortage{10};

/// Whether it is for lack of processes, memory or descriptors, or the program is being written.
bool may_pass(const std::system_error& error) {
  constexpr std::array causes{EAGAIN, ENOMEM, ENFILE, EMFILE, ETXTBSY};
  return std::ranges::count(causes, error.code().value()) > 0;
}

}  // namespace

/// A process of a resume may end before it can say so.
bool Supervisor::keeps_a_folder(const Ending& end) const {
  return resumes_ > 0 || end.notes.has(bootstrap::Note::keeps_a_folder);
}

bool Supervisor::is_resume_joining() const {
  return resumes_ > 0 && history().jobs().size() == resumes_;
}

/// Whether no rank is left that a restart could join, but a checkpoint folder is. Each end must
/// have been seen, since a new run's saves would shut out ranks that work on behind a cut.
bool Supervisor::can_resume(const std::vector<Ending>& ended) const {
  // A script that has begun other stages would have to know which to run again.
  if (ended.empty() || !is_recovering() || restarts_.left() == 0 ||
      (pool_ != nullptr && pool_->is_closing()) || history().jobs().size() != 1 + resumes_ ||
      live_.size() + left_out_.size() < ranks_.size())
    return false;
  const membership::Job& job = *log_->job();
  const auto is_final = [&](const Ending& end) {
    return end.exit.ok() || is_beyond_remedy(end, history());
  };
  const auto may_run = [&](const wire::Member& member) {
    return !member.is_vacancy() && job.holds(member);
  };
  // A retired child of this process has been killed, but one on another host may run on.
  const bool may_one_run_on =
      ranks_.are_remote() &&
      std::ranges::count(job.unwitnessed(), job.view().number, &membership::Ousted::view) > 0;
  const bool has_begun = job.view().number > 0 || (resumes_ > 0 && job.holders().empty());
  return has_begun && !job.is_past_its_work() &&
         std::ranges::any_of(ended, std::bind_front(&Supervisor::keeps_a_folder, this)) &&
         std::ranges::none_of(ended, is_final) &&
         std::ranges::none_of(job.view().places, may_run) && !may_one_run_on &&
         std::ranges::all_of(live_, [this](Rank rank) { return ranks_.can_restart(rank); });
}

/// It also takes the place of restarts that are on their way into the old job.
void Supervisor::resume(std::vector<Ending>& ended) {
  restarts_.give_back_those_of_the_view();
  restarts_.spend();
  say(fmt::format("{}, and no rank is left; resuming from the checkpoint folder ({} restarts left)",
                  ended.front().describe(), restarts_.left()));
  for (Ending& end : ended) end.remedy = Remedy::restarted;
  std::ranges::copy(ended, std::back_inserter(endings_));
  log_->retire(std::vector(live_.begin(), live_.end()), membership::Entry::unknown);
  for (const Rank rank : live_) stops_.forget(rank);
  if (pool_ != nullptr) pool_->drop_successors();
  ranks_.resume(++resumes_);
  std::vector<Rank> unstarted;
  for (const Rank rank : live_) {
    if (!start_again(rank)) unstarted.push_back(rank);
  }
  for (const Rank rank : unstarted) handle_exit({rank, {cannot_start}});
}

/// False if the new process cannot start.
bool Supervisor::start_again(Rank rank) {
  stops_.forget(rank);
  if (!short_since_) short_since_ = Clock::now();
  for (;; see_to_deadlines(Clock::now() + log_period)) {
    try {
      ranks_.restart(rank);
      short_since_.reset();
      return true;
    } catch (const std::system_error& error) {
      if (may_pass(error) && is_recovering() && Clock::now() < *short_since_ + longest_shortage)
        continue;
      say(error.what());
      return false;
    }
  }
}

bool Supervisor::restart(const Ending& end) {
  // Those that a resume loses together cost one, as those before it did.
  const bool is_paid = is_resume_joining() && has_paid_for_these_;
  if ((restarts_.left() == 0 && !is_paid) || !ranks_.can_restart(end.rank)) return false;
  if (!is_paid) restarts_.spend();
  has_paid_for_these_ = true;
  say(fmt::format("{}; restarting it ({} restarts left)", end.describe(), restarts_.left()));
  return start_again(end.rank);
}

bool Supervisor::move(const Ending& end, bool is_host_lost) {
  const auto host = ranks_.move(end.rank, is_host_lost);
  if (!host) return false;
  say(fmt::format("{}; moving it to the spare host {}", end.describe(), *host));
  return start_again(end.rank);
}

void Supervisor::leave_out(Rank rank) {
  log_->give_up(rank);
  left_out_.insert(rank);
  live_.erase(rank);
  ranks_.kill(rank);
}

bool Supervisor::go_on_without(const Ending& end) {
  const std::size_t others = ranks_.size() - left_out_.size() - 1;
  if (recovery_.min_ranks == 0 || others < recovery_.min_ranks) return false;
  say(live_.size() == 1 ? end.describe()
                        : fmt::format("{}; the job goes on with {} ranks", end.describe(), others));
  leave_out(end.rank);
  if (end.is_own_failure()) stops_.note_failure(live_);
  return true;
}

/// The others have worked on since a rank left as planned, so they save before the job fails for
/// lack of it.
Ending::Remedy Supervisor::give_up(const Ending& end) {
  const membership::Job* const job = newest_stage();
  if (pool_ == nullptr || job == nullptr || end.cause == Cause::drained ||
      !job->has_left_as_planned(end.rank) || job->holders().empty())
    return Remedy::none;
  say(end.describe());
  pool_->give_up();
  leave_out(end.rank);
  return Remedy::left_out;
}

Ending::Remedy Supervisor::recover_from(const Ending& end) {
  const membership::Job* const job = newest_stage();
  const bool is_over =
      job != nullptr && job->is_past_its_work() && !may_be_part_of_a_script(*job, history());
  // The others may still be writing results that nothing can make again, so they are left to end.
  if (is_over && !end.is_own_failure()) {
    say(end.describe() + (job->is_done() ? ", after the final commit" : ", during `finish`"));
    leave_out(end.rank);
    return Remedy::left_out;
  }
  if (is_beyond_remedy(end, history()) || lacks_a_majority_) return Remedy::none;
  if (pool_ != nullptr && (pool_->is_closing() || pool_->has_given_up())) return give_up(end);
  if (const auto host = pool_ != nullptr ? pool_->hand_over(end.rank) : std::nullopt) {
    stops_.forget(end.rank);
    say(fmt::format("{}; it goes on at {}", end.describe(), *host));
    return Remedy::restarted;
  }
  // Until the job has started, the others look for every rank where the hosts file has it.
  if (job == nullptr) return restart(end) ? Remedy::restarted : Remedy::none;
  if (is_over) return go_on_without(end) ? Remedy::left_out : Remedy::none;
  // A restart on a host that is lost would only fail again, so it is the last resort.
  const bool is_host_lost = !ranks_.is_host_well(end);
  if ((!is_host_lost && restart(end)) || move(end, is_host_lost)) return Remedy::restarted;
  if (go_on_without(end)) return Remedy::left_out;
  if (pool_ != nullptr && pool_->fall_back_on_any_host(*log_, {live_, left_out_}) &&
      move(end, is_host_lost))
    return Remedy::restarted;
  if (is_host_lost && restart(end)) return Remedy::restarted;
  // The work is done without it, and the others' scripts may be fetching the results.
  if (job->is_done() && end.rank < job->workers().size() && job->workers()[end.rank].is_vacancy()) {
    say(end.describe() + ", after the final commit");
    leave_out(end.rank);
    return Remedy::left_out;
  }
  return give_up(end);
}

void Supervisor::handle_exit(Ending end) {
  end.note_signal(interrupted_by_);
  if (interrupted_by_ != 0 || phase_ > Phase::reporting) end.cause = Cause::launcher;
  if (!end.exit.ok() && is_recovering()) {
    stops_.note_end(end, live_, keeps_a_folder(end) && history().jobs().size() == 1 + resumes_);
    end.remedy = recover_from(end);
  }
  endings_.push_back(end);
  if (end.remedy != Remedy::none) return;
  live_.erase(end.rank);
  if (end.exit.ok()) return;
  if (end.cause != Cause::launcher && ++failures_ <= failures_named) say(end.describe());
  if (phase_ != Phase::running || is_under_slurm_) return;
  // The others have no failure to report. They stand at their last save, and any further step would
  // be lost.
  const bool is_closing = pool_ != nullptr && pool_->is_closing();
  end.cause == Cause::drained && !is_closing ? interrupt(SIGTERM) : escalate();
}

}  // namespace landfall::launch
