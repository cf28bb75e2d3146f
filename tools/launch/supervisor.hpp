#pragma once

#include <functional>

#include "launch/end_watch.hpp"
#include "launch/launch_log.hpp"
#include "launch/output_gate.hpp"
#include "launch/rank_set.hpp"
#include "launch/recovery.hpp"

namespace landfall::launch {

struct Supervision {
  /// Starts a rank. Signals are passed on from before the first.
  std::function<void(Rank)> start;
  Recovery recovery{};
  bool must_be_joined = false;  ///< See `Demands`.
  /// With these variables, this program's `status` command finds the job. Needed for restarts.
  Environment location{};
  /// Where the ends of ranks are entered, if anywhere. A recovery needs one.
  LaunchLog* log = nullptr;
  std::optional<Hosts> hosts{};  ///< For ranks on other hosts.
  OutputGate* gate = nullptr;    ///< The same.
  /// Called when the newest stage's ranks have changed.
  std::function<void(const membership::Roster&)> on_roster{};
  /// Has the rank's next process start on a spare host, and names that. Empty if none is left.
  std::function<std::optional<std::string>(Rank, bool is_host_lost)> move_to_spare{};
};

/// Any command may be run as ranks, but one that is given a stage is meant to join.
inline bool must_be_joined(Rank size, const Environment& given) {
  return size > 1 && given.contains("LANDFALL_STAGE");
}

/// Starts the ranks, waits for them, and restarts or ends them: see `LocalJob::run`.
int supervise(RankSet& ranks, const Supervision& supervision);

}  // namespace landfall::launch
