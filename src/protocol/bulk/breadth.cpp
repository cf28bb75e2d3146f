#include "protocol/bulk/breadth.hpp"

#include <algorithm>
#include <utility>

namespace landfall::protocol {
namespace {

/// More peers must be worth what they take from urgent messages, and fewer must cost almost
/// nothing.
constexpr double least_gain_to_widen = 1.1;
constexpr double least_gain_to_narrow = 0.97;
/// Measurements without a trial, after one that failed.
constexpr unsigned rests = 6;

}  // namespace

void Breadth::note_rate(double bytes_per_second, std::uint64_t most) {
  if (const auto tried = std::exchange(trial_, std::nullopt)) {
    const double gain = bytes_per_second / settled_bytes_per_second_;
    if (gain < (widening_ ? least_gain_to_widen : least_gain_to_narrow)) return turn_round();
    settled_ = *tried;
  }
  settled_bytes_per_second_ = bytes_per_second;
  if (most == 1) return;
  if (rests_left_ > 0) {
    --rests_left_;
    return;
  }
  // Peers beyond `most` take no part, so a trial starts from those that do.
  const std::uint64_t now = std::min(settled_, most);
  const std::uint64_t next = widening_ ? 2 * now : (now + 1) / 2;
  if (std::min(next, most) == now) return turn_round();
  trial_ = next;
}

void Breadth::turn_round() {
  widening_ = !widening_;
  rests_left_ = rests;
}

}  // namespace landfall::protocol
