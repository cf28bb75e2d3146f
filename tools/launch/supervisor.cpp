#include "launch/supervisor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>
#include <utility>

#include "bootstrap/environment.hpp"
#include "launch/end_watch.hpp"
#include "launch/job_status.hpp"
#include "launch/signal_queue.hpp"
#include "launch/surveyor.hpp"
#include "membership/electorate.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Cause = Ending::Cause;
using Remedy = Ending::Remedy;

/// Every rank hears of a failure within this time, and may want to say so or save its work.
constexpr auto time_to_report = 10s;
constexpr auto time_to_terminate = 2s;
constexpr auto pause_for_input = 10ms;
/// The rank that aborts the job has this long to give the cause.
constexpr auto time_to_abort = 1s;
/// The connection to a rank that has been killed ends once it has brought nothing for so long.
constexpr auto time_for_output = 1s;
constexpr auto log_period = 100ms;
/// A job that is ending waits so long for a job folder that does not answer.
constexpr auto time_for_the_log = 3s;
constexpr auto time_to_end_together = 500ms;
constexpr auto stop_period = 1s;
/// The ranks that fail after these most likely do so because of them.
constexpr unsigned failures_named = 8;

class Supervisor {
 public:
  Supervisor(RankSet& ranks, const Supervision& supervision)
      : ranks_(ranks),
        start_(supervision.start),
        log_(supervision.log),
        gate_(supervision.gate),
        move_to_spare_(supervision.move_to_spare),
        on_roster_(supervision.on_roster),
        recovery_(supervision.recovery),
        demands_{recovery_.min_ranks, supervision.must_be_joined},
        restarts_(recovery_.restarts) {
    if (restarts_ > 0) surveyor_.emplace(ranks, supervision.location);
    if (supervision.hosts) end_watch_.emplace(ranks, *supervision.hosts);
    if (log_ != nullptr) log_->while_waiting(std::bind_front(&Supervisor::wait_for_log, this));
  }
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor() {
    if (log_ != nullptr) log_->while_waiting({});
  }

