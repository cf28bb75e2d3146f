#include "launch/supervisor/supervisor.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "launch/pool/pool.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// Every rank hears of a failure within this time, and may want to say so or save its work.
constexpr auto time_to_report = 10s;
constexpr auto time_to_terminate = 2s;
/// A killed rank on another host is waited for until that has brought no output for so long.
constexpr auto time_for_output = 1s;

}  // namespace

bool must_be_joined(Rank size, const Environment& given, const Command& command) {
  const std::string line = fmt::to_string(fmt::join(command, " "));
  const auto has = [&](const char* words) { return line.find(words) != std::string::npos; };
  const bool is_a_tool = has("landfall replay ") || has("landfall bench ");
  return size > 1 && (given.contains("LANDFALL_STAGE") || (is_a_tool && !has("LANDFALL_SIZE=")));
}

Supervisor::Supervisor(Ranks& ranks, const Supervision& supervision)
    : signals_(signals_of_a_job(supervision.is_under_slurm)),
      is_under_slurm_(supervision.is_under_slurm),
      ranks_(ranks),
      start_(supervision.start),
      log_(supervision.log),
      mend_folder_(supervision.mend_folder),
      pool_(supervision.pool),
      founders_(supervision.founders),
      on_roster_(supervision.on_roster),
      save_(supervision.save),
      recovery_(supervision.recovery),
      demands_{recovery_.min_ranks, supervision.must_be_joined, recovery_.is_on()},
      restarts_(recovery_.restarts) {
  if (log_ != nullptr) log_->while_waiting(std::bind_front(&Supervisor::wait_for_log, this));
  if (save_) recall(supervision.kept);
  if (!ranks_.are_remote()) witness_.emplace();
}

Supervisor::~Supervisor() {
  if (log_ != nullptr) log_->while_waiting({});
}

int Supervisor::run() {
  if (!has_started_all_) has_started_all_ = start_ranks();
  for (collect_exits(); !live_.empty(); collect_exits()) {
    if (pool_ != nullptr) look_at(*pool_);
    remember();
    if (phase_ == Phase::reporting && stops_.are_all_stopped(live_)) escalate();
    end_stopped_ranks();
    if (log_ != nullptr) ranks_.await_silent_hosts(log_->awaits_copies());
    if (phase_ < Phase::terminating && ranks_.has_refused_to_finish()) end_for_lost_output();
    const Clock::time_point wake_at =
        std::min(Clock::now() + log_period, deadline_.value_or(Clock::time_point::max()));
    see_to_deadlines(wake_at);
  }
  remember();
  if (pool_ != nullptr) pool_->close();
  if (ranks_.has_refused_to_finish()) return EXIT_FAILURE;
  // A signal for all of the job's processes may have reached the ranks first.
  deadline_.reset();
  see_to_deadlines(Clock::now());
  demands_.signal = interrupted_by_ == 0 && closes_at_work_ ? SIGTERM : interrupted_by_;
  for (const Ending& end : endings_) {
    demands_.must_be_joined |= end.notes.has(bootstrap::Note::saw_a_lone_tool) &&
                               ranks_.size() > 1 && history().jobs().empty();
  }
  const JobStatus status = status_of(endings_, history(), demands_);
  if (!status.reason.empty()) say(status.reason);
  if (failures_ > failures_named) {
    say(fmt::format("{} more ranks failed", failures_ - failures_named));
  }
  return status.code;
}

void Supervisor::each_page(auto visit) {
  visit("has started", has_started_all_);
  visit("phase", phase_);
  visit("closes at work", closes_at_work_);
  visit("restarts", restarts_);
  visit("progress", progress_);
  visit("resumed", resumes_);
  visit("interrupted by", interrupted_by_);
  visit("failures", failures_);
  visit("in hand", in_hand_);
  visit("retirements", log_->own_retirements());
}

void Supervisor::recall(const Notebook& kept) {
  const auto recall_set = [&](const char* name, std::set<Rank>& set) {
    wire::RankSet ranks;
    kept.get(name, ranks);
    for (const Rank rank : ranks.ranks()) set.insert(rank);
  };
  recall_set("live", live_);
  recall_set("left out", left_out_);
  each_page([&](const char* name, auto& value) { kept.get(name, value); });
  for (Ending end; kept.get(page_of("ending", endings_.size()), end);) endings_.push_back(end);
  kept_endings_ = endings_.size();
  if (phase_ != Phase::running) deadline_ = Clock::now() + time_to_terminate;
}

void Supervisor::remember() {
  if (!save_) return;
  Notebook notebook;
  if (pool_ != nullptr) pool_->remember(notebook);
  notebook.put("live", wire::RankSet(std::vector(live_.begin(), live_.end())));
  notebook.put("left out", wire::RankSet(std::vector(left_out_.begin(), left_out_.end())));
  each_page([&](const char* name, const auto& value) { notebook.put(name, value); });
  for (; kept_endings_ < endings_.size(); ++kept_endings_)
    notebook.put(page_of("ending", kept_endings_), endings_[kept_endings_]);
  if (!save_(std::move(notebook)) && interrupted_by_ == 0) interrupt(SIGTERM);
}

bool Supervisor::is_recovering() const { return phase_ == Phase::running && interrupted_by_ == 0; }

