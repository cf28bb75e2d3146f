#include "protocol/bulk/trials.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace landfall::protocol {
namespace {

/// More must be worth what they cost urgent messages, and fewer must cost almost nothing.
constexpr double least_gain_to_widen = 1.15;
constexpr double least_gain_to_narrow = 0.95;
/// A rate that moves by more than this factor says that something has changed.
constexpr double steady_factor = 1.4;
constexpr unsigned windows_measured = 4;
/// Measurements between two trials. They double with each trial that fails.
constexpr unsigned fewest_rests = 6;
constexpr unsigned most_rests = 96;

}  // namespace

std::optional<double> Trials::note_sample(const RateSample& sample, std::uint64_t window_bytes,
                                          std::uint64_t most) {
  // The peers that remain in a narrower trial must first enlarge their own windows.
  if (skipped_bytes_ < (trial_ && !widening_ ? 2 : 1) * window_bytes) {
    skipped_bytes_ += sample.chunk_bytes;
    return {};
  }
  meter_.add(sample);
  // A failing trial costs rate or priority while it lasts, so it ends as soon as that is plain.
  const double gain = meter_.bytes_per_second() / settled_bytes_per_second_;
  const bool is_failing = trial_ && gain < (widening_ ? 1.05 : 1 / steady_factor);
  const bool is_climbing = rests_ == 0 && widening_ && gain > steady_factor;
  if (meter_.bytes() < (is_failing ? 1 : is_climbing ? 2 : windows_measured) * window_bytes)
    return {};
  skipped_bytes_ = 0;
  const double rate = std::exchange(meter_, {}).bytes_per_second();
  note_rate(rate, most);
  return rate;
}

void Trials::note_rate(double bytes_per_second, std::uint64_t most) {
  const double gain = bytes_per_second / settled_bytes_per_second_;
  if (const auto tried = std::exchange(trial_, std::nullopt)) {
    if (gain < (widening_ ? least_gain_to_widen : least_gain_to_narrow)) return give_up();
    settled_ = *tried;
    rests_ = 0;
  } else if (gain > steady_factor || gain < 1 / steady_factor) {
    rests_ = std::min(rests_, fewest_rests);
  }
  // One slow moment before a trial must not pass for its gain.
  settled_bytes_per_second_ = rests_ == 0 || gain > 1.1
                                  ? bytes_per_second
                                  : (settled_bytes_per_second_ + bytes_per_second) / 2;
  if (most == 1 || rested_++ < rests_) return;

  // Those beyond `most` take no part, so a trial starts from those that do.
  const std::uint64_t now = std::min(settled_, std::bit_ceil(most));
  if (now <= fewest_ || now >= most) widening_ = now <= fewest_;
  trial_ = widening_ ? 2 * now : (now + 1) / 2;
}

void Trials::set_fewest(std::uint64_t fewest) {
  fewest_ = fewest;
  if (std::min(settled_, count()) >= fewest) return;
  abandon_trial();
  settled_ = std::max(settled_, fewest);
}

void Trials::give_up() {
  trial_.reset();
  widening_ = !widening_;
  rests_ = std::clamp(2 * rests_, is_reluctant_ ? most_rests / 2 : fewest_rests, most_rests);
  rested_ = 0;
}

void Trials::try_more(double bytes_per_second) {
  abandon_trial();
  settled_bytes_per_second_ = bytes_per_second;
  widening_ = true;
  trial_ = 2 * settled_;
}

}  // namespace landfall::protocol
