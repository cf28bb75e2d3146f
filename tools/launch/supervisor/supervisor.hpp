#pragma once

#include <functional>
#include <map>
#include <set>

#include "launch/base/launch_log.hpp"
#include "launch/base/notebook.hpp"
#include "launch/base/place.hpp"
#include "launch/base/printing.hpp"
#include "launch/base/ranks.hpp"
#include "launch/base/recovery.hpp"
#include "launch/process/signal_queue.hpp"
#include "launch/process/signal_witness.hpp"
#include "launch/supervisor/job_status.hpp"
#include "launch/supervisor/stopped_ranks.hpp"

namespace landfall::launch {

class Pool;

struct Supervision {
  /// Starts a rank. Signals are passed on from before the first.
  std::function<void(Rank)> start;
  Recovery recovery{};
  bool must_be_joined = false;  ///< See `Demands`.
  /// Where the ends of ranks are entered, if anywhere. A recovery needs one.
  LaunchLog* log = nullptr;
  /// Called while the log's folder gives errors, as when a cleaner has taken it.
  std::function<void()> mend_folder = [] {};
  /// Called when the newest stage's ranks have changed.
  std::function<void(const membership::Roster&)> on_roster{};
  /// Ranks then decide for themselves what to do about a failure or a signal, within Slurm's
  /// limits.
  bool is_under_slurm = false;
  /// If the job's hosts may come and go. It needs the log.
  Pool* pool = nullptr;
  Rank founders = max_ranks;  ///< Any higher ranks begin as vacancies.

  // In a lasting job, signals that would end it are for the agents.

  Notebook kept{};  ///< By the supervisors before this one.
  /// No order reaches an agent before this has its cause. False if every host is leaving.
  std::function<bool(Notebook)> save{};
};

/// Any command may be run as ranks, but one that is given a stage is meant to join. So is a replay
/// or a benchmark, which would start a job of its own if a wrapper hid the launcher from it,
/// unless the command gives it a size.
bool must_be_joined(Rank size, const Environment& given, const Command& command);

/// One call of `supervise`.
class Supervisor {
 public:
  Supervisor(Ranks& ranks, const Supervision& supervision);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor();

  int run();

 private:
  using Cause = Ending::Cause;
  using Remedy = Ending::Remedy;
  enum class Phase : std::uint8_t { running, reporting, terminating, killing };

  static constexpr std::chrono::milliseconds log_period{100};
  /// The ranks that fail after these most likely do so because of them.
  static constexpr unsigned failures_named = 8;

  void say(const std::string& message) { errors_.say(message); }

  // The loop, its memory and the signals, in supervisor.cpp.
  void recall(const Notebook& kept);
  void each_page(auto visit);
  void remember();
  [[nodiscard]] bool is_recovering() const;
  void look_at(Pool& pool);
  [[nodiscard]] std::optional<wire::Member> predecessor_of(Rank rank) const;
  bool start_ranks();
  void end_stopped_ranks();
  void end_for_lost_output();
  [[nodiscard]] const membership::Job* newest_stage() const;
  void see_to_deadlines(Clock::time_point wake_at);
  [[nodiscard]] const membership::History& history() const;
  void handle_signal(int number);
  void interrupt(int number);
  void pause_job();
  void pass_on_and_wake(int number);
  void escalate();
  void kill_ranks();

  // In supervisor_endings.cpp.
  bool wait_for_log(Clock::duration waited);
  void refresh_restarts();
  bool waits_for_more_ends(const std::vector<Ending>& ended);
  void look_at_the_log(const std::vector<Ending>& ended);
  bool find_endings();
  void collect_exits();
  [[nodiscard]] bool is_shut_out(Rank rank) const;
  void end_latecomers();
  void look_at_leavers();
  void look_for_abort(const std::vector<Ending>& ended);
  void add_the_retired(std::vector<Ending>& ended);
  [[nodiscard]] std::optional<Cause> find_removal(Rank rank) const;
  bool lets_it_exit(Rank rank);
  [[nodiscard]] bool must_wait_for_room(const std::vector<Ending>& ended) const;
  [[nodiscard]] bool leaves_a_majority(const std::vector<Rank>& lost,
                                       const std::vector<Rank>& ended);
  void enter_in_log(const std::vector<Ending>& ended);
  void enter_the_finished(const std::vector<Rank>& finished);

  // In supervisor_remedies.cpp.
  [[nodiscard]] bool keeps_a_folder(const Ending& end) const;
  [[nodiscard]] bool is_resume_joining() const;
  [[nodiscard]] bool can_resume(const std::vector<Ending>& ended) const;
  void resume(std::vector<Ending>& ended);
  bool start_again(Rank rank);
  bool restart(const Ending& end);
  bool move(const Ending& end, bool is_host_lost);
  void leave_out(Rank rank);
  bool go_on_without(const Ending& end);
  Remedy recover_from(const Ending& end);
  Remedy give_up(const Ending& end);
  void handle_exit(Ending end);

  Printer errors_{stderr};
  SignalQueue signals_;
  std::optional<SignalWitness> witness_;  ///< If the ranks are this process's own children.
  bool is_under_slurm_;
  Ranks& ranks_;
  std::function<void(Rank)> start_;
  LaunchLog* log_;
  std::function<void()> mend_folder_;
  Pool* pool_;
  Rank founders_;
  std::function<void(const membership::Roster&)> on_roster_;
  std::pair<const membership::Job*, std::uint64_t> told_roster_;
  /// The view and the count of endings at the last `look_at_leavers`.
  std::pair<std::uint64_t, std::size_t> leavers_seen_at_;
  std::function<bool(Notebook)> save_;
  Recovery recovery_;
  Demands demands_;
  Progress progress_;
  RestartBudget restarts_;
  /// The next supervisor's clock has another start.
  Clock::duration to_calendar_ =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  bool has_started_all_ = false;
  unsigned resumes_ = 0;
  bool has_paid_for_these_ = false;
  std::optional<Clock::time_point> waits_since_;
  std::optional<Clock::time_point> short_since_;     ///< No start has succeeded since.
  std::optional<Clock::time_point> deserted_since_;  ///< Only latecomers are left since.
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
  StoppedRanks stops_{ranks_, recovery_.is_on()};
  bool closes_at_work_ = false;  ///< The pool is ending the job for its hosts' notices.
  bool lacks_a_majority_ = false;
  int interrupted_by_ = 0;
  unsigned failures_ = 0;
};

/// Starts the ranks, waits for them, and restarts or ends them: see `LocalJob::run`.
int supervise(Ranks& ranks, const Supervision& supervision);

}  // namespace landfall::launch
