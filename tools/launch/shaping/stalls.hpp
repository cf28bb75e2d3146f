#pragma once

#include <chrono>
#include <random>

namespace landfall::launch {

/// Stops a link at random for a third of the time, as a busy host stops a virtual machine's. The
/// least round trip then stays short, and the usual one is several times as long.
class Stalls {
 public:
  using Time = std::chrono::steady_clock::time_point;

  /// With a `mean` of 0 there are none.
  Stalls(std::chrono::microseconds mean, unsigned seed) : mean_(mean), dice_(seed + 1) {}

  /// When a frame that is due then gets through. `due` must not fall from call to call.
  Time pass(Time due) {
    if (mean_.count() == 0) return due;
    if (due - ends_at_ > 100 * mean_) ends_at_ = due;  // No frame has seen the stalls since then.
    while (ends_at_ <= due) {
      begins_at_ = ends_at_ + up_to(4 * mean_);
      ends_at_ = begins_at_ + up_to(2 * mean_);
    }
    return due < begins_at_ ? due : ends_at_;
  }

 private:
  std::chrono::microseconds up_to(std::chrono::microseconds most) {
    return std::chrono::microseconds(std::uniform_int_distribution<long>(1, most.count())(dice_));
  }

  std::chrono::microseconds mean_;
  std::minstd_rand dice_;
  Time begins_at_{};
  Time ends_at_{};
};

}  // namespace landfall::launch
