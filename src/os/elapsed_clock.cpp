#include "os/elapsed_clock.hpp"

#include <algorithm>
#include <atomic>
#include <ctime>
#include <mutex>
#include <utility>

namespace landfall::os {
namespace {

using namespace std::chrono_literals;
using Duration = Clock::duration;

/// Smaller gaps add up until they pass this.
constexpr Duration least_gap = 1ms;
/// Counts as a long pause, and keeps a wall clock that is set to absurd dates from overflowing
/// ours.
constexpr Duration greatest_gap = 24h;

Duration read(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// How far the other clocks are ahead of the steady one.
struct Offsets {
  static Offsets from(Clock::time_point steady) {
    return {read(CLOCK_BOOTTIME) - steady.time_since_epoch(),
            read(CLOCK_REALTIME) - steady.time_since_epoch()};
  }

  /// A thread that loses its core between two readings would see a gap where there is none.
  static Offsets exactly() {
    for (;;) {
      const Clock::time_point before = Clock::now();
      const Offsets offsets = from(before);
      if (Clock::now() - before < least_gap / 4) return offsets;
    }
  }

  Duration boot;
  Duration wall;
};

class Gaps {
 public:
  [[nodiscard]] Duration total() const { return total_.load(); }

  [[nodiscard]] bool agree_with(const Offsets& seen) const {
    return abs(seen.boot - boot_.load()) < least_gap && abs(seen.wall - wall_.load()) < least_gap;
  }

  void measure() {
    const std::lock_guard lock(mutex_);
    const Offsets seen = Offsets::exactly();
    if (agree_with(seen)) return;
    // The total changes first, so whoever agrees with the new offsets also sees the gap.
    const Duration gap = std::max(seen.boot - boot_.load(), seen.wall - wall_.load());
    if (std::exchange(has_offsets_, true)) total_ = total() + std::clamp(gap, {}, greatest_gap);
    boot_ = seen.boot;
    wall_ = seen.wall;
  }

 private:
  std::mutex mutex_;
  bool has_offsets_ = false;
  std::atomic<Duration> boot_{};
  std::atomic<Duration> wall_{};
  std::atomic<Duration> total_{};
};

constinit Gaps gaps;

}  // namespace

Clock::time_point ElapsedClock::now() { return Clock::now() + gaps.total(); }

Clock::time_point ElapsedClock::look_for_gaps() {
  const Clock::time_point steady = Clock::now();
  if (gaps.agree_with(Offsets::from(steady))) return steady + gaps.total();
  gaps.measure();
  return now();
}

Clock::time_point ElapsedClock::to_steady(Clock::time_point time) { return time - gaps.total(); }

}  // namespace landfall::os
