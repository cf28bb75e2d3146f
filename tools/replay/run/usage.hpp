#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>

#include "replay/run/scheduler.hpp"

namespace landfall::replay {

/// What this process has used so far. Read it from the thread that calls `wait_for_alert`.
struct Usage {
  static Usage now(Scheduler& scheduler);

  std::chrono::nanoseconds worker_cpu{};
  std::chrono::nanoseconds progress_cpu{};  ///< Of every thread but the workers and the caller.
  std::uint64_t page_faults = 0;
  std::uint64_t disk_bytes = 0;
  std::uint64_t peak_rss_bytes = 0;
};

std::uint32_t open_sockets();
/// A size from /proc/self/status, such as "VmRSS:".
std::optional<std::uint64_t> process_status_bytes(std::string_view field);

/// The host's memory, or less if a batch system or a container has put a limit on this process.
std::uint64_t usable_memory_bytes();
/// The same for cores: `at_most`, or fewer under a CPU quota.
unsigned usable_cores(unsigned at_most);

}  // namespace landfall::replay