void Supervisor::look_at(Pool& pool) {
  for (const Rank rank : pool.look(*log_, {live_, left_out_, is_recovering()})) {
    left_out_.erase(rank);
    live_.insert(rank);
  }
  // Once ranks have begun to finish, the few that are left only seem to be most of the job.
  const membership::Job* const job = newest_stage();
  const auto has_finished = [&](const wire::Member& each) {
    return !each.is_vacancy() && !job->holds(each) && job->is_in_view(each) &&
           !job->has_dismissed(each.life);
  };
  closes_at_work_ = pool.is_closing() && (closes_at_work_ || job == nullptr ||
                                          std::ranges::none_of(job->roster(), has_finished));
  if (pool.is_closed() && interrupted_by_ == 0) interrupt(SIGTERM);
}

/// The process in hand, if the rank has a successor, which the log may name already.
std::optional<wire::Member> Supervisor::predecessor_of(Rank rank) const {
  return pool_ != nullptr ? pool_->predecessor_of(rank) : std::nullopt;
}

/// False if a signal has ended the job first.
bool Supervisor::start_ranks() {
  for (Rank rank = founders_; rank < ranks_.size(); ++rank) left_out_.insert(rank);
  for (Rank rank = 0; rank < std::min(founders_, ranks_.size()); ++rank) {
    for (const int number : signals_.take(Clock::now())) handle_signal(number);
    if (interrupted_by_ != 0) return false;
    start_(rank);
    live_.insert(rank);
  }
  return true;
}

void Supervisor::end_stopped_ranks() {
  const membership::Job* const job = newest_stage();
  const bool can_replace =
      is_recovering() && restarts_.left() > 0 && (job == nullptr || !job->is_past_its_work());
  const bool have_some_ended = live_.size() + left_out_.size() < ranks_.size();
  const StoppedRanks::Situation situation{job, can_replace, have_some_ended,
                                          log_ != nullptr && log_->misses_a_part()};
  for (const auto& [rank, why] : stops_.look(live_, situation)) {
    say(why);
    ranks_.kill(rank);
  }
}

void Supervisor::end_for_lost_output() {
  say("not all of the output could be written, so the job may not finish, and any checkpoint in a "
      "folder stays");
  phase_ = Phase::reporting;
  escalate();
}

const membership::Job* Supervisor::newest_stage() const {
  return log_ != nullptr ? log_->job() : nullptr;
}

/// What cannot wait for the job folder. It sleeps until then, or until a signal comes.
void Supervisor::see_to_deadlines(Clock::time_point wake_at) {
  for (const int number : signals_.take(wake_at)) handle_signal(number);
  if (deadline_ && Clock::now() >= *deadline_) escalate();
}

const membership::History& Supervisor::history() const {
  static const membership::History none;
  return log_ != nullptr ? log_->history() : none;
}

void Supervisor::handle_signal(int number) {
  switch (number) {
    case SIGCHLD:
      break;
    case SIGTSTP:
      if (!is_under_slurm_) pause_job();
      break;
    case SIGHUP:
    case SIGINT:
    case SIGQUIT:
    case SIGTERM:
      if (!save_) interrupt(number);
      break;
    default:
      ranks_.pass_on(number, /*ends_the_job=*/false);
  }
}

void Supervisor::interrupt(int number) {
  if (phase_ == Phase::killing) kill_ranks();
  const bool have_it = number == SIGTERM && witness_ && witness_->has_got(number);
  pass_on_and_wake(have_it ? SIGCONT : number);
  const bool is_repeated = std::exchange(interrupted_by_, number) != 0;
  if (!is_under_slurm_ && (phase_ == Phase::running || (is_repeated && !live_.empty()))) escalate();
}

void Supervisor::pause_job() {
  if (ranks_.are_remote())
    return say("Ctrl-Z is ignored, since the ranks on other hosts need this process");
  ranks_.pass_on(SIGSTOP, /*ends_the_job=*/false);
  std::raise(SIGSTOP);
  ranks_.pass_on(SIGCONT, /*ends_the_job=*/false);
}

/// A stopped rank could not act on the signal.
void Supervisor::pass_on_and_wake(int number) {
  ranks_.pass_on(number, /*ends_the_job=*/true);
  ranks_.pass_on(SIGCONT, /*ends_the_job=*/false);
}

/// Moves one step toward the end of the job.
void Supervisor::escalate() {
  if (phase_ == Phase::running) {
    phase_ = Phase::reporting;
    deadline_ = Clock::now() + time_to_report;
  } else if (phase_ == Phase::reporting) {
    phase_ = Phase::terminating;
    deadline_ = Clock::now() + time_to_terminate;
    say(live_.size() == 1 ? fmt::format("ending rank {}", *live_.begin())
                          : fmt::format("ending the {} ranks that remain", live_.size()));
    pass_on_and_wake(SIGTERM);
  } else {
    kill_ranks();
  }
}

void Supervisor::kill_ranks() {
  phase_ = Phase::killing;
  deadline_ = Clock::now() + time_for_output;
  ranks_.pass_on(SIGKILL, /*ends_the_job=*/true);
}

int supervise(Ranks& ranks, const Supervision& supervision) {
  return Supervisor(ranks, supervision).run();
}

}  // namespace landfall::launch
