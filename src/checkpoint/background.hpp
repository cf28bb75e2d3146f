#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "checkpoint/copies.hpp"
#include "checkpoint/shared_folder.hpp"
#include "store/side_thread.hpp"

namespace landfall::checkpoint {

/// Writes checkpoints that are committed in memory to the folder, on the thread `lf-folder`. From
/// the start of a write until it is idle again, nothing else may use the folder.
class Background {
 public:
  /// What each member knows as a save begins.
  struct Status {
    Standing standing{};
    bool is_busy = false;
    bool is_early = false;    ///< The folder has got a checkpoint within the interval.
    bool is_refused = false;  ///< The last write has found that this run has lost the folder.
    bool was_cut = false;     ///< A view has ended amid the last write.

    static Status merge(const Status& one, const Status& other);
  };

  Background(Channel node, SharedFolder& folder, std::shared_ptr<Copies> copies,
             std::chrono::milliseconds interval);

  [[nodiscard]] Status status();
  /// The folder's newest is what the work has just gone on from, so the interval begins.
  void note_restored();

  // All members call these in the same order.
  /// For the checkpoint that has just been saved by that plan. The write outlives the view only if
  /// the last one `was_cut`, since that takes memory.
  void start(const Group& group, const Plan& plan, bool was_cut);
  /// For the checkpoint `last`, of which this member has restored these parts.
  void start_after_restore(Group& group, const Label& last, std::span<const PartId> restored);
  /// Goes on with a write that the end of an earlier view has cut short. False if there is none,
  /// or if its leader or both copies of a part have gone. It must be idle.
  bool take_up(Group& group);
  /// Returns how the last write has ended, once it has. All members get the same, unless the view
  /// has ended.
  Error await();
  /// False if the write has not ended by then.
  bool await_for(Clock::duration limit);
  /// A write that has bytes left is given up.
  void call_off() { *is_called_off_ = true; }
  /// Calls it off, and waits for its end. No view can take it up.
  void stop();

 private:
  struct Write {
    std::uint64_t nonce_in_memory = 0;
    std::optional<Clock::time_point> began{};  ///< Empty if this member has come since.
    bool outlives_views = true;
    /// Then it has its partners' parts too, which it may have to write in their place.
    KeptParts kept{};
    Draft draft{};
  };

  /// The draft gets that nonce, since one name must never come twice.
  void begin(const Label& last, std::uint64_t nonce, bool outlives_views);
  /// Gives each part to a member that has it, and to one that `prefers` it if there is any. Empty
  /// if some part is with none.
  std::optional<Share> deal(Group& group, const std::function<bool(PartId)>& prefers) const;
  void launch(const Group& group, Share share);
  void work(Group& group, Share share);

  Channel node_;
  SharedFolder& folder_;
  std::shared_ptr<Copies> copies_;
  std::chrono::milliseconds interval_;
  std::shared_ptr<std::atomic<bool>> is_called_off_ = std::make_shared<std::atomic<bool>>();
  std::unique_ptr<Write> write_;  ///< The thread's, while that is busy.

  std::mutex mutex_;
  std::condition_variable has_ended_;
  bool is_busy_ = false;
  bool was_cut_ = false;
  Standing standing_;  ///< As it was when the present write began.
  Error outcome_;
  std::optional<Clock::time_point> written_at_;

  store::SideThread thread_{"lf-folder"};
};

}  // namespace landfall::checkpoint
