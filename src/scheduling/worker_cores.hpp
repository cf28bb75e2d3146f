#pragma once

#include <unistd.h>

#include <mutex>
#include <span>
#include <vector>

#include "os/affinity.hpp"

namespace landfall::scheduling {

/// Confines a queue's workers, including those that have not begun to run yet.
class WorkerCores {
 public:
  /// Each worker calls it as it starts. It must not end before the last `confine`.
  void enrol() {
    const std::lock_guard lock(mutex_);
    workers_.push_back(gettid());
    if (!cores_.empty()) os::narrow_thread(0, cores_);
  }

  void confine(std::span<const unsigned> cores) {
    const std::lock_guard lock(mutex_);
    cores_.assign(cores.begin(), cores.end());
    for (const pid_t worker : workers_) os::narrow_thread(worker, cores_);
  }

 private:
  std::mutex mutex_;
  std::vector<pid_t> workers_;
  std::vector<unsigned> cores_;
};

}  // namespace landfall::scheduling
