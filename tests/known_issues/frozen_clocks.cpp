// These definitions take the place of the C library's, also for the C++ library's clocks.

#include "tests/known_issues/frozen_clocks.hpp"

#include <dlfcn.h>
#include <sys/timerfd.h>

#include <atomic>
#include <ctime>

namespace landfall::test {
namespace {

std::atomic<const std::function<std::chrono::seconds()>*> installed = nullptr;

time_t frozen_seconds() {
  const auto* const frozen = installed.load();
  return frozen == nullptr ? 0 : (*frozen)().count();
}

template <typename Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

void leave_out_of_clocks(std::function<std::chrono::seconds()> frozen) {
  static const auto* const kept = new auto(std::move(frozen));
  installed = kept;
}

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static auto* const real = original<int(clockid_t, timespec*)>("clock_gettime");
  // A stop between the two readings must not turn the clock back.
  for (;;) {
    const time_t frozen = frozen_seconds();
    const int result = real(clock, time);
    if (frozen != frozen_seconds()) continue;
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME) {
      time->tv_sec -= frozen;
    }
    return result;
  }
}

extern "C" int timerfd_settime(int timer, int flags, const itimerspec* setting,
                               itimerspec* old) noexcept {
  static auto* const real =
      original<int(int, int, const itimerspec*, itimerspec*)>("timerfd_settime");
  itimerspec moved = *setting;
  if ((flags & TFD_TIMER_ABSTIME) != 0 && moved.it_value.tv_sec != 0) {
    moved.it_value.tv_sec += frozen_seconds();
  }
  return real(timer, flags, &moved, old);
}

}  // namespace landfall::test
