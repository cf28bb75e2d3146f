#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Decides whether a turn goes on serving a stream of records.
///
/// Each turn wakes a worker and writes confirmations, which costs as much as twenty records do. So
/// a stream gets several reads or writes in a turn. Everything else waits meanwhile, so the clock
/// ends that, and a node that is short of CPU keeps its short turns. See journal/record-rate.md.
class LongTurn {
 public:
  /// `lasted` says how long the present turn has. Only a stream makes it ask.
  explicit LongTurn(std::function<Duration()> lasted) : lasted_(std::move(lasted)) {}

  void begin() { batches_ = 0; }
  /// Follows each read and each write. Returns whether another like it may follow in this turn.
  bool goes_on_after(std::size_t bytes, std::uint64_t frames) {
    if (bytes < least_bytes || frames < fewest_frames) return false;
    return ++batches_ < most_batches && lasted_() < longest;
  }
  [[nodiscard]] bool has_served_a_stream() const { return batches_ > 0; }

 private:
  static constexpr std::size_t least_bytes = 128 << 10;
  static constexpr std::uint64_t fewest_frames = 30;
  static constexpr unsigned most_batches = 4;
  static constexpr Duration longest = 400us;

  std::function<Duration()> lasted_;
  unsigned batches_ = 0;
};

}  // namespace landfall::protocol
