#pragma once

#include <algorithm>
#include <cstdint>

namespace landfall::common {

inline constexpr std::uint64_t golden_gamma = 0x9e3779b97f4a7c15;

/// SplitMix64's step: a bijection in which every input bit affects every output bit. Generated
/// graphs, their fingerprints and simulator seeds all depend on its exact values.
constexpr std::uint64_t mix(std::uint64_t value) {
  value += golden_gamma;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// SplitMix64 with distributions of its own. The standard ones differ between libraries, and a
/// seed must give the same draws on every machine.
class SplitMix {
 public:
  explicit SplitMix(std::uint64_t seed) : state_(seed) {}

  std::uint64_t next() {
    const std::uint64_t value = mix(state_);
    state_ += golden_gamma;
    return value;
  }

  std::uint64_t below(std::uint64_t limit) { return next() % limit; }
  /// Both ends are included.
  std::uint64_t between(std::uint64_t least, std::uint64_t most) {
    return least + below(most - least + 1);
  }
  /// Never, if `odds` is 0.
  bool one_in(std::uint64_t odds) { return odds != 0 && below(odds) == 0; }

  /// Roughly log-uniform: picks one of the `octaves` halvings from `most` down, then a value in it.
  std::uint64_t log_uniform(std::uint64_t least, std::uint64_t most, std::uint64_t octaves) {
    const std::uint64_t top = most >> below(octaves);
    return between(std::max(least, top / 2), top);
  }

  /// The seed of an independent stream for each value of `key`. Draws nothing from this one.
  [[nodiscard]] std::uint64_t seed_for(std::uint64_t key) const { return mix(state_) ^ mix(~key); }

 private:
  std::uint64_t state_;
};

}  // namespace landfall::common
