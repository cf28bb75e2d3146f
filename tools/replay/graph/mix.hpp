#pragma once

#include <cstdint>

namespace landfall::replay {

/// SplitMix64's step: a bijection that spreads each bit over all, and is the same everywhere.
constexpr std::uint64_t mix(std::uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace landfall::replay
