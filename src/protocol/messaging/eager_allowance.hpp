#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/messaging/frame_window.hpp"
#include "wire/frame.hpp"

namespace landfall::protocol {

/// Decides which of the messages to one peer go at once, and which are announced and pulled.
///
/// Pulling costs a round trip and four wake-ups, which is more than a mid-sized message's bytes do.
/// But only pulled bytes keep to the receiver's window, and only they spread over its movers. So
/// each receiver shares a few megabytes among its connections, for messages that nobody granted.
/// A sender that outruns its share has a stream, and announces until that has drained.
class EagerAllowance {
 public:
  /// Each connection's share, at a node that has this many.
  static std::uint32_t share_among(std::size_t connections) {
    return static_cast<std::uint32_t>(pool_bytes / std::max<std::size_t>(connections, 1));
  }

  void set_share(std::uint32_t bytes) {
    share_bytes_ = std::clamp<std::uint32_t>(bytes, least_share_bytes, 2 * wire::max_eager_bytes);
    window_frames_ =
        std::clamp(bytes / share_bytes_per_frame, FrameWindow::least_limit, most_window_frames);
  }

  /// How many messages and probes may be unacknowledged. The receiver keeps a reply for each.
  [[nodiscard]] std::uint32_t window_frames() const { return window_frames_; }

  /// Whether a block may be pushed on top of what is unconfirmed.
  [[nodiscard]] bool is_mostly_unused() const {
    return announced_ == 0 && eager_bytes_ <= share_bytes_ / 2;
  }
  /// The largest message that may go at once.
  [[nodiscard]] std::uint32_t room_bytes() const {
    if (announced_ > 0 || eager_bytes_ >= share_bytes_) return always_eager_bytes;
    return std::clamp<std::uint64_t>(share_bytes_ - eager_bytes_, always_eager_bytes,
                                     share_bytes_ / 2);
  }
  [[nodiscard]] bool allows(std::uint64_t size) const { return size <= room_bytes(); }

  /// Counts a message that was written (+1), or has been confirmed or taken back (-1).
  void count(std::uint64_t size, bool eager, int change) {
    if (size <= always_eager_bytes) return;
    if (eager) {
      eager_bytes_ += change * size;
    } else {
      announced_ += change;
    }
  }

 private:
  static constexpr std::uint64_t always_eager_bytes = 8 << 10;
  static constexpr std::uint32_t least_share_bytes = 64 << 10;
  static constexpr std::size_t pool_bytes = 4 << 20;
  static constexpr std::uint32_t share_bytes_per_frame = 128;
  static constexpr std::uint32_t most_window_frames = 4096;

  std::uint64_t eager_bytes_ = 0;
  std::uint32_t announced_ = 0;
  std::uint32_t share_bytes_ = least_share_bytes;
  std::uint32_t window_frames_ = most_window_frames;
};

}  // namespace landfall::protocol
