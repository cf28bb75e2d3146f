#pragma once

#include <algorithm>

#include "protocol/base/host.hpp"

namespace landfall::protocol {

/// One moment, on the host's clock and on a loop's own.
struct Instant {
  Time wall{};
  Time awake{};
};

/// A loop's own clock, which leaves out its pauses: nobody can answer a process that is stopped.
class AwakeClock {
 public:
  /// A longer gap between two readings is a pause, and counts for no more than `longest_gap`.
  AwakeClock(Time wall, Duration longest_gap) : now_{wall, wall}, longest_gap_(longest_gap) {}

  void advance(Time wall) {
    const Duration gap = wall - now_.wall;
    now_ = {wall, now_.awake + std::min(gap, longest_gap_)};
    if (gap > longest_gap_) woke_at_ = now_.awake;
  }

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] Time wall() const { return now_.wall; }
  [[nodiscard]] Time awake() const { return now_.awake; }

  [[nodiscard]] Duration since_last_pause() const { return now_.awake - woke_at_; }

  // These assume no pause between then and now.
  [[nodiscard]] Time to_awake(Time wall) const { return now_.awake + (wall - now_.wall); }
  [[nodiscard]] Time to_wall(Time awake) const {
    return awake == never ? never : now_.wall + (awake - now_.awake);
  }

 private:
  Instant now_;
  Duration longest_gap_;
  Time woke_at_{};
};

}  // namespace landfall::protocol
