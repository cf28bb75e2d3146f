#pragma once

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <mutex>
#include <string>
#include <utility>

#include "landfall/job_stack.hpp"

namespace landfall::protocol {

/// The log's lines for the standard error stream, which may block. A worker prints them, so that
/// they come before the callbacks that follow. If none has by the second tick, another thread does.
class Printer {
 public:
  /// By all printers of this process.
  static inline std::atomic<std::uint64_t> printed_bytes = 0;

  /// Any thread may call these two, but only the second can wait.
  void add(std::string line) {
    lines_.push(Batch(Job::from([line = std::move(line)] {
      if (std::fputs(line.c_str(), stderr) >= 0) printed_bytes += line.size();
    })));
  }
  void print_all() {
    const std::lock_guard lock(mutex_);
    is_helped_ = false;
    has_waited_ = false;
    lines_.take().run_all();
  }

  /// For each tick. If it says yes, the caller has another thread call `print_all`.
  bool needs_help() {
    return !lines_.empty() && has_waited_.exchange(true) && !is_helped_.exchange(true);
  }

 private:
  JobStack lines_;
  std::atomic<bool> has_waited_ = false;
  std::atomic<bool> is_helped_ = false;
  std::mutex mutex_;
};

}  // namespace landfall::protocol
