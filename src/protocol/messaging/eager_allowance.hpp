#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/messaging/frame_window.hpp"
#include "wire/frame.hpp"

namespace landfall::protocol {

/// Decides which of the messages to one peer go at once, and which are announced and pulled. Those
/// that `Outbox` paces need no room here, but use it up.
///
/// Pulling costs a round trip and four wake-ups, which is more than a mid-sized message's bytes do.
/// But only pulled bytes keep to the receiver's window, and only they spread over its movers. So
/// each receiver shares a few megabytes among its connections, for messages that nobody granted,
/// and `Invitations` gives more to a few. A sender that outruns its share has a stream, and
/// announces until that has drained. So has one whose receiver keeps up, but which writes twice its
/// share without ever catching up with its posts: one thread is then the limit. Messages of under
/// half the size are no part of that stream, and need not wait their turn among the tiles.
class EagerAllowance {
 public:
  static constexpr std::uint32_t pool_bytes = 4 << 20;
  static constexpr std::uint32_t least_share_bytes = 64 << 10;

  /// What a sender may still send at once.
  struct alignas(8) Room {
    std::uint32_t left_bytes = 0;
    std::uint32_t largest_bytes = 0;

    [[nodiscard]] bool allows(std::uint64_t size) const {
      return size <= largest_bytes && charge_for(size) <= left_bytes;
    }
  };

  /// Each connection's share, at a node that has this many.
  static std::uint32_t share_among(std::size_t connections) {
    return static_cast<std::uint32_t>(pool_bytes / std::max<std::size_t>(connections, 1));
  }
  /// The first bytes of every message are free, so that no size costs much more than the last.
  static std::uint64_t charge_for(std::uint64_t size) { return size - std::min(size, free_bytes); }

  void set_share(std::uint32_t bytes, std::uint32_t invited_bytes = 0) {
    share_bytes_ = std::max(std::clamp(bytes, least_share_bytes, most_uninvited_bytes),
                            std::min(invited_bytes, pool_bytes));
    window_frames_ =
        std::clamp(bytes / share_bytes_per_frame, FrameWindow::least_limit, most_window_frames);
  }

  /// How many messages and probes may be unacknowledged. The receiver keeps a reply for each.
  [[nodiscard]] std::uint32_t window_frames() const { return window_frames_; }

  /// How many of those a paced message counts as, so that the narrowest window holds about one
  /// share.
  [[nodiscard]] std::uint8_t places_for(std::uint64_t size) const {
    return 1 + charge_for(size) * FrameWindow::narrowest / share_bytes_;
  }

  /// Whether a head may be pushed on top of what is unconfirmed.
  [[nodiscard]] bool is_mostly_unused() const {
    return announced_ == 0 && charged_bytes_ <= share_bytes_ / 2;
  }
  [[nodiscard]] Room room() const {
    const bool is_spent = charged_bytes_ >= share_bytes_ || has_long_run();
    const std::uint32_t largest_bytes =
        std::max<std::uint32_t>(std::min(share_bytes_, least_announced_bytes_) / 2, free_bytes);
    return {is_spent ? 0 : share_bytes_ - charged_bytes_, largest_bytes};
  }
  [[nodiscard]] bool allows(std::uint64_t size) const { return room().allows(size); }

  /// Whether a block fits the share by itself, and the sender has lately caught up with its posts.
  [[nodiscard]] bool is_outside_a_stream(std::uint64_t size) const {
    return size <= share_bytes_ && !has_long_run();
  }

  /// Counts a message that was written (+1), or has been confirmed or taken back (-1).
  void count(std::uint64_t size, bool eager, int change) {
    if (size <= free_bytes) return;
    if (eager) {
      charged_bytes_ += change * charge_for(size);
    } else {
      announced_ += change;
      least_announced_bytes_ =
          announced_ == 0 ? UINT32_MAX : std::min<std::uint64_t>(least_announced_bytes_, size);
    }
  }
  /// The engine has written an eager block.
  void extend_run(std::uint64_t size) { run_bytes_ += charge_for(size); }
  /// Nothing waits to be written.
  void end_run() { run_bytes_ = 0; }

 private:
  static constexpr std::uint64_t free_bytes = 8 << 10;
  static constexpr std::uint32_t most_uninvited_bytes = 256 << 10;
  static constexpr std::uint32_t share_bytes_per_frame = 128;
  static constexpr std::uint32_t most_window_frames = 4096;

  [[nodiscard]] bool has_long_run() const { return run_bytes_ >= 2 * share_bytes_; }

  std::uint32_t charged_bytes_ = 0;
  std::uint32_t announced_ = 0;
  std::uint32_t least_announced_bytes_ = UINT32_MAX;  ///< Since there last were none.
  std::uint32_t run_bytes_ = 0;
  std::uint32_t share_bytes_ = least_share_bytes;
  std::uint32_t window_frames_ = most_window_frames;
};

}  // namespace landfall::protocol
