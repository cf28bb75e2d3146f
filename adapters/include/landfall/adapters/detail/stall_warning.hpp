#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <optional>
#include <utility>

#include "landfall/adapters/detail/waiting_jobs.hpp"
#include "landfall/adapters/detail/wake_up.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::detail {

/// Says once that jobs have long waited for a thread. It cannot tell a hang from slow work, and so
/// does nothing else.
class StallWarning {
 public:
  StallWarning(const WaitingJobs& jobs, const char* cause) {
    thread_->submit([this, &jobs, cause] {
      if (!await_a_stall(jobs)) return;
      std::fprintf(stderr, "landfall: no callback could start for %d s, because %s\n", patience_s,
                   cause);
    });
  }
  ~StallWarning() { stop(); }

  void stop() {
    must_stop_ = true;
    wake_up_.wake();
    thread_.reset();
  }

 private:
  static constexpr int patience_s = 8;

  /// Second by second, so that a pause of the whole process adds only one.
  bool await_a_stall(const WaitingJobs& jobs) {
    for (int waited_s = 0; waited_s < patience_s;) {
      const std::uint64_t started = jobs.popped();
      const bool has_jobs = jobs.size() > 0;
      const Clock::time_point end = Clock::now() + std::chrono::seconds(1);
      while (!must_stop_ && Clock::now() < end) wake_up_.sleep_for(end - Clock::now());
      if (must_stop_) return false;
      waited_s = has_jobs && jobs.popped() == started ? waited_s + 1 : 0;
    }
    return true;
  }

  std::atomic<bool> must_stop_{false};
  WakeUp wake_up_;
  std::optional<ThreadPool> thread_{std::in_place};
};

}  // namespace landfall::detail
