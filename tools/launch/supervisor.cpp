#include "launch/supervisor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>
#include <utility>

#include "bootstrap/secret.hpp"
#include "launch/end_watch.hpp"
#include "launch/signal_queue.hpp"
#include "launch/surveyor.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// Every rank hears of a failure within this time, and may want to say so or save its work.
constexpr auto time_to_report = 10s;
constexpr auto time_to_terminate = 2s;
constexpr auto pause_for_input = 10ms;
/// The rank that aborts the job has this long to give the cause.
constexpr auto time_to_abort = 1s;
constexpr auto log_period = 100ms;
/// The ranks that fail after these most likely do so because of them.
constexpr unsigned failures_named = 8;

/// Of a rank's process.
struct End {
  Rank rank;
  Exit exit;
  bool was_retired = false;   ///< By the keeper or the user, while it still ran.
  bool was_shut_out = false;  ///< A restart that never got back into the job.

  [[nodiscard]] std::string describe() const {
    return fmt::format("rank {} {}", rank,
                       was_retired ? "is out of the job's reach, or was retired" : exit.describe());
  }
};

class Supervisor {
 public:
  Supervisor(RankSet& ranks, const Supervision& supervision)
      : ranks_(ranks),
        start_(supervision.start),
        log_(supervision.log),
        move_to_spare_(supervision.move_to_spare),
        recovery_(supervision.recovery),
        restarts_(recovery_.restarts) {
    if (restarts_ > 0) surveyor_.emplace(ranks, supervision.location);
    if (supervision.await_end) end_watch_.emplace(ranks, supervision.await_end);
  }

  int run() {
    const bool has_started_all = start_ranks();
    for (collect_exits(); !live_.empty(); collect_exits()) {
      if (phase_ == Phase::reporting && only_stopped_ranks_remain()) escalate();
      if (surveyor_) end_hung_ranks();
      std::optional<Clock::time_point> wake_at = surveyor_ ? surveyor_->next_due() : deadline_;
      if (end_watch_) {
        wake_at =
            std::min(end_watch_->look_after(live_), wake_at.value_or(Clock::time_point::max()));
      }
      if (log_ != nullptr)
        wake_at = std::min(Clock::now() + log_period, wake_at.value_or(Clock::time_point::max()));
      if (!ranks_.flush_inputs()) wake_at = Clock::now() + pause_for_input;
      for (const int number : signals_.take(wake_at)) handle_signal(number);
      if (deadline_ && Clock::now() >= *deadline_) escalate();
    }
    judge_the_retired();
    await_proxies();
    if (failures_ > failures_named) {
      say(fmt::format("{} more ranks failed", failures_ - failures_named));
    }
    return exit_code_ == 0 && !has_started_all ? 128 + interrupted_by_ : exit_code_;
  }

 private:
  enum class Phase : std::uint8_t { running, reporting, terminating, killing };

  /// On another thread, since the job must be handled even while nobody reads the errors.
  void say(const std::string& message) {
    said_ = std::async(std::launch::async, [message, earlier = std::move(said_)]() mutable {
      if (earlier.valid()) earlier.get();
      print_whole(stderr, "landfall: " + message + '\n');
    });
  }

