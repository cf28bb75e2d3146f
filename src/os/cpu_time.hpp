#pragma once

#include <sys/types.h>

#include <chrono>
#include <string>
#include <vector>

#include "os/descriptor.hpp"

namespace landfall::os {

std::chrono::nanoseconds cpu_time_of_process();

struct ThreadTimes {
  std::chrono::nanoseconds running{};
  std::chrono::nanoseconds waiting{};  ///< Ready to run, but without a core.

  void operator+=(const ThreadTimes& more) {
    running += more.running;
    waiting += more.waiting;
  }
  friend ThreadTimes operator-(const ThreadTimes& after, const ThreadTimes& before) {
    return {after.running - before.running, after.waiting - before.waiting};
  }
};

struct ThreadAccount {
  pid_t id = 0;
  std::string name{};
  ThreadTimes times{};  ///< Since it began.
};

/// Of this process. Empty without /proc.
std::vector<ThreadAccount> accounts_of_threads();

/// The kernel's account of the thread that makes this. Any thread may read it.
class ThreadTimer {
 public:
  ThreadTimer();

  /// The times since the last call. A wait counts once it has ended. Zero without /proc.
  ThreadTimes lap();

 private:
  Descriptor file_;
  ThreadTimes last_;
};

}  // namespace landfall::os