  int run() {
    const bool has_started_all = start_ranks();
    for (collect_exits(); !live_.empty(); collect_exits()) {
      if (phase_ == Phase::reporting && only_stopped_ranks_remain()) escalate();
      if (surveyor_) end_hung_ranks();
      if (phase_ == Phase::running) end_stopped_leftovers();
      std::optional<Clock::time_point> wake_at = surveyor_ ? surveyor_->next_due() : deadline_;
      if (end_watch_) {
        wake_at =
            std::min(end_watch_->look_after(live_), wake_at.value_or(Clock::time_point::max()));
      }
      if (log_ != nullptr)
        wake_at = std::min(Clock::now() + log_period, wake_at.value_or(Clock::time_point::max()));
      if (gate_ != nullptr) {
        wake_at =
            std::min(gate_->look_after(ranks_, live_), wake_at.value_or(Clock::time_point::max()));
      }
      ranks_.pass_on_receipts();
      if (!ranks_.flush_inputs()) wake_at = Clock::now() + pause_for_input;
      for (const int number : signals_.take(wake_at)) handle_signal(number);
      if (deadline_ && Clock::now() >= *deadline_) escalate();
    }
    const JobStatus status = status_of(endings_, history(), demands_);
    if (!status.reason.empty()) say(status.reason);
    exit_code_ = status.code;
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
    Clock::time_point next_pulse;
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      for (const int number : signals_.take(Clock::now())) handle_signal(number);
      if (interrupted_by_ != 0) return false;
      start_(rank);
      live_.insert(rank);
      if (end_watch_ && Clock::now() >= next_pulse) next_pulse = end_watch_->look_after(live_);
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
      if (left_out_.contains(rank)) continue;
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

  /// Nobody is left to lose such ranks. Looks are counted, in case the whole job was stopped.
  void end_stopped_leftovers() {
    if (live_.size() + left_out_.size() == ranks_.size() || Clock::now() < next_look_for_stops_)
      return;
    next_look_for_stops_ = Clock::now() + stop_period;
    const auto groups =
        end_watch_ ? std::set<pid_t>() : groups_with_a_stopped_process(/*must_have_a_node=*/true);
    const bool are_all_stopped = std::ranges::all_of(live_, [&](Rank rank) {
      if (end_watch_) return end_watch_->is_stopped(rank);
      const pid_t own = ranks_.process(rank).pid();
      return ranks_.process(rank).stopped() || groups.contains(own) ||
             is_stopped_below(own, ranks_.notes_of(rank).process);
    });
    stopped_for_ = are_all_stopped ? stopped_for_ + stop_period : Clock::duration{};
    // A host's word may be a few seconds old.
    if (!are_all_stopped || stopped_for_ <= bootstrap::peer_timeout_from_environment() + 3s) return;
    stopped_for_ = {};
    say("only stopped ranks are left; ending them");
    for (const Rank rank : live_)
      end_watch_ ? ranks_.end_if_stopped(rank) : ranks_.process(rank).signal(SIGKILL);
  }

  /// What cannot wait for the job folder.
  void see_to_deadlines() {
    for (const int number : signals_.take(Clock::now())) handle_signal(number);
    if (deadline_ && Clock::now() >= *deadline_) escalate();
  }

  /// Only a recovery, and the proof of one, need the log.
  bool wait_for_log(Clock::duration waited) {
    see_to_deadlines();
    if (waited < time_for_the_log) return true;
    if (waited == time_for_the_log) say("the job folder does not answer");
    bool have_all_ended = true;
    bool has_one_failed =
        std::ranges::any_of(endings_, [](const Ending& end) { return !end.exit.ok(); });
    for (const Rank rank : live_) {
      const std::optional<Exit> exit = ranks_.process(rank).wait_for(0ms);
      have_all_ended = have_all_ended && exit;
      has_one_failed = has_one_failed || (exit && !exit->ok());
    }
    return phase_ == Phase::running && (has_one_failed ? recovery_.is_on() : !have_all_ended);
  }

  [[nodiscard]] const membership::History& history() const {
    static const membership::History none;
    return log_ != nullptr ? log_->history() : none;
  }

  [[nodiscard]] Ending ending_of(Rank rank, const Exit& exit) const {
    const bool is_host_lost =
        exit.code == no_connection && ranks_.is_remote(rank) && !ranks_.farewell_of(rank);
    return {.rank = rank,
            .exit = exit,
            .cause = is_host_lost ? Cause::host_lost : Cause::exit,
            .notes = ranks_.notes_of(rank)};
  }

  void collect_exits() {
    std::vector<Ending> ended;
    for (const Rank rank : live_) {
      if (const auto exit = ranks_.process(rank).wait_for(0ms))
        ended.push_back(ending_of(rank, *exit));
    }
    // Of ranks found dead together, one that a signal ended is the likelier cause.
    std::stable_partition(ended.begin(), ended.end(),
                          [](const Ending& end) { return end.exit.signal != 0; });
    // Only now, since an abort is entered before any rank exits for it.
    if (log_ != nullptr) log_->refresh();
    if (phase_ < Phase::terminating) look_for_abort(ended);
    if (log_ != nullptr) {
      // ssh may still reach a host from which a restarted rank cannot reach the job.
      for (Ending& end : ended) {
        if (end.cause == Cause::exit && is_shut_out(end.rank)) end.cause = Cause::shut_out;
      }
      if (phase_ == Phase::running) add_the_retired(ended);
      for (Ending& end : ended) end.locate_in(history());
      enter_in_log(ended);
    }
    for (const Ending& end : ended) handle_exit(end);
    if (log_ == nullptr || log_->job() == nullptr || phase_ != Phase::running) return;
    const std::pair roster(log_->job(), log_->job()->changes());
    if (on_roster_ && std::exchange(told_roster_, roster) != roster && !live_.empty())
      on_roster_(log_->job()->roster());
    end_latecomers();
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
    if (may_be_part_of_a_script(*log_->job()) ||
        !std::ranges::all_of(live_, [this](Rank rank) { return is_shut_out(rank); })) {
      return;
    }
    for (const Rank rank : std::set(live_)) {
      say(fmt::format("the job has ended before rank {} could rejoin it", rank));
      dismiss(rank, {});
      leave_out(rank);
    }
  }

  void dismiss(Rank rank, const Exit& exit) {
    if (!ranks_.is_remote(rank)) return ranks_.process(rank).signal(SIGKILL);
    // Its ssh may carry other ranks' connections.
    ranks_.process(rank).regard_as_ended(exit);
    ranks_.hang_up(rank);
  }

  /// A rank's note stands in for a log that it could not write.
  void look_for_abort(const std::vector<Ending>& ended) {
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
    surveyor_.reset();
    deadline_ = Clock::now() + time_to_abort;
  }

  /// A retired process may be stopped or cut off for good, so nothing waits for its exit.
  void add_the_retired(std::vector<Ending>& ended) {
    for (const Rank rank : live_) {
      if (!log_->is_retired_by_others(rank)) continue;
      // How it ends no longer matters, even if that is with 0 or with an unheard failure.
      std::erase_if(ended, [&](const Ending& end) { return end.rank == rank; });
      const Exit exit{.code = EXIT_FAILURE};
      ended.push_back({rank, exit, Cause::retired});
      dismiss(rank, exit);
    }
  }

  /// No replacement could join, so each would only use up a restart.
  [[nodiscard]] bool must_wait_for_room(const std::vector<Ending>& ended) const {
    const auto ends_the_job = [&](const Ending& end) {
      return !end.exit.ok() && is_beyond_remedy(end, history());
    };
    const auto runs = [&](Rank rank) { return !ranks_.process(rank).wait_for(0ms); };
    return log_->lacked_room() && phase_ == Phase::running && restarts_ > 0 &&
           std::ranges::none_of(ended, ends_the_job) && std::ranges::any_of(live_, runs);
  }

  /// A lost host's ranks may still run, and may be the larger side of a cut.
  [[nodiscard]] bool leaves_a_majority(const std::vector<Rank>& lost,
                                       const std::vector<Rank>& ended) {
    using Kind = membership::Stance::Kind;
    const membership::Job* const job = log_->job();
    if (lost.empty() || job == nullptr || job->is_done()) return true;
    const wire::Majority count = count_side(*job, [&](const wire::Member& process) {
      const Rank rank = process.rank;
      if (!job->holds(process) || std::ranges::count(lost, rank) > 0)
        return membership::Stance{Kind::apart};
      if (!live_.contains(rank) || std::ranges::count(ended, rank) > 0)
        return membership::Stance{Kind::ended};
      return membership::Stance{end_watch_ && end_watch_->is_silent(rank) ? Kind::apart
                                                                          : Kind::with_us};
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
  void enter_in_log(const std::vector<Ending>& ended) {
    std::vector<Rank> finished;
    std::vector<Rank> failed;
    std::vector<Rank> lost;
    std::vector<Rank> all;
    for (const Ending& end : ended) {
      all.push_back(end.rank);
      (end.exit.ok()                   ? finished
       : end.cause == Cause::host_lost ? lost
                                       : failed)
          .push_back(end.rank);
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
      see_to_deadlines();
      retire();
    }
    enter_the_finished(finished);
  }

  /// A recovery has to know of them at once. So, before their leases end, do the ranks that work
  /// on, which may have heard of no close. The wait spares the log in a job that ends together.
  void enter_the_finished(const std::vector<Rank>& finished) {
    if (unentered_.empty()) unentered_since_ = Clock::now();
    std::ranges::copy(finished, std::back_inserter(unentered_));
    if (recovery_.is_on() || Clock::now() - unentered_since_ >= time_to_end_together)
      log_->finish(std::exchange(unentered_, {}));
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

  bool restart(const Ending& end) {
    if (restarts_ == 0) return false;
    say(fmt::format("{}; restarting it ({} restarts left)", end.describe(), --restarts_));
    // With no restart left, ending a rank would only end the job.
    if (restarts_ == 0) surveyor_.reset();
    return start_again(end.rank);
  }

  bool move(const Ending& end, bool is_host_lost) {
    const auto host = move_to_spare_ ? move_to_spare_(end.rank, is_host_lost) : std::nullopt;
    if (!host) return false;
    say(fmt::format("{}; moving it to the spare host {}", end.describe(), *host));
    return start_again(end.rank);
  }

  void leave_out(Rank rank) {
    log_->give_up(rank);
    left_out_.insert(rank);
    live_.erase(rank);
    ranks_.hang_up(rank);
  }

  bool go_on_without(const Ending& end) {
    const std::size_t others = ranks_.size() - left_out_.size() - 1;
    if (recovery_.min_ranks == 0 || others < recovery_.min_ranks) return false;
    say(live_.size() == 1
            ? end.describe()
            : fmt::format("{}; the job goes on with {} ranks", end.describe(), others));
    leave_out(end.rank);
    return true;
  }

  Remedy recover_from(const Ending& end) {
    const membership::Job* const job = log_ != nullptr ? log_->job() : nullptr;
    const bool is_over = job != nullptr && job->is_done() && !may_be_part_of_a_script(*job);
    // The others may still be writing results that nothing can make again, so they are left to end.
    if (is_over && !end.is_own_failure()) {
      say(end.describe() + ", after the final commit");
      leave_out(end.rank);
      return Remedy::left_out;
    }
    if (is_beyond_remedy(end, history()) || lacks_a_majority_) return Remedy::none;
    // Until the job has started, the others look for every rank where the hosts file has it.
    if (job == nullptr) return restart(end) ? Remedy::restarted : Remedy::none;
    if (is_over) return go_on_without(end) ? Remedy::left_out : Remedy::none;
    // A restart on a host that is lost would only fail again, so it is the last resort.
    const bool is_host_lost = end_watch_ && end.cause != Cause::exit &&
                              (end.cause != Cause::retired || !end_watch_->is_stopped(end.rank));
    if ((!is_host_lost && restart(end)) || move(end, is_host_lost)) return Remedy::restarted;
    if (go_on_without(end)) return Remedy::left_out;
    return is_host_lost && restart(end) ? Remedy::restarted : Remedy::none;
  }

  void handle_exit(Ending end) {
    if (interrupted_by_ != 0 || phase_ > Phase::reporting) end.cause = Cause::launcher;
    end.owes_output = gate_ != nullptr && !end.exit.ok() && gate_->is_owed_output(ranks_, end.rank);
    if (!end.exit.ok() && phase_ == Phase::running) end.remedy = recover_from(end);
    endings_.push_back(end);
    if (end.remedy != Remedy::none) return;
    live_.erase(end.rank);
    ranks_.hang_up(end.rank);
    if (end.exit.ok()) return;
    if (end.cause != Cause::launcher && ++failures_ <= failures_named) say(end.describe());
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
        pause_job();
        break;
      default:
        if (phase_ == Phase::killing) ranks_.signal_all(SIGKILL);
        pass_on_and_wake(number);
        if (std::exchange(interrupted_by_, number) != 0 || phase_ == Phase::running) escalate();
    }
  }

  void pause_job() {
    if (end_watch_)
      return say("Ctrl-Z is ignored, since the ranks on other hosts need this process");
    ranks_.signal_all(SIGSTOP);
    std::raise(SIGSTOP);
    ranks_.signal_all(SIGCONT);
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
      kill_ranks();
    }
  }

  /// A remote rank's connection stays for as long as it has output to bring.
  void kill_ranks() {
    const bool is_repeated = std::exchange(phase_, Phase::killing) == Phase::killing;
    deadline_ = Clock::now() + time_for_output;
    if (!is_repeated) ranks_.pass_on(SIGKILL);
    for (const Rank rank : live_) {
      if (!ranks_.is_remote(rank)) continue;
      if (!ranks_.has_more_output(rank) && is_repeated) ranks_.process(rank).signal(SIGKILL);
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
  OutputGate* gate_;
  std::function<std::optional<std::string>(Rank, bool)> move_to_spare_;
  std::function<void(const membership::Roster&)> on_roster_;
  std::pair<const membership::Job*, std::uint64_t> told_roster_;
  Recovery recovery_;
  Demands demands_;
  unsigned restarts_;
  std::optional<Surveyor> surveyor_;  // Only while a rank can be replaced.
  std::optional<EndWatch> end_watch_;
  std::set<Rank> live_;
  std::set<Rank> left_out_;
  std::vector<Rank> unentered_;  ///< They have exited with 0, and the log does not say so yet.
  Clock::time_point unentered_since_;
  std::vector<Ending> endings_;
  Phase phase_ = Phase::running;
  std::optional<Clock::time_point> deadline_;
  Clock::time_point next_look_for_stops_;
  Clock::duration stopped_for_{};
  bool lacks_a_majority_ = false;
  int interrupted_by_ = 0;
  unsigned failures_ = 0;
  int exit_code_ = 0;
};

}  // namespace

int supervise(RankSet& ranks, const Supervision& supervision) {
  return Supervisor(ranks, supervision).run();
}

}  // namespace landfall::launch
