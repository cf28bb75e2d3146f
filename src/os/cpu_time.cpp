#include "os/cpu_time.hpp"

#include <fcntl.h>

#include <array>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <limits>

namespace landfall::os {

ThreadTimer::ThreadTimer() : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

ThreadTimes ThreadTimer::lap() {
  std::array<char, 80> text{};
  if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* rest = nullptr;
  const std::chrono::nanoseconds running(std::strtoll(text.data(), &rest, 10));
  const ThreadTimes now{running, std::chrono::nanoseconds(std::strtoll(rest, nullptr, 10))};
  return now - std::exchange(last_, now);
}

std::chrono::nanoseconds process_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::map<unsigned, std::chrono::milliseconds> user_time_by_core() {
  constexpr auto whole_line = std::numeric_limits<std::streamsize>::max();
  const std::chrono::milliseconds unit(1000 / sysconf(_SC_CLK_TCK));
  std::map<unsigned, std::chrono::milliseconds> times;
  std::ifstream file("/proc/stat");
  unsigned core = 0;
  long user = 0;
  long nice = 0;
  // After the totals, each core has a line "cpuN user nice ...". The next line has no such number.
  while (file.ignore(whole_line, '\n').ignore(3) >> core >> user >> nice) {
    times[core] = (user + nice) * unit;
  }
  return times;
}

}  // namespace landfall::os
