#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "replay/messaging/landfall_messenger.hpp"
#include "replay/run/replay.hpp"

namespace landfall::replay {

/// As an interval, it has a run resume from a checkpoint, but take no more.
inline constexpr auto never = std::chrono::duration<double>(1e12);

struct ResumeOptions {
  /// From the end of one checkpoint to the start of the next.
  std::chrono::duration<double> interval{60};
  std::string folder{};  ///< Empty: checkpoints are kept in other hosts' memory.
  /// Above zero they are kept there too, and go on to the folder this often.
  std::chrono::milliseconds folder_interval{};
  /// How long a run that has begun waits for a keeper that is being restarted.
  std::chrono::milliseconds time_for_keeper{};
  /// Its result gives the parts that this rank takes over. That is kept for one recovery at most.
  std::function<std::function<Part(Rank)>()> open_parts{};
  /// Called on one rank with a line about each checkpoint and each recovery.
  std::function<void(const std::string&)> on_news{};
};

/// As `run_part`, but it takes checkpoints, and after a fault it goes on from the last one with the
/// ranks of the next view. The job may have fewer ranks than the graph has parts. `on_report` runs
/// on the view's lowest rank, and a second time if that dies at the very end.
///
/// It aborts the job if a block is wrong, if `on_report` throws, or if a checkpoint in the folder
/// cannot be used or removed. It throws `Exception` if this process gets no next view.
void run_with_checkpoints(Part own, LandfallMessenger& messenger, Scheduler& scheduler,
                          const ReplayOptions& options, const ResumeOptions& resume);

}  // namespace landfall::replay
