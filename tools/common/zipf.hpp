#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/random.hpp"

namespace landfall::common {

/// Draws one of `count` things, so that the first comes N times as often as the Nth.
class Zipf {
 public:
  explicit Zipf(std::size_t count) {
    for (std::uint64_t total = 0; weight_through_.size() < count;) {
      total += 1'000'000 / (weight_through_.size() + 1);
      weight_through_.push_back(total);
    }
  }

  [[nodiscard]] std::size_t draw(SplitMix& dice) const {
    return std::ranges::upper_bound(weight_through_, dice.below(weight_through_.back())) -
           weight_through_.begin();
  }

 private:
  std::vector<std::uint64_t> weight_through_;
};

}  // namespace landfall::common
