#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "protocol/base/config.hpp"
#include "protocol/messaging/frame_window.hpp"

namespace landfall::protocol {

/// Keeps a stream of records from queueing in the sockets, where no urgent one can pass it.
///
/// A receiver that is short of CPU lets TCP's buffers fill with tens of milliseconds of records. So
/// a sender that has used half of its limit pings, times the answer, and moves the limit towards
/// what the path and a short queue hold.
///
/// The path holds what it delivers in its usual round trip, which among busy virtual machines is
/// several times the least. A narrower window would not shorten that. It would only cut the stream
/// into more and smaller packets. See journal/windows-on-paths-with-jitter.md.
///
/// An answer is also late when either end pauses or has a long turn. A lower limit would not hasten
/// that, and would leave the path idle. So the limit rises whenever the path has run dry.
class Pacer {
 public:
  /// What the answer found.
  enum class Path : std::uint8_t {
    ordinary,
    clear,  ///< Nearly all that was written has been read.
    dry,    ///< Sends wait, although nearly all that was written has been read.
    full,   ///< Sends wait, and TCP has yet to deliver many earlier ones.
  };

  /// Whether a ping should follow what has been written, after a wait for the socket or not.
  [[nodiscard]] bool wants_ping(std::uint32_t unacknowledged, std::uint32_t limit,
                                bool was_blocked) const {
    return pinged_at_ == never &&
           unacknowledged >= (was_blocked ? FrameWindow::narrowest : limit) / 2;
  }
  /// `sent` is the stream's count. TCP's round trips have lately taken `jitter` beyond the least.
  void note_ping(std::uint64_t sent, Duration least_round_trip, Duration jitter, Time now) {
    awaited_ = sent;
    pinged_at_ = now;
    // More than this is taken for a queue of the job's own records, which a wider window lengthens.
    const Duration most_jitter = 8 * std::min<Duration>(least_round_trip, 1ms);
    allowed_ = 2 * (least_round_trip + std::min(jitter, most_jitter)) + longest_queue;
  }
  [[nodiscard]] bool is_answered(std::uint64_t acknowledged) const {
    return pinged_at_ != never && acknowledged >= awaited_;
  }

  /// Returns the new limit.
  std::uint32_t handle_answer(std::uint32_t limit, Path path, Time now) {
    // A window that goes in one write has its ping at the end, so a slow path seems dry once.
    const bool was_full = std::exchange(is_full_, path == Path::full);
    if (!is_full_ && !(was_full && path == Path::dry)) full_since_ = never;
    if (is_full_) full_since_ = std::min(full_since_, pinged_at_);
    // While the limit still doubles, it was the window that was full.
    if (full_since_ == never || limit >= 2 * limit_when_full_) {
      limit_when_full_ = limit;
      if (full_since_ != never) full_since_ = now;
    }
    const Duration waited = std::max<Duration>(now - std::exchange(pinged_at_, never), 1us);
    if (path == Path::dry) return 2 * limit;
    const double change = std::clamp(std::chrono::duration<double>(allowed_) / waited,
                                     path == Path::clear ? 1.0 : 0.5, 2.0);
    return std::max<std::uint32_t>(limit * change, FrameWindow::narrowest);
  }

  /// Whether the connection itself is the limit.
  [[nodiscard]] bool is_filling() const { return full_since_ != never; }
  /// Whether it has been so for longer than a burst lasts.
  [[nodiscard]] bool stays_full(Time now) const {
    return is_full_ && full_since_ <= now - longest_burst;
  }

 private:
  /// A receiver that groups its records may answer a millisecond late.
  static constexpr Duration longest_queue = 1500us;
  static constexpr Duration longest_burst = 20ms;

  std::uint64_t awaited_ = 0;
  Time pinged_at_ = never;
  Time full_since_ = never;
  Duration allowed_{};
  std::uint32_t limit_when_full_ = 0;
  bool is_full_ = false;
};

}  // namespace landfall::protocol
