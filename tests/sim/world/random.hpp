#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "common/random.hpp"
#include "protocol/base/config.hpp"

namespace landfall::sim {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::never;
using protocol::Time;

/// The draws that a schedule needs.
class Random : public common::SplitMix {
 public:
  using SplitMix::between;
  using SplitMix::SplitMix;

  Duration between(Duration least, Duration most) {
    return Duration(between(least.count(), most.count()));
  }

  /// Every order of magnitude is about as likely as any other.
  std::uint64_t spread(std::uint64_t least, std::uint64_t most) {
    return log_uniform(least, most, std::bit_width(most / least));
  }
  Duration spread(Duration least, Duration most) {
    return Duration(spread(least.count(), most.count()));
  }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return std::data(choices)[below(choices.size())];
  }
  auto& pick_from(auto& choices) { return choices[below(choices.size())]; }
};

}  // namespace landfall::sim
