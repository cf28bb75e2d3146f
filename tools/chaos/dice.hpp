#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace landfall::chaos {

/// SplitMix64, and draws that are the same with every standard library: two machines must derive
/// the same exchange from the same number.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : state_(seed) {}

  std::uint64_t next() {
    std::uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  /// Dice of their own for each value of `key`.
  [[nodiscard]] Dice fork(std::uint64_t key) const {
    return Dice(Dice(state_).next() ^ Dice(~key).next());
  }

  /// Both ends are included.
  std::int64_t between(std::int64_t low, std::int64_t high) {
    return low + static_cast<std::int64_t>(next() % static_cast<std::uint64_t>(high - low + 1));
  }

  /// Like `between`, with each doubling about as likely as any other.
  std::int64_t spread(std::int64_t low, std::int64_t high) {
    const auto doublings = std::bit_width(static_cast<std::uint64_t>(high / low)) - 1;
    const std::int64_t top = high >> between(0, std::max<std::int64_t>(doublings, 1) - 1);
    return between(std::max(low, top / 2), top);
  }

  bool one_in(std::uint64_t cases) { return next() % cases == 0; }

  template <typename T>
  T pick(const std::vector<T>& choices) {
    return choices[next() % choices.size()];
  }

 private:
  std::uint64_t state_;
};

}  // namespace landfall::chaos
