#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Keeps a stream of records from queueing in the sockets, where no urgent one can pass it.
///
/// A receiver that is short of CPU lets TCP's buffers fill with tens of milliseconds of records. So
/// a sender that has used half of its limit pings, times the answer, and moves the limit towards
/// what the path and a short queue hold.
class Pacer {
 public:
  /// Whether a ping should follow what has been written. `sent` is the stream's count.
  [[nodiscard]] bool wants_ping(std::uint32_t unacknowledged, std::uint32_t limit) const {
    return pinged_at_ == never && unacknowledged >= limit / 2;
  }
  void note_ping(std::uint64_t sent, Duration round_trip, Time now) {
    awaited_ = sent;
    pinged_at_ = now;
    allowed_ = 2 * round_trip + longest_queue;
  }

  /// Returns the new limit.
  std::uint32_t handle_acknowledged(std::uint64_t acknowledged, std::uint32_t limit, Time now) {
    if (pinged_at_ == never || acknowledged < awaited_) return limit;
    const Duration waited = std::max<Duration>(now - std::exchange(pinged_at_, never), 1us);
    const double change = std::clamp(std::chrono::duration<double>(allowed_) / waited, 0.5, 2.0);
    return std::max<std::uint32_t>(limit * change, least_limit);
  }

 private:
  /// A receiver that groups its records may answer a millisecond late.
  static constexpr Duration longest_queue = 1500us;
  /// Fewer would not fill a write, and each would cost more.
  static constexpr std::uint32_t least_limit = 64;

  std::uint64_t awaited_ = 0;
  Time pinged_at_ = never;
  Duration allowed_{};
};

}  // namespace landfall::protocol
