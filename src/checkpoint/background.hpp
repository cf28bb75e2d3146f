#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "checkpoint/kept_part.hpp"
#include "checkpoint/shared_folder.hpp"
#include "store/side_thread.hpp"

namespace landfall::checkpoint {

/// Writes checkpoints that are committed in memory to the folder, on the thread `lf-folder`. From
/// `start` until it is idle again, nothing else may use the folder.
class Background {
 public:
  /// What each member knows as a save begins.
  struct Status {
    Standing standing{};
    bool is_busy = false;
    bool is_early = false;    ///< The folder has got a checkpoint within the interval.
    bool is_refused = false;  ///< The last write has found that this run has lost the folder.

    static Status merge(const Status& one, const Status& other);
  };

  Background(Channel node, SharedFolder& folder, std::chrono::milliseconds interval);

  [[nodiscard]] Status status();
  /// The folder's newest is what the work has just gone on from, so the interval begins.
  void note_restored();

  // All members call these in the same order.
  /// `kept` has the parts that the plan gives this member. `when_written` runs on the thread, as
  /// soon as the folder has the checkpoint.
  void start(const Group& group, const Plan& plan, KeptParts kept,
             std::function<void()> when_written);
  /// Returns how the last write has ended, once it has. All members get the same, unless the view
  /// has ended.
  Error await();
  /// False if the write has not ended by then.
  bool await_for(Clock::duration limit);
  /// A write that has bytes left is given up.
  void call_off() { *is_called_off_ = true; }
  /// Calls it off, and waits for its end.
  void stop();

 private:
  void write(Group& group, const Label& label, Share share, const KeptParts& kept);

  Channel node_;
  SharedFolder& folder_;
  std::chrono::milliseconds interval_;
  std::shared_ptr<std::atomic<bool>> is_called_off_ = std::make_shared<std::atomic<bool>>();

  std::mutex mutex_;
  std::condition_variable has_ended_;
  bool is_busy_ = false;
  Standing standing_;  ///< As it was when the present write began.
  Error outcome_;
  std::optional<Clock::time_point> written_at_;

  store::SideThread thread_{"lf-folder"};
};

}  // namespace landfall::checkpoint
