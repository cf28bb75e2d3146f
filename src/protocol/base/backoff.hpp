#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Spaces out the attempts at something that keeps failing.
class Backoff {
 public:
  void reset() { failures_ = 0; }
  void note_failure() { failures_ = std::min(failures_ + 1, 16); }

  /// Zero before any failure. Then it doubles from 2 ms, up to `longest`.
  [[nodiscard]] Duration delay(Duration longest) const {
    return std::min<Duration>(2ms * ((1 << failures_) - 1), longest);
  }

 private:
  std::uint8_t failures_ = 0;
};

}  // namespace landfall::protocol
