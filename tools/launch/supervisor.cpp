#include "launch/supervisor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "bootstrap/environment.hpp"
#include "launch/job_status.hpp"
#include "launch/pool.hpp"
#include "launch/printing.hpp"
#include "launch/signal_queue.hpp"
#include "membership/electorate.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Cause = Ending::Cause;
using Remedy = Ending::Remedy;

/// Every rank hears of a failure within this time, and may want to say so or save its work.
constexpr auto time_to_report = 10s;
constexpr auto time_to_terminate = 2s;
/// The rank that aborts the job has this long to give the cause.
constexpr auto time_to_abort = 1s;
/// A killed rank on another host is waited for until that has brought no output for so long.
constexpr auto time_for_output = 1s;
constexpr auto time_to_exit_as_planned = 1s;
constexpr auto log_period = 100ms;
/// A job that is ending waits so long for a job folder that does not answer.
constexpr auto time_for_the_log = 3s;
constexpr auto time_to_end_together = 500ms;
constexpr auto stop_period = 500ms;
/// With the time that it takes to see a stop, any peer has lost the process by then.
constexpr auto stop_beyond_timeout = 2500ms;
/// The ranks that fail after these most likely do so because of them.
constexpr unsigned failures_named = 8;

class Supervisor {
 public:
  Supervisor(Ranks& ranks, const Supervision& supervision)
      : signals_(signals_of_a_job(supervision.is_under_slurm)),
        is_under_slurm_(supervision.is_under_slurm),
        ranks_(ranks),
        start_(supervision.start),
        log_(supervision.log),
        pool_(supervision.pool),
        founders_(supervision.founders),
        on_roster_(supervision.on_roster),
        save_(supervision.save),
        recovery_(supervision.recovery),
        demands_{recovery_.min_ranks, supervision.must_be_joined},
        restarts_(recovery_.restarts) {
    if (log_ != nullptr) log_->while_waiting(std::bind_front(&Supervisor::wait_for_log, this));
    if (save_) recall(supervision.kept);
  }
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor() {
    if (log_ != nullptr) log_->while_waiting({});
  }

  int run() {
    if (!has_started_all_) has_started_all_ = start_ranks();
    for (collect_exits(); !live_.empty(); collect_exits()) {
      if (pool_ != nullptr) look_at(*pool_);
      remember();
      if (phase_ == Phase::reporting && only_stopped_ranks_remain()) escalate();
      if (Clock::now() >= next_look_for_stops_) end_stopped_ranks();
      const Clock::time_point wake_at =
          std::min(Clock::now() + log_period, deadline_.value_or(Clock::time_point::max()));
      for (const int number : signals_.take(wake_at)) handle_signal(number);
      if (deadline_ && Clock::now() >= *deadline_) escalate();
    }
    remember();
    if (pool_ != nullptr) pool_->close();
    demands_.was_cut_short = was_cut_short();
    const JobStatus status = status_of(endings_, history(), demands_);
    if (!status.reason.empty()) say(status.reason);
    if (failures_ > failures_named) {
      say(fmt::format("{} more ranks failed", failures_ - failures_named));
    }
    return status.code == 0 && !has_started_all_ ? 128 + interrupted_by_ : status.code;
  }

 private:
  enum class Phase : std::uint8_t { running, reporting, terminating, killing };

  void say(const std::string& message) { errors_.say(message); }