  /// False if a signal has ended the job first.
  bool start_ranks() {
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      for (const int number : signals_.take(Clock::now())) handle_signal(number);
      if (interrupted_by_ != 0) return false;
      start_(rank);
      live_.insert(rank);
    }
    return true;
  }

  /// The command that started a remote rank may have work to do after it, such as fetching results.
  void await_proxies() {
    std::optional<Clock::time_point> deadline = Clock::now() + time_to_report;
    for (;;) {
      const bool has_present = collect_proxies();
      if (!has_present && !ranks_.has_earlier_proxies()) return;
      const bool is_needed = has_present && exit_code_ == 0 && interrupted_by_ == 0;
      if (!deadline && !is_needed) break;
      if (deadline && Clock::now() >= *deadline) {
        if (!is_needed) break;
        say("every rank has finished; waiting for ssh or --remote-start to exit, which a process "
            "that has kept a rank's output open can prevent");
        deadline.reset();
      }
      for (const int number : signals_.take(deadline)) {
        if (number == SIGCHLD || number == SIGUSR1 || number == SIGUSR2 || number == SIGTSTP) {
          handle_signal(number);
        } else {
          if (exit_code_ == 0) exit_code_ = 128 + number;
          deadline = Clock::now();
        }
      }
    }
    say("ending ssh or --remote-start, which has outlived its rank");
  }

  /// True while that of some rank's last process runs.
  bool collect_proxies() {
    bool has_present = false;
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      if (retired_.contains(rank)) continue;
      if (!ranks_.started(rank) || !ranks_.process(rank).is_regarded_as_ended()) continue;
      const std::optional<Exit> exit = ranks_.process(rank).own_exit();
      has_present = has_present || !exit;
      if (!exit || exit->ok() || exit_code_ != 0) continue;
      exit_code_ = exit->code;
      say(fmt::format("rank {} finished, but the command that started it {}", rank,
                      exit->describe()));
    }
    return has_present;
  }

  void end_hung_ranks() {
    for (const Rank rank : surveyor_->find_hung_ranks()) {
      if (!live_.contains(rank)) continue;
      // From afar, a bad link or a leftover at the rank's port looks the same.
      if (ranks_.is_remote(rank)) {
        ranks_.end_if_stopped(rank);
        continue;
      }
      say(fmt::format("rank {} does not answer, and the job has lost it or waits for it; ending it",
                      rank));
      ranks_.process(rank).signal(SIGKILL);
    }
  }

  void collect_exits() {
    std::vector<End> ended;
    for (const Rank rank : live_) {
      if (const auto exit = ranks_.process(rank).wait_for(0ms)) ended.push_back({rank, *exit});
    }
    // Of ranks found dead together, one that a signal ended is the likelier cause.
    std::stable_partition(ended.begin(), ended.end(),
                          [](const End& end) { return end.exit.signal != 0; });
    if (log_ != nullptr) {
      // Only now, since an abort is entered before any rank exits for it.
      log_->refresh();
      for (End& end : ended) end.was_shut_out = is_shut_out(end.rank);
      if (log_->history().abort() && phase_ < Phase::terminating) handle_abort();
      if (recovery_.is_on() && phase_ == Phase::running) add_the_cut_off(ended);
      enter_in_log(ended);
    }
    for (const End& end : ended) handle_exit(end);
    if (log_ != nullptr && log_->job() != nullptr && phase_ == Phase::running) end_latecomers();
  }

  /// Whether the rank's process has not entered the log, and a view has begun without it.
  [[nodiscard]] bool is_shut_out(Rank rank) const {
    if (log_->job() == nullptr) return false;
    const membership::Roster& places = log_->job()->view().places;
    return rank < places.size() && places[rank].is_vacancy() && log_->job()->is_open(rank) &&
           !log_->is_retired_by_others(rank);
  }

  /// Once the members of the last view have exited, a restarted rank has no job left to join.
  void end_latecomers() {
    if (may_have_more_stages() ||
        !std::ranges::all_of(live_, [this](Rank rank) { return is_shut_out(rank); })) {
      return;
    }
    for (const Rank rank : std::set(live_)) {
      say(fmt::format("the job has ended before rank {} could rejoin it", rank));
      dismiss(rank, {});
      leave_out(rank, {});
    }
  }

  void dismiss(Rank rank, const Exit& exit) {
    if (!ranks_.is_remote(rank)) return ranks_.process(rank).signal(SIGKILL);
    // Its ssh may carry other ranks' connections.
    ranks_.process(rank).regard_as_ended(exit);
    ranks_.hang_up(rank);
  }

  void handle_abort() {
    const membership::Entry& abort = *log_->history().abort();
    const wire::Member& caller = abort.members.at(0);
    // A rank gives the cause itself.
    say(caller.is_vacancy() ? "the job is aborted: " + abort.text
                            : fmt::format("rank {} has aborted the job", caller.rank));
    if (exit_code_ == 0) exit_code_ = static_cast<int>(abort.number);
    phase_ = Phase::terminating;
    surveyor_.reset();
    deadline_ = Clock::now() + time_to_abort;
  }

  /// The keeper retires a rank long before ssh gives up on its host.
  void add_the_cut_off(std::vector<End>& ended) {
    for (const Rank rank : live_) {
      if (!log_->is_retired_by_others(rank)) continue;
      // How it ends no longer matters, even if that is with 0 or with an unheard failure.
      std::erase_if(ended, [&](const End& end) { return end.rank == rank; });
      const Exit exit{.code = EXIT_FAILURE};
      ended.push_back({rank, exit, /*was_retired=*/true});
      dismiss(rank, exit);
    }
  }

  /// Ranks that end together get one entry, so that their replacements need only one roll call.
  void enter_in_log(const std::vector<End>& ended) {
    std::vector<Rank> finished;
    std::vector<Rank> failed;
    for (const End& end : ended) (end.exit.ok() ? finished : failed).push_back(end.rank);
    log_->retire(failed);
    // Only a replacement, or a view after a failure, has to know of these.
    if (recovery_.is_on()) log_->finish(finished);
  }

  /// False if the new process cannot start.
  bool start_again(Rank rank) {
    if (surveyor_) surveyor_->note_restart(rank);
    try {
      ranks_.restart(rank);
      return true;
    } catch (const std::system_error& error) {
      say(error.what());
      return false;
    }
  }

  bool restart(const End& end) {
    if (restarts_ == 0) return false;
    say(fmt::format("{}; restarting it ({} restarts left)", end.describe(), --restarts_));
    // With no restart left, ending a rank would only end the job.
    if (restarts_ == 0) surveyor_.reset();
    return start_again(end.rank);
  }

  bool move(const End& end) {
    const auto host = move_to_spare_ ? move_to_spare_(end.rank) : std::nullopt;
    if (!host) return false;
    say(fmt::format("{}; moving it to the spare host {}", end.describe(), *host));
    return start_again(end.rank);
  }

  void leave_out(Rank rank, const Exit& exit) {
    log_->give_up(rank);
    retired_.emplace(rank, std::pair(exit, log_->job()));
    live_.erase(rank);
    ranks_.hang_up(rank);
  }

  bool go_on_without(const End& end) {
    const std::size_t others = ranks_.size() - retired_.size() - 1;
    if (recovery_.min_ranks == 0 || others < recovery_.min_ranks) return false;
    say(fmt::format("{}; the job goes on with {} ranks", end.describe(), others));
    leave_out(end.rank, end.exit);
    return true;
  }

  /// A script names its stages, and may have more to do after each. That of a single rank need not
  /// name them.
  [[nodiscard]] bool may_have_more_stages() const {
    return log_->job()->stage() != bootstrap::hash_of_stage("") || log_->job()->size() == 1;
  }

  /// Whether the ranks have nothing left to do but exit.
  [[nodiscard]] bool is_work_done() const {
    return log_->job()->is_done() && !may_have_more_stages();
  }

  /// A program that fails by itself has something to say, which a restart would hide.
  bool excuse(const End& end, bool is_host_lost) {
    const bool was_killed = end.exit.code == 128 + SIGKILL || end.exit.code == 128 + SIGTERM;
    if (!was_killed && !end.was_retired && !is_host_lost && !end.was_shut_out) return false;
    say(end.describe() + ", after the job's work was done");
    leave_out(end.rank, {});
    return true;
  }

  /// A restart on a host that is lost would only fail again, so it is the last resort.
  bool recover_from(const End& end) {
    // Until the job has started, the others look for every rank where the hosts file has it.
    if (log_ == nullptr || log_->job() == nullptr) return restart(end);
    // ssh may still reach a host from which a restarted rank cannot reach the job.
    const bool is_host_lost = ranks_.is_remote(end.rank) &&
                              (end.was_retired || end.was_shut_out ||
                               (end.exit.code == no_connection && !ranks_.farewell_of(end.rank)));
    if (is_work_done()) return excuse(end, is_host_lost);
    return (!is_host_lost && restart(end)) || move(end) || go_on_without(end) ||
           (is_host_lost && restart(end));
  }

  /// A rank may fail so late that the others finish without noticing, and its part is then missing.
  void judge_the_retired() {
    for (const auto& [rank, retirement] : retired_) {
      const auto& [exit, job] = retirement;
      const membership::Roster& places = job->view().places;
      if (exit_code_ != 0 || rank >= places.size() || places[rank].is_vacancy()) continue;
      if (exit.ok() || (job->is_done() && job != log_->job())) continue;
      say(fmt::format("rank {} failed in the job's last view, so its work may be missing", rank));
      exit_code_ = exit.code;
    }
  }

  void handle_exit(const End& end) {
    const auto& [rank, exit, was_retired, was_shut_out] = end;
    const bool could_help = !exit.ok() && exit.code != LANDFALL_EXIT_UNHEARD_FAILURE;
    if (could_help && phase_ == Phase::running && recover_from(end)) return;
    live_.erase(rank);
    ranks_.hang_up(rank);
    if (exit.ok()) return;
    if (exit_code_ == 0) exit_code_ = exit.code;
    const bool our_doing = interrupted_by_ != 0 || phase_ > Phase::reporting;
    if (!our_doing && ++failures_ <= failures_named) {
      say(end.describe());
    }
    if (phase_ == Phase::running) escalate();
  }

  void handle_signal(int number) {
    switch (number) {
      case SIGCHLD:
        break;
      case SIGUSR1:
      case SIGUSR2:
        ranks_.pass_on(number);
        break;
      case SIGTSTP:
        ranks_.signal_all(SIGSTOP);
        std::raise(SIGSTOP);
        ranks_.signal_all(SIGCONT);
        break;
      default:
        pass_on_and_wake(number);
        if (std::exchange(interrupted_by_, number) != 0 || phase_ == Phase::running) escalate();
    }
  }

  /// A stopped rank could not act on the signal, and a stopped ssh could not carry it.
  void pass_on_and_wake(int number) {
    ranks_.pass_on(number);
    ranks_.pass_on(SIGCONT);
    ranks_.signal_all(SIGCONT);
  }

  /// Moves one step toward the end of the job.
  void escalate() {
    if (phase_ == Phase::running) {
      phase_ = Phase::reporting;
      surveyor_.reset();
      deadline_ = Clock::now() + time_to_report;
    } else if (phase_ == Phase::reporting) {
      phase_ = Phase::terminating;
      deadline_ = Clock::now() + time_to_terminate;
      say(live_.size() == 1 ? fmt::format("ending rank {}", *live_.begin())
                            : fmt::format("ending the {} ranks that remain", live_.size()));
      pass_on_and_wake(SIGTERM);
    } else {
      phase_ = Phase::killing;
      deadline_.reset();
      ranks_.signal_all(SIGKILL);
    }
  }

  [[nodiscard]] bool only_stopped_ranks_remain() const {
    return std::ranges::all_of(live_, [&](Rank rank) { return ranks_.process(rank).stopped(); });
  }

  std::future<void> said_;
  SignalQueue signals_{{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2}};
  RankSet& ranks_;
  std::function<void(Rank)> start_;
  LaunchLog* log_;
  std::function<std::optional<std::string>(Rank)> move_to_spare_;
  Recovery recovery_;
  unsigned restarts_;
  std::optional<Surveyor> surveyor_;  // Only while a rank can be replaced.
  std::optional<EndWatch> end_watch_;
  std::set<Rank> live_;
  /// The job goes on without these. Each has the stage that was the newest when it failed.
  std::map<Rank, std::pair<Exit, const membership::Job*>> retired_;
  Phase phase_ = Phase::running;
  std::optional<Clock::time_point> deadline_;
  int interrupted_by_ = 0;
  unsigned failures_ = 0;
  int exit_code_ = 0;
};

}  // namespace

int supervise(RankSet& ranks, const Supervision& supervision) {
  return Supervisor(ranks, supervision).run();
}

}  // namespace landfall::launch
