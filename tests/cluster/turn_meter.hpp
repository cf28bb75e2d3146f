#pragma once

#include <atomic>
#include <chrono>
#include <optional>

#include "landfall/landfall.hpp"

namespace landfall::test {

/// A ready queue that measures the control thread's longest turn, which is how long a bystander's
/// record can be kept waiting. It counts that thread's CPU time, so a busy host adds little.
///
/// It runs callbacks inside `push`, and leaves their time out. A turn is seen only if it completes
/// something, so the meter keeps one such operation on its way, and `mark_turn` adds more.
class TurnMeter final : public ReadyQueue {
 public:
  using Milliseconds = std::chrono::duration<double, std::milli>;

  void push(Batch batch) noexcept override;

  void start(const Channel& channel);
  /// Posts something that completes as soon as it is run. A long burst of posts needs these.
  static void mark_turn(const Channel& channel);
  /// Returns the longest turn since `start`. A node cannot finish closing before this.
  Milliseconds stop();

 private:
  void keep_marking();

  std::optional<Channel> channel_;
  std::atomic<bool> is_wanted_ = false;
  std::atomic<bool> is_marking_ = false;
  std::chrono::nanoseconds turn_began_{};
  std::chrono::nanoseconds longest_{};
};

}  // namespace landfall::test
