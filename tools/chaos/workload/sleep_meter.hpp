#pragma once

#include <map>
#include <thread>

#include "chaos/record/entries.hpp"
#include "os/cpu_time.hpp"

namespace landfall::chaos {

/// Tells a worker that sleeps from one that runs or waits for a core, by the kernel's account.
/// The worker may move from one thread to another between two steps.
class SleepMeter {
 public:
  /// Call it at each of the worker's steps. Returns how long that has surely slept since the one
  /// before, or 0 if it was no longer than a turn may take.
  Micros step(Micros time_us);

 private:
  std::map<std::thread::id, os::ThreadTimer> timers_;
  std::thread::id last_thread_;
  Micros last_step_us_ = never;
  Micros last_lap_us_ = 0;
};

}  // namespace landfall::chaos
