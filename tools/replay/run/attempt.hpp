#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "replay/messaging/team.hpp"
#include "replay/run/replay.hpp"
#include "replay/run/runner.hpp"
#include "replay/run/usage.hpp"

namespace landfall::replay {

/// What a rank's earlier attempts add to the report.
struct History {
  std::optional<Clock::time_point> first_start{};
  std::uint64_t checkpoints = 0;
  std::uint64_t recoveries = 0;
  std::uint64_t resumed_tasks = 0;
  bool has_joined_late = false;  ///< As a replacement or a spare, so not in the job's start-up.
};

/// The steps of a run on one rank, among one set of ranks. All call them in the order below, and
/// any may throw. After a failure, the messenger and the scheduler must be idle before it goes.
class Attempt {
 public:
  /// With no `members`, all ranks take part.
  Attempt(Messenger& messenger, std::span<const Rank> members, Scheduler& scheduler,
          const ReplayOptions& options);

  void agree_on_graph(const Part& part);
  void start(const Part& part, Resumption resumption);
  /// Shows progress meanwhile, and throws as soon as the run has failed. Whatever makes the
  /// condition hold should alert the scheduler.
  void wait_until(const std::function<bool()>& holds);
  /// Waits for the tasks of all ranks.
  Report conclude(const History& history);
  /// The trace and the breakdown, if they were asked for.
  void write_files();

  /// Stops the tasks. Returns the first failure, of which `error` may be only a consequence.
  Exception fail(const std::exception& error);
  [[nodiscard]] bool awaits_store() const { return runner_ && runner_->awaits_store(); }

  [[nodiscard]] Team& team() { return team_; }
  // Once started:
  [[nodiscard]] Runner& runner() { return runner_.value(); }
  [[nodiscard]] Clock::time_point started_at() const { return started_at_; }

 private:
  struct Figures;
  Figures measure(const History& history);
  void gather_breakdown(const Figures& own, const Report& report);

  Messenger& messenger_;
  Scheduler& scheduler_;
  const ReplayOptions& options_;
  Team team_;
  /// Shared with the messenger's handler, which outlives the run.
  std::shared_ptr<Failure> failure_ = std::make_shared<Failure>();
  const Part* part_ = nullptr;
  std::optional<Runner> runner_;
  JobClock clock_;
  Usage before_;
  std::int64_t start_ns_ = 0;
  Clock::time_point joined_at_ = Clock::now();
  Clock::time_point ready_at_{};
  Clock::time_point started_at_{};
  Clock::time_point next_progress_{};
  std::string breakdown_;
};

}  // namespace landfall::replay