  void recall(const Notebook& kept) {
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

  void each_page(auto visit) {
    visit("has started", has_started_all_);
    visit("phase", phase_);
    visit("restarts", restarts_);
    visit("resumed", resumes_);
    visit("interrupted by", interrupted_by_);
    visit("failures", failures_);
    visit("in hand", in_hand_);
    visit("retirements", log_->own_retirements());
  }

  void remember() {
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

  [[nodiscard]] bool is_recovering() const {
    return phase_ == Phase::running && interrupted_by_ == 0;
  }

  /// An agent may pass its signal on before the supervisor does.
  [[nodiscard]] bool was_cut_short() const {
    if (pool_ == nullptr || !pool_->is_closing()) return false;
    return interrupted_by_ != 0 || log_->job() == nullptr || !log_->job()->is_done();
  }

  void look_at(Pool& pool) {
    for (const Rank rank : pool.look(*log_, {live_, left_out_, is_recovering()})) {
      left_out_.erase(rank);
      live_.insert(rank);
    }
    if (pool.is_closed() && interrupted_by_ == 0) interrupt(SIGTERM);
  }

  /// The process in hand, if the rank has a successor, which the log may name already.
  [[nodiscard]] std::optional<wire::Member> predecessor_of(Rank rank) const {
    return pool_ != nullptr ? pool_->predecessor_of(rank) : std::nullopt;
  }

  /// False if a signal has ended the job first.
  bool start_ranks() {
    for (Rank rank = founders_; rank < ranks_.size(); ++rank) left_out_.insert(rank);
    for (Rank rank = 0; rank < std::min(founders_, ranks_.size()); ++rank) {
      for (const int number : signals_.take(Clock::now())) handle_signal(number);
      if (interrupted_by_ != 0) return false;
      start_(rank);
      live_.insert(rank);
    }
    return true;
  }

  /// A rank that stays stopped is killed if it can be replaced, or if the job is left with nothing
  /// else. Looks are counted, and none while the whole job is stopped, so such a pause ends
  /// nothing.
  void end_stopped_ranks() {
    next_look_for_stops_ = Clock::now() + stop_period;
    const membership::Job* const job = log_ != nullptr ? log_->job() : nullptr;
    const bool can_replace =
        is_recovering() && restarts_.left() > 0 && (job == nullptr || !job->is_past_its_work());
    std::erase_if(outlasting_,
                  [this](Rank rank) { return !live_.contains(rank) || !ranks_.stop_of(rank); });
    const bool have_some_ended =
        live_.size() + left_out_.size() < ranks_.size() || !outlasting_.empty();
    std::map<Rank, std::chrono::milliseconds> stopped;
    for (const Rank rank : recovery_.is_on() || have_some_ended ? live_ : std::set<Rank>{}) {
      if (const auto timeout = ranks_.stop_of(rank))
        stopped[rank] = *timeout > 0ms ? *timeout : bootstrap::peer_timeout_from_environment();
    }
    const bool are_all_stopped = stopped.size() == live_.size();
    if (are_all_stopped ? !have_some_ended : !can_replace) stopped.clear();
    std::erase_if(stopped_for_, [&](const auto& each) { return !stopped.contains(each.first); });
    for (const auto& [rank, timeout] : stopped) {
      if ((stopped_for_[rank] += stop_period) <= timeout + stop_beyond_timeout) continue;
      say(are_all_stopped
              ? fmt::format("only stopped ranks are left; ending rank {}", rank)
              : fmt::format("rank {} does not answer, since it stays stopped; ending it", rank));
      stopped_for_.erase(rank);
      ranks_.kill(rank);
    }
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
      const std::optional<Ending> end = ranks_.ending_of(rank);
      have_all_ended = have_all_ended && end;
      has_one_failed = has_one_failed || (end && !end->exit.ok());
    }
    return phase_ == Phase::running && (has_one_failed ? recovery_.is_on() : !have_all_ended);
  }

  [[nodiscard]] const membership::History& history() const {
    static const membership::History none;
    return log_ != nullptr ? log_->history() : none;
  }

  [[nodiscard]] RestartBudget::Progress progress() const {
    const auto& stages = history().jobs();
    if (stages.empty() || !stages.back().checkpoint()) return {stages.size()};
    return {stages.size(), stages.back().checkpoint().value().number};
  }

  [[nodiscard]] std::uint64_t view_number() const {
    return history().jobs().empty() ? 0 : history().jobs().back().view().number;
  }

  /// A process of a resume may end before it can say so.
  [[nodiscard]] bool keeps_a_folder(const Ending& end) const {
    return resumes_ > 0 || end.notes.has(bootstrap::Note::keeps_a_folder);
  }

  [[nodiscard]] bool is_resume_joining() const {
    return resumes_ > 0 && history().jobs().size() == resumes_;
  }

  /// Ranks that all die together are not seen so, and the first must leave a restart for the
  /// resume.
  bool waits_for_more_ends(const std::vector<Ending>& ended) {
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

  void look_at_the_log(const std::vector<Ending>& ended) {
    if (log_ != nullptr) log_->refresh();
    restarts_.refresh(Clock::now() + to_calendar_, progress(), view_number());
    if (phase_ < Phase::terminating) look_for_abort(ended);
  }

  /// False if it waits for more.
  bool find_endings() {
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
        if (const auto process = predecessor_of(end.rank)) end.generation = process->generation;
      }
    }
    in_hand_ = std::move(ended);
    // The log is about to say less of them, and a successor would take that for all.
    if (!in_hand_.empty()) remember();
    return true;
  }

