#pragma once

#include <functional>

#include "launch/launch_log.hpp"
#include "launch/ledger.hpp"
#include "launch/ranks.hpp"
#include "launch/recovery.hpp"

namespace landfall::launch {

class Pool;

struct Supervision {
  /// Starts a rank. Signals are passed on from before the first.
  std::function<void(Rank)> start;
  Recovery recovery{};
  bool must_be_joined = false;  ///< See `Demands`.
  /// Where the ends of ranks are entered, if anywhere. A recovery needs one.
  LaunchLog* log = nullptr;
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

/// Any command may be run as ranks, but one that is given a stage is meant to join.
inline bool must_be_joined(Rank size, const Environment& given) {
  return size > 1 && given.contains("LANDFALL_STAGE");
}

/// Starts the ranks, waits for them, and restarts or ends them: see `LocalJob::run`.
int supervise(Ranks& ranks, const Supervision& supervision);

}  // namespace landfall::launch
