#include "tests/clocks/moved_clocks.hpp"

#include <sys/timerfd.h>

#include <atomic>
#include <cstdint>
#include <mutex>

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names
extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);
extern "C" int __real_timerfd_settime(int timer, int flags, const itimerspec* value,
                                      itimerspec* old);

namespace landfall::test {
namespace {

std::atomic<clockid_t> moved_clock{CLOCK_BOOTTIME};
std::atomic<time_t> moved_by_seconds{0};
std::atomic<bool> are_pauses_hidden{false};
std::atomic<std::int64_t> hidden{0};

constexpr std::int64_t second = 1'000'000'000;

std::int64_t nanoseconds_in(const timespec& time) { return time.tv_sec * second + time.tv_nsec; }

void add(std::int64_t nanoseconds, timespec& time) {
  const std::int64_t sum = nanoseconds_in(time) + nanoseconds;
  time = {sum / second, sum % second};
}

/// Reads the clock too, so that no pause can fall between the two unseen.
int read_without_pauses(clockid_t clock, timespec* time) {
  static std::mutex mutex;
  static std::int64_t last_read = 0;
  const std::lock_guard lock(mutex);
  for (;;) {
    const int result = __real_clock_gettime(clock, time);
    timespec now{};
    __real_clock_gettime(CLOCK_MONOTONIC, &now);
    const std::int64_t gap = last_read == 0 ? 0 : nanoseconds_in(now) - last_read;
    last_read = nanoseconds_in(now);
    if (gap <= 2 * second) {
      add(-hidden, *time);
      return result;
    }
    // The rest is for the timers that the kernel has fired meanwhile.
    hidden += gap - second / 2;
  }
}

}  // namespace

void move_clock(clockid_t clock, std::chrono::seconds by) {
  moved_clock = clock;
  moved_by_seconds += by.count();
}

void hide_pauses() { are_pauses_hidden = true; }

extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  const bool tells_time =
      clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME;
  if (are_pauses_hidden && tells_time) return read_without_pauses(clock, time);
  const int result = __real_clock_gettime(clock, time);
  if (clock == moved_clock) time->tv_sec += moved_by_seconds;
  return result;
}

extern "C" int __wrap_timerfd_settime(int timer, int flags, const itimerspec* value,
                                      itimerspec* old) {
  itimerspec real = *value;
  if ((flags & TFD_TIMER_ABSTIME) != 0 && nanoseconds_in(real.it_value) != 0)
    add(hidden, real.it_value);
  return __real_timerfd_settime(timer, flags, &real, old);
}

/// `std::chrono::steady_clock::now`, whose own call is inside a shared library.
extern "C" std::int64_t __wrap__ZNSt6chrono3_V212steady_clock3nowEv() {
  timespec time{};
  __wrap_clock_gettime(CLOCK_MONOTONIC, &time);
  return nanoseconds_in(time);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

}  // namespace landfall::test