  void collect_exits() {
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
    if (may_be_part_of_a_script(*log_->job(), history()) ||
        !std::ranges::all_of(live_, [this](Rank rank) { return is_shut_out(rank); })) {
      return;
    }
    for (const Rank rank : std::set(live_)) {
      say(fmt::format("the job has ended before rank {} could rejoin it", rank));
      leave_out(rank);
    }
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
    deadline_ = Clock::now() + time_to_abort;
  }

  /// A retired process may be stopped or cut off for good, so nothing waits for its exit.
  void add_the_retired(std::vector<Ending>& ended) {
    for (const Rank rank : live_) {
      const std::optional<Cause> cause = find_removal(rank);
      if (!cause) continue;
      // How it ends no longer matters, even if that is with 0 or with an unheard failure.
      const bool has_ended =
          std::erase_if(ended, [&](const Ending& end) { return end.rank == rank; }) > 0;
      if (cause == Cause::drained && !has_ended && lets_it_exit(rank)) continue;
      leaving_since_.erase(rank);
      ended.push_back({rank, {.code = EXIT_FAILURE}, *cause});
      ranks_.kill(rank);
    }
  }

  /// Whether the log is done with the process in hand, and why.
  [[nodiscard]] std::optional<Cause> find_removal(Rank rank) const {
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
  bool lets_it_exit(Rank rank) {
    const auto waited = Clock::now() - leaving_since_.try_emplace(rank, Clock::now()).first->second;
    if (waited >= time_to_exit_as_planned) ranks_.kill(rank);
    return waited < 2 * time_to_exit_as_planned;
  }

  /// No replacement could join, so each would only use up a restart.
  [[nodiscard]] bool must_wait_for_room(const std::vector<Ending>& ended) const {
    const auto ends_the_job = [&](const Ending& end) {
      return !end.exit.ok() && is_beyond_remedy(end, history());
    };
    const auto runs = [&](Rank rank) { return !ranks_.ending_of(rank); };
    return log_->lacked_room() && phase_ == Phase::running && restarts_.left() > 0 &&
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
  void enter_in_log(const std::vector<Ending>& ended) {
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

  /// Whether no rank is left that a restart could join, but a checkpoint folder is. Each end must
  /// have been seen, since a new run's saves would shut out ranks that work on behind a cut.
  [[nodiscard]] bool can_resume(const std::vector<Ending>& ended) const {
    // A script that has begun other stages would have to know which to run again.
    if (ended.empty() || !is_recovering() || restarts_.left() == 0 ||
        history().jobs().size() != 1 + resumes_ || live_.size() + left_out_.size() < ranks_.size())
      return false;
    const membership::Job& job = *log_->job();
    const auto is_final = [&](const Ending& end) {
      return end.exit.ok() || is_beyond_remedy(end, history());
    };
    const auto may_run = [&](const wire::Member& member) {
      return !member.is_vacancy() && job.holds(member);
    };
    const bool has_begun = job.view().number > 0 || (resumes_ > 0 && job.holders().empty());
    return has_begun && !job.is_past_its_work() &&
           std::ranges::any_of(ended, std::bind_front(&Supervisor::keeps_a_folder, this)) &&
           std::ranges::none_of(ended, is_final) &&
           std::ranges::none_of(job.view().places, may_run) &&
           std::ranges::count(job.unwitnessed(), job.view().number, &membership::Ousted::view) ==
               0 &&
           std::ranges::all_of(live_, [this](Rank rank) { return ranks_.can_restart(rank); });
  }

  /// It also takes the place of restarts that are on their way into the old job.
  void resume(std::vector<Ending>& ended) {
    restarts_.give_back_those_of_the_view();
    restarts_.spend();
    say(fmt::format(
        "{}, and no rank is left; resuming from the checkpoint folder ({} restarts left)",
        ended.front().describe(), restarts_.left()));
    for (Ending& end : ended) end.remedy = Remedy::restarted;
    std::ranges::copy(ended, std::back_inserter(endings_));
    log_->retire(std::vector(live_.begin(), live_.end()), membership::Entry::unknown);
    stopped_for_.clear();
    if (pool_ != nullptr) pool_->drop_successors();
    ranks_.resume(++resumes_);
    for (const Rank rank : live_) ranks_.restart(rank);
  }

  /// False if the new process cannot start.
  bool start_again(Rank rank) {
    stopped_for_.erase(rank);
    try {
      ranks_.restart(rank);
      return true;
    } catch (const std::system_error& error) {
      say(error.what());
      return false;
    }
  }

  bool restart(const Ending& end) {
    // Those that a resume loses together cost one, as those before it did.
    const bool is_paid = is_resume_joining() && has_paid_for_these_;
    if ((restarts_.left() == 0 && !is_paid) || !ranks_.can_restart(end.rank)) return false;
    if (!is_paid) restarts_.spend();
    has_paid_for_these_ = true;
    say(fmt::format("{}; restarting it ({} restarts left)", end.describe(), restarts_.left()));
    return start_again(end.rank);
  }

  bool move(const Ending& end, bool is_host_lost) {
    const auto host = ranks_.move(end.rank, is_host_lost);
    if (!host) return false;
    say(fmt::format("{}; moving it to the spare host {}", end.describe(), *host));
    return start_again(end.rank);
  }

  void leave_out(Rank rank) {
    log_->give_up(rank);
    left_out_.insert(rank);
    live_.erase(rank);
    ranks_.kill(rank);
  }

  bool go_on_without(const Ending& end) {
    const std::size_t others = ranks_.size() - left_out_.size() - 1;
    if (recovery_.min_ranks == 0 || others < recovery_.min_ranks) return false;
    say(live_.size() == 1
            ? end.describe()
            : fmt::format("{}; the job goes on with {} ranks", end.describe(), others));
    leave_out(end.rank);
    if (end.is_own_failure()) outlasting_.assign(live_.begin(), live_.end());
    return true;
  }

  Remedy recover_from(const Ending& end) {
    const membership::Job* const job = log_ != nullptr ? log_->job() : nullptr;
    const bool is_over =
        job != nullptr && job->is_past_its_work() && !may_be_part_of_a_script(*job, history());
    // The others may still be writing results that nothing can make again, so they are left to end.
    if (is_over && !end.is_own_failure()) {
      say(end.describe() + (job->is_done() ? ", after the final commit" : ", during `finish`"));
      leave_out(end.rank);
      return Remedy::left_out;
    }
    if (is_beyond_remedy(end, history()) || lacks_a_majority_) return Remedy::none;
    if (pool_ != nullptr && pool_->is_closing()) return Remedy::none;
    if (const auto host = pool_ != nullptr ? pool_->hand_over(end.rank) : std::nullopt) {
      stopped_for_.erase(end.rank);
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
    if (pool_ != nullptr && pool_->fall_back_on_slow_hosts(*log_, {live_, left_out_}) &&
        move(end, is_host_lost))
      return Remedy::restarted;
    return is_host_lost && restart(end) ? Remedy::restarted : Remedy::none;
  }

  void handle_exit(Ending end) {
    if (interrupted_by_ != 0 || phase_ > Phase::reporting) end.cause = Cause::launcher;
    if (!end.exit.ok() && is_recovering()) end.remedy = recover_from(end);
    endings_.push_back(end);
    if (end.remedy != Remedy::none) return;
    live_.erase(end.rank);
    if (end.exit.ok()) return;
    if (end.cause != Cause::launcher && ++failures_ <= failures_named) say(end.describe());
    if (phase_ == Phase::running && !is_under_slurm_) escalate();
  }

  void handle_signal(int number) {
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

  void interrupt(int number) {
    if (phase_ == Phase::killing) kill_ranks();
    pass_on_and_wake(number);
    const bool is_repeated = std::exchange(interrupted_by_, number) != 0;
    if (!is_under_slurm_ && (is_repeated || phase_ == Phase::running)) escalate();
  }

  void pause_job() {
    if (ranks_.are_remote())
      return say("Ctrl-Z is ignored, since the ranks on other hosts need this process");
    ranks_.pass_on(SIGSTOP, /*ends_the_job=*/false);
    std::raise(SIGSTOP);
    ranks_.pass_on(SIGCONT, /*ends_the_job=*/false);
  }

  /// A stopped rank could not act on the signal.
  void pass_on_and_wake(int number) {
    ranks_.pass_on(number, /*ends_the_job=*/true);
    ranks_.pass_on(SIGCONT, /*ends_the_job=*/false);
  }

  /// Moves one step toward the end of the job.
  void escalate() {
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

  void kill_ranks() {
    phase_ = Phase::killing;
    deadline_ = Clock::now() + time_for_output;
    ranks_.pass_on(SIGKILL, /*ends_the_job=*/true);
  }

  [[nodiscard]] bool only_stopped_ranks_remain() const {
    return std::ranges::all_of(live_, [&](Rank rank) { return ranks_.stop_of(rank).has_value(); });
  }

  Printer errors_{stderr};
  SignalQueue signals_;
  bool is_under_slurm_;
  Ranks& ranks_;
  std::function<void(Rank)> start_;
  LaunchLog* log_;
  Pool* pool_;
  Rank founders_;
  std::function<void(const membership::Roster&)> on_roster_;
  std::pair<const membership::Job*, std::uint64_t> told_roster_;
  std::function<bool(Notebook)> save_;
  Recovery recovery_;
  Demands demands_;
  RestartBudget restarts_;
  /// The next supervisor's clock has another start.
  Clock::duration to_calendar_ =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  bool has_started_all_ = false;
  unsigned resumes_ = 0;
  bool has_paid_for_these_ = false;
  std::optional<Clock::time_point> waits_since_;
  std::set<Rank> live_;
  std::set<Rank> left_out_;
  std::map<Rank, Clock::time_point> leaving_since_;
  std::vector<Rank> unentered_;  ///< They have exited with 0, and the log does not say so yet.
  Clock::time_point unentered_since_;
  std::vector<Ending> in_hand_;  ///< They have been found, and not dealt with.
  std::vector<Ending> endings_;
  std::size_t kept_endings_ = 0;
  Phase phase_ = Phase::running;
  std::optional<Clock::time_point> deadline_;
  Clock::time_point next_look_for_stops_;
  std::map<Rank, Clock::duration> stopped_for_;
  /// They have been stopped ever since another failed, and so not by a pause of the whole job.
  std::vector<Rank> outlasting_;
  bool lacks_a_majority_ = false;
  int interrupted_by_ = 0;
  unsigned failures_ = 0;
};

}  // namespace

int supervise(Ranks& ranks, const Supervision& supervision) {
  return Supervisor(ranks, supervision).run();
}

}  // namespace landfall::launch
