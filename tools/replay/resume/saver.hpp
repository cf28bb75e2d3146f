#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <vector>

#include "landfall/checkpoints.hpp"
#include "replay/resume/images.hpp"
#include "replay/run/attempt.hpp"

namespace landfall::replay {

/// Takes the checkpoints of one attempt, from the thread that waits for it. Workers go on
/// meanwhile.
///
/// At each cut the ranks vote, and they save the furthest that all have reached if one is due, or
/// if the job has a notice.
class Saver {
 public:
  Saver(Checkpoints& checkpoints, View view, Attempt& attempt, Scheduler& scheduler)
      : checkpoints_(checkpoints),
        view_(std::move(view)),
        attempt_(attempt),
        scheduler_(scheduler) {}

  /// Returns once the last cut is behind all ranks. `digest` is what this rank has restored.
  /// `on_save` hears of each try.
  void run(const Remainder& rest, const Images& images, std::uint64_t digest,
           std::chrono::duration<double> interval,
           const std::function<void(Position, const Error&)>& on_save);
  /// After a failure, neither this nor the attempt may go while it is true.
  [[nodiscard]] bool is_waiting() const { return awaited_ > 0; }

 private:
  /// Merged by taking the least of each.
  enum Vote : std::uint8_t { furthest, can_save, is_early, vote_count };

  /// Passes the cut as soon as the blocks are free.
  Error save(Position cut, std::vector<SavedBlock> blocks);
  Callback expect(Error& outcome);
  Error await();
  void advance_to(Position cut, const Remainder& rest, const std::vector<Crossing>& crossings);

  Checkpoints& checkpoints_;
  View view_;
  Attempt& attempt_;
  Scheduler& scheduler_;

  std::vector<BlockIndex> crossing_;  ///< The blocks that cross the last cut saved.
  BlockIndex next_own_ = 0;
  BlockIndex next_incoming_ = 0;

  // Lent to the operation that is awaited.
  std::array<std::uint32_t, vote_count> votes_{};
  std::array<std::uint64_t, 2> digests_{};  ///< For this rank's first image, and for any others.
  Error error_;
  Error release_error_;
  std::atomic<unsigned> awaited_{0};  ///< Callbacks that have yet to run.
};

}  // namespace landfall::replay
