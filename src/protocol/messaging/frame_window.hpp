#pragma once

#include <algorithm>
#include <cstdint>

namespace landfall::protocol {

/// Counts the frames of one kind that a peer has not acknowledged, in constant space. The count may
/// be too high, by at most those of one round trip.
///
/// A peer keeps its replies until they are acknowledged in turn. So a limit on the frames that call
/// for a reply is a limit on that memory.
class FrameWindow {
 public:
  /// A reader must acknowledge once it has this many frames to report.
  static constexpr std::uint32_t acknowledge_every = 128;
  /// A limit must be at least this, so that a full window always earns an acknowledgement.
  static constexpr std::uint32_t least_limit = 2 * acknowledge_every;
  /// A sender that pings may keep to as few as this. Fewer records would not fill a write.
  static constexpr std::uint32_t narrowest = 64;

  [[nodiscard]] std::uint32_t count() const { return count_; }

  /// A frame may count as several.
  void add(std::uint8_t weight = 1) {
    heaviest_ = count_ == 0 ? weight : std::max(heaviest_, weight);
    count_ += weight;
    since_mark_ += weight;
  }

  /// Both arguments count all of the stream's frames, of any kind.
  void acknowledge(std::uint64_t acknowledged, std::uint64_t sent) {
    if (acknowledged >= mark_) {
      count_ = std::min(count_, since_mark_);
      since_mark_ = 0;
      mark_ = sent;
    }
    count_ = std::min<std::uint64_t>(count_, (sent - acknowledged) * heaviest_);
    since_mark_ = std::min(since_mark_, count_);
  }

 private:
  std::uint64_t mark_ = 0;  ///< A place in the stream that is not acknowledged yet.
  std::uint16_t count_ = 0;
  std::uint16_t since_mark_ = 0;
  std::uint8_t heaviest_ = 1;  ///< Since the count was last 0.
};

}  // namespace landfall::protocol
