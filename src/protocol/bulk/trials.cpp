#include "protocol/bulk/trials.hpp"

#include <algorithm>
#include <utility>

namespace landfall::protocol {
namespace {

/// More must be worth what they cost urgent messages, and fewer must cost almost nothing.
constexpr double least_gain_to_widen = 1.1;
constexpr double least_gain_to_narrow = 0.95;
/// A rate that moves by more than this factor says that something has changed.
constexpr double steady_factor = 1.4;
/// Measurements between two trials. They double with each trial that fails.
constexpr unsigned fewest_rests = 3;
constexpr unsigned most_rests = 48;

}  // namespace

void Trials::note_rate(double bytes_per_second, std::uint64_t most) {
  const double gain = bytes_per_second / settled_bytes_per_second_;
  if (const auto tried = std::exchange(trial_, std::nullopt)) {
    if (gain < (widening_ ? least_gain_to_widen : least_gain_to_narrow)) {
      widening_ = !widening_;
      rests_ = std::clamp(2 * rests_, fewest_rests, most_rests);
      rested_ = 0;
      return;
    }
    settled_ = *tried;
    rests_ = 0;
  } else if (gain > steady_factor || gain < 1 / steady_factor) {
    rests_ = std::min(rests_, fewest_rests);
  }
  // One slow moment before a trial must not pass for its gain.
  settled_bytes_per_second_ =
      rests_ == 0 ? bytes_per_second : (settled_bytes_per_second_ + bytes_per_second) / 2;
  if (most == 1 || rested_++ < rests_) return;

  // Those beyond `most` take no part, so a trial starts from those that do.
  const std::uint64_t now = std::min(settled_, most);
  if (now == 1 || now == most) widening_ = now == 1;
  trial_ = widening_ ? 2 * now : (now + 1) / 2;
}

}  // namespace landfall::protocol
