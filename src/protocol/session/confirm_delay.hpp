#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Decides whether confirmations may wait a moment to ride on a record going the same way.
///
/// Sent alone, each costs a system call here and a wake-up there. But a sender that waits for its
/// confirmation before it says more would stall, as with Nagle's algorithm and delayed ACKs. So
/// waiting must be earned by a run of confirmations that could have ridden, and each wait that
/// ends without a ride makes the run longer.
class ConfirmDelay {
 public:
  static constexpr Duration limit = 1ms;

  [[nodiscard]] bool may_wait() const { return rides_ >= rides_needed_; }

  void note_confirm(Time now) {
    if (confirmed_at_ != never && now - confirmed_at_ > limit) rides_ = 0;
    if (confirmed_at_ == never || rides_ == 0) confirmed_at_ = now;
  }

  void note_record(Time sent_at) {
    if (confirmed_at_ == never) return;
    rides_ = sent_at - std::exchange(confirmed_at_, never) > limit ? 0 : rides_ + 1;
    if (rides_ % 256 == 255) rides_needed_ = std::max(rides_needed_ / 2, fewest_rides);
  }

  void note_wasted_wait() {
    rides_ = 0;
    rides_needed_ = std::min(2 * rides_needed_, most_rides);
  }

 private:
  static constexpr std::uint32_t fewest_rides = 8;
  static constexpr std::uint32_t most_rides = 8192;

  Time confirmed_at_ = never;  ///< Of the oldest confirmation that no record has followed.
  std::uint32_t rides_ = 0;
  std::uint32_t rides_needed_ = fewest_rides;
};

}  // namespace landfall::protocol
