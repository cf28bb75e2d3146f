#pragma once

#include <functional>

#include "launch/launch_log.hpp"
#include "launch/rank_set.hpp"

namespace landfall::launch {

struct Supervision {
  /// Starts a rank. Signals are passed on from before the first.
  std::function<void(Rank)> start;
  /// How many ranks are replaced, over the whole job.
  unsigned restarts = 0;
  /// With these variables, this program's `status` command finds the job. Needed for restarts.
  Environment location{};
  /// Where the ends of ranks are entered, if anywhere.
  LaunchLog* log = nullptr;
  /// For ranks on other hosts: see `EndWatch`.
  std::function<Command(Rank)> await_end{};
};

/// Starts the ranks, waits for them, and restarts or ends them: see `LocalJob::run`.
int supervise(RankSet& ranks, const Supervision& supervision);

}  // namespace landfall::launch
