#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "bench/harness/figures.hpp"
#include "bench/harness/parameters.hpp"
#include "bench/harness/system.hpp"
#include "bench/harness/usage.hpp"
#include "replay/messaging/team.hpp"

namespace landfall::bench {

/// Each kind of traffic counts its tags up from its own base. All fit MPI's 31 bits.
namespace tags {
inline constexpr Tag record = Tag{1} << 24;
inline constexpr Tag flow = Tag{2} << 24;
inline constexpr Tag unmatched = Tag{3} << 24;
inline constexpr Tag tally = Tag{4} << 24;
}  // namespace tags

constexpr std::int64_t to_ns(double seconds) { return static_cast<std::int64_t>(seconds * 1e9); }
constexpr double to_seconds(std::int64_t ns) { return static_cast<double>(ns) / 1e9; }

/// Ends this rank at once. A run that has gone wrong has no figures worth an orderly exit.
[[noreturn]] void give_up(std::string_view reason);
/// True if the operation succeeded, and false if the end of the run cut it short. Any other error
/// ends the process.
bool succeeded(const Completion& completion);

/// Lets the main thread wait for callbacks. It may be destroyed as soon as `wait` returns.
class Countdown {
 public:
  explicit Countdown(std::uint64_t count);
  void arrive();
  void wait() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// Something that a busy worker does at the end of each task.
class TaskEpilogue {
 public:
  virtual void after_task() = 0;

 protected:
  ~TaskEpilogue() = default;
};

/// One rank of one run: its workers, the system under test and a clock shared with rank 0.
class Session {
 public:
  Session(const System& system, const Parameters& parameters);
  ~Session();

  [[nodiscard]] const Parameters& parameters() const { return parameters_; }
  [[nodiscard]] replay::Messenger& messenger() const { return *messenger_; }
  [[nodiscard]] Rank rank() const { return rank_; }
  [[nodiscard]] bool is_idle() const { return rank_ >= parameters_.active_ranks(); }
  /// The ranks that are not idle.
  [[nodiscard]] replay::Team& team() const { return *team_; }
  /// Leaves all but the first `ranks` out of the team, and out of `finish`.
  void shrink_team(Rank ranks);

  [[nodiscard]] ReadyQueue& queue() const { return *queue_; }
  void submit(Function<void()> task) const { queue_->push(Batch(Job::from(std::move(task)))); }

  /// Makes an object that outlives the messenger and every callback, as one with buffers must.
  template <typename T, typename... Arguments>
  T& keep(Arguments&&... arguments) {
    auto object = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    kept_.push_back(object);
    return *object;
  }

  [[nodiscard]] const replay::JobClock& clock() const { return clock_; }
  [[nodiscard]] std::int64_t ns(Clock::time_point local) const { return clock_.ns(local); }
  [[nodiscard]] std::int64_t now_ns() const { return ns(Clock::now()); }
  void sleep_until(std::int64_t ns) const;

  /// Waits for the whole team, renews the clock's offset, and returns at a moment common to all.
  std::int64_t start_together();
  /// On rank 0, the worst bound on any rank's offset, with the drift seen between estimates.
  double clock_error_us();
  /// On rank 0, the CPU that each rank of the team has used since `start_together`.
  std::vector<Usage> gather_usage();

  /// Keeps every worker computing, in tasks between which callbacks run, until `finish`.
  void occupy_workers();
  [[nodiscard]] bool workers_are_occupied() const { return occupied_; }
  /// `epilogue` must have come from `keep`.
  void end_tasks_with(TaskEpilogue& epilogue) { epilogue_ = &epilogue; }
  /// The work that those tasks have done on this rank since `start_together`.
  [[nodiscard]] double task_seconds() const { return to_seconds(task_ns_); }
  /// Returns when every rank, idle or not, is done.
  void finish();

 private:
  void renew_clock();
  void compute();

  Parameters parameters_;
  std::atomic<bool> finished_{false};
  bool occupied_ = false;
  std::atomic<TaskEpilogue*> epilogue_{nullptr};
  std::atomic<std::int64_t> task_ns_{0};
  std::vector<std::shared_ptr<void>> kept_;
  std::unique_ptr<ReadyQueue> queue_;
  std::unique_ptr<replay::Messenger> messenger_;
  Rank rank_;
  Rank living_ranks_;
  std::unique_ptr<replay::Messenger> team_view_;
  std::unique_ptr<replay::Team> team_;
  replay::JobClock clock_{};
  std::chrono::nanoseconds clock_error_{};
  Usage usage_at_start_{};
};

/// Cores used over `seconds`, in all and by progress threads: of rank 0, and of the mean sender.
Figures cores_used(const std::vector<Usage>& usage, double seconds);

}  // namespace landfall::bench
