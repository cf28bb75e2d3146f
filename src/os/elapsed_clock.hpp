#pragma once

#include "landfall/types.hpp"

namespace landfall::os {

/// The clock that dates proofs of life: the steady clock, plus every gap that another clock has
/// shown.
///
/// The steady clock stands still while a host is suspended, and on some hypervisors while it is
/// paused. The boot clock or the wall clock then jumps ahead of it. A wall clock that is merely set
/// forward looks the same, and costs only the wait for the next heartbeat.
class ElapsedClock {
 public:
  /// Includes the gaps that `look_for_gaps` has found, on any thread.
  static Clock::time_point now();
  /// The same, after reading the other clocks too.
  static Clock::time_point look_for_gaps();
  /// What the steady clock shows at `time`, if no gap lies between then and now.
  static Clock::time_point to_steady(Clock::time_point time);
};

}  // namespace landfall::os
