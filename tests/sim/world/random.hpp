#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "protocol/base/config.hpp"

namespace landfall::sim {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::never;
using protocol::Time;

/// SplitMix64. The standard distributions differ between libraries, and a seed must not.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t next() {
    std::uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB;
    return bits ^ bits >> 31;
  }

  std::uint64_t below(std::uint64_t limit) { return next() % limit; }
  std::uint64_t between(std::uint64_t least, std::uint64_t most) {
    return least + below(most - least + 1);
  }
  Duration between(Duration least, Duration most) {
    return Duration(between(least.count(), most.count()));
  }
  /// Never, if `odds` is 0.
  bool one_in(std::uint64_t odds) { return odds != 0 && below(odds) == 0; }

  /// Every order of magnitude is about as likely as any other.
  std::uint64_t spread(std::uint64_t least, std::uint64_t most) {
    const std::uint64_t top = most >> below(std::bit_width(most / least));
    return between(std::max(least, top / 2), top);
  }
  Duration spread(Duration least, Duration most) {
    return Duration(spread(least.count(), most.count()));
  }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return std::data(choices)[below(choices.size())];
  }
  auto& pick_from(auto& choices) { return choices[below(choices.size())]; }

 private:
  std::uint64_t state_;
};

}  // namespace landfall::sim
