#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "common/random.hpp"

namespace landfall::chaos {

/// The draws that the campaign needs. Two machines derive the same exchange from the same seed.
class Random : public common::SplitMix {
 public:
  using SplitMix::SplitMix;

  /// An independent stream for each value of `key`.
  [[nodiscard]] Random fork(std::uint64_t key) const { return Random(seed_for(key)); }

  /// Both ends are included, and may be negative.
  std::int64_t between(std::int64_t low, std::int64_t high) {
    return static_cast<std::int64_t>(SplitMix::between(low, high));
  }

  /// Like `between`, with each doubling about as likely as any other.
  std::int64_t spread(std::uint64_t low, std::uint64_t high) {
    const int doublings = static_cast<int>(std::bit_width(high / low)) - 1;
    return static_cast<std::int64_t>(log_uniform(low, high, std::max(doublings, 1)));
  }

  template <typename T>
  T pick(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }
};

}  // namespace landfall::chaos
