#include "os/cpu_time.hpp"

#include <fcntl.h>

#include <array>
#include <cstdlib>
#include <ctime>

namespace landfall::os {

std::chrono::nanoseconds cpu_time_of_process() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

ThreadTimer::ThreadTimer() : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

ThreadTimes ThreadTimer::lap() {
  std::array<char, 80> text{};
  if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* rest = nullptr;
  const std::chrono::nanoseconds running(std::strtoll(text.data(), &rest, 10));
  const ThreadTimes now{running, std::chrono::nanoseconds(std::strtoll(rest, nullptr, 10))};
  return now - std::exchange(last_, now);
}

}  // namespace landfall::os
