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

  /// `cpu_used` is by the whole process. If its other threads have used up a CPU quota, this one
  /// may wait for seconds, and that is no pause. A process that was stopped has used some too, so
  /// a very long gap always is one.
  void advance(Time wall, Duration cpu_used = {}) {
    const Duration gap = wall - now_.wall;
    const bool was_running = gap <= 4 * longest_gap_ && cpu_used >= gap / 40;
    const bool is_pause = gap > longest_gap_ && !was_running;
    now_ = {wall, now_.awake + (is_pause ? longest_gap_ : gap)};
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
