#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "replay/messenger.hpp"
#include "replay/plan/dataflow.hpp"
#include "replay/plan/part.hpp"
#include "replay/run/report.hpp"
#include "replay/run/scheduler.hpp"

namespace landfall::replay {

struct ReplayOptions {
  Window window{};
  /// When this rank began to start up, before it joined.
  Clock::time_point launched_at = Clock::now();
  /// Where to write this rank's trace. Empty: none is recorded.
  std::string trace_path{};
  /// Where rank 0 writes the tables of where the time went. Every rank must have one, or none.
  std::string breakdown_path{};
  /// Called ten times a second with the number of this rank's tasks that are done.
  std::function<void(std::uint64_t)> on_progress{};
  /// Called on rank 0 before any trace is written, so that a full disk does not cost the report.
  std::function<void(const Report&)> on_report{};
  /// Called with the cause of a failure, before the wait for the tasks and the peers to stop.
  std::function<void(const std::string&)> on_failure{};
};

/// The default window for a rank with `workers` workers, one of `ranks_on_host` on this host.
Window default_window(unsigned workers, Rank ranks_on_host);

/// Runs this rank's part. Every rank calls it, and gets the same report. `scheduler` is the
/// messenger's ready queue. Blocks travel under tags below the number of tasks.
///
/// If a rank is lost or a block is wrong, it aborts the messenger and throws `Exception`. Otherwise
/// nothing is left pending, and the messenger may be used again.
Report run_part(const Part& part, Messenger& messenger, Scheduler& scheduler,
                const ReplayOptions& options);

}  // namespace landfall::replay
