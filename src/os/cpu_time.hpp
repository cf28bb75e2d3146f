#pragma once

#include <chrono>

#include "os/descriptor.hpp"

namespace landfall::os {

struct ThreadTimes {
  std::chrono::nanoseconds running{};
  std::chrono::nanoseconds waiting{};  ///< Ready to run, but without a core.

  friend ThreadTimes operator-(const ThreadTimes& after, const ThreadTimes& before) {
    return {after.running - before.running, after.waiting - before.waiting};
  }
};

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
