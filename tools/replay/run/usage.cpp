#include "replay/run/usage.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "os/cgroups.hpp"

namespace landfall::replay {

std::optional<std::uint64_t> process_status_bytes(std::string_view field) {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != field) {
  }
  std::uint64_t kib = 0;
  if (!(status >> kib)) return std::nullopt;
  return kib << 10;
}

Usage Usage::now(Scheduler& scheduler) {
  rusage self{};
  getrusage(RUSAGE_SELF, &self);
  const std::chrono::nanoseconds workers = scheduler.cpu_time();
  const std::chrono::nanoseconds caller = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  return {.worker_cpu = workers,
          .progress_cpu = cpu_time(CLOCK_PROCESS_CPUTIME_ID) - workers - caller,
          .page_faults = static_cast<std::uint64_t>(self.ru_minflt + self.ru_majflt),
          .disk_bytes = static_cast<std::uint64_t>(self.ru_inblock + self.ru_oublock) * 512,
          // Not getrusage's figure, which starts at the size of the process that launched this one.
          .peak_rss_bytes = process_status_bytes("VmHWM:").value_or(0)};
}

std::uint32_t open_sockets() {
  std::uint32_t sockets = 0;
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed_meanwhile;
    if (descriptor.is_socket(closed_meanwhile)) ++sockets;
  }
  return sockets;
}

std::uint64_t usable_memory_bytes() {
  std::uint64_t bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& group : os::own_cgroups()) {
    std::uint64_t limit = 0;
    if (std::ifstream(group / "memory.max") >> limit) bytes = std::min(bytes, limit);
  }
  return bytes;
}

unsigned usable_cores(unsigned at_most) {
  for (const std::filesystem::path& group : os::own_cgroups()) {
    std::uint64_t quota = 0;
    std::uint64_t period = 0;
    if (std::ifstream(group / "cpu.max") >> quota >> period) {
      at_most = std::min<std::uint64_t>(at_most, (quota + period - 1) / period);
    }
  }
  return at_most;
}

}  // namespace landfall::replay
