#include "chaos/workload/sleep_meter.hpp"

#include <utility>

namespace landfall::chaos {

Micros SleepMeter::step(Micros time_us) {
  // Steps are too many for a system call each. So a sleep may seem this much shorter.
  constexpr Micros lap_us = 10 * millisecond;
  const std::thread::id current = std::this_thread::get_id();
  const std::thread::id previous = std::exchange(last_thread_, current);
  Micros slept_us = time_us - std::exchange(last_step_us_, time_us);
  timers_.try_emplace(current);
  if (time_us - last_lap_us_ < lap_us) return 0;

  last_lap_us_ = time_us;
  for (auto& [thread, timer] : timers_) {
    const os::ThreadTimes times = timer.lap();
    if (thread == current || thread == previous)
      slept_us -= (times.running + times.waiting) / std::chrono::microseconds(1);
  }
  return slept_us > timely_turn_us ? slept_us : 0;
}

}  // namespace landfall::chaos
