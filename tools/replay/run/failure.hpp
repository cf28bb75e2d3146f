#pragma once

#include <atomic>
#include <mutex>

#include "landfall/error.hpp"

namespace landfall::replay {

/// The first thing that went wrong in a run. What follows is usually its consequence.
class Failure {
 public:
  void raise(const Error& error) {
    const std::lock_guard lock(mutex_);
    if (!raised_.exchange(true)) error_ = error;
  }

  [[nodiscard]] bool raised() const { return raised_.load(std::memory_order_relaxed); }
  [[nodiscard]] Exception exception() {
    const std::lock_guard lock(mutex_);
    return {error_.code, error_.message};
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> raised_{false};
  Error error_;
};

}  // namespace landfall::replay
