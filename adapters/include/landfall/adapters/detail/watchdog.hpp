#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "landfall/adapters/detail/waiting_jobs.hpp"
#include "landfall/adapters/detail/wake_up.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::detail {

/// A thread that notices when a runtime has stopped taking jobs. It sleeps while there are none.
class Watchdog {
 public:
  static constexpr std::chrono::milliseconds tick{50};
  /// Jobs are overdue when none has started for this long.
  static constexpr std::chrono::milliseconds patience{1000};

  /// It prints `cause` the first time that no job has started for long.
  Watchdog(const WaitingJobs& jobs, const char* cause) : jobs_(jobs), cause_(cause) {}
  ~Watchdog() { stop(); }

  /// Calls `look` on each tick while jobs wait.
  void start(std::function<void()> look) {
    thread_->submit([this, look = std::move(look)] { watch(look); });
  }
  void stop() {
    must_stop_ = true;
    wake_up_.wake();
    thread_.reset();
  }
  void confine(std::span<const unsigned> cores) {
    if (!must_stop_) thread_->confine_workers(cores);
  }

  /// Call it after each push. It takes no lock.
  void notice() {
    if (is_asleep_) wake_up_.wake();
  }
  void look_now() { wake_up_.wake(); }

  /// For how long jobs have waited and none has started. It counts ticks, so a pause of the whole
  /// process adds little.
  [[nodiscard]] std::chrono::milliseconds waited() const {
    return started_ == jobs_.popped() ? waited_.load() : std::chrono::milliseconds();
  }

 private:
  static constexpr std::chrono::seconds warn_after{8};

  void warn_once() {
    if (cause_ == nullptr) return;
    std::fprintf(stderr, "landfall: no callback could start for %d s, because %s\n",
                 static_cast<int>(warn_after.count()), std::exchange(cause_, nullptr));
  }

  void watch(const std::function<void()>& look) {
    while (!must_stop_) {
      const std::uint64_t started = jobs_.popped();
      const bool has_jobs = jobs_.size() > 0;
      if (has_jobs) look();
      const Clock::time_point from = Clock::now();
      const bool has_slept = !wake_up_.sleep_for(tick) && Clock::now() - from >= tick;
      if (jobs_.popped() != started) continue;  // Not to sleep, so that a stream wakes it seldom.
      if (has_jobs && has_slept) {
        waited_ = waited() + tick;
        started_ = started;
        if (waited() >= warn_after) warn_once();
      }
      is_asleep_ = true;
      if (jobs_.size() == 0 && !must_stop_) wake_up_.sleep();
      is_asleep_ = false;
    }
  }

  const WaitingJobs& jobs_;
  const char* cause_;
  std::atomic<std::chrono::milliseconds> waited_{};
  std::atomic<std::uint64_t> started_{0};  ///< The count of jobs at which `waited_` holds.
  std::atomic<bool> is_asleep_{false};
  std::atomic<bool> must_stop_{false};
  WakeUp wake_up_;
  std::optional<ThreadPool> thread_{std::in_place};
};

}  // namespace landfall::detail
