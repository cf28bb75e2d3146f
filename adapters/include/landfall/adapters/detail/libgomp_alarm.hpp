#pragma once

#include <omp.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <ctime>

namespace landfall::openmp::detail {

/// Lives while a thread is in a wait from which libgomp may never start a queued task. That looks
/// the same whether a peer is slow or waits for such a task, so it is only reported.
class Alarm {
 public:
  Alarm() {
    ++waiting_threads_;
    sigevent how{};
    how.sigev_notify = SIGEV_THREAD;
    how.sigev_notify_function = report;
    how.sigev_value.sival_int = omp_get_num_threads();
    is_set_ = timer_create(CLOCK_MONOTONIC, &how, &timer_) == 0;
    const itimerspec when{.it_interval = {}, .it_value = {.tv_sec = 10, .tv_nsec = 0}};
    if (is_set_) timer_settime(timer_, 0, &when, nullptr);
  }
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;
  ~Alarm() {
    if (is_set_) timer_delete(timer_);
    --waiting_threads_;
  }

 private:
  static void report(sigval team_size) {
    static std::atomic<bool> has_reported = false;
    if (waiting_threads_ < team_size.sival_int || has_reported.exchange(true)) return;
    std::fputs(
        "landfall: for 10 s, an OpenMP team has been in waits from which GCC's libgomp does not "
        "start every queued task. If a peer needs such a task, the job hangs. Create the tasks of "
        "all transfers in the throttle's own task, and tell admit of every task\n",
        stderr);
  }

  static inline std::atomic<int> waiting_threads_ = 0;
  timer_t timer_{};
  bool is_set_ = false;
};

}  // namespace landfall::openmp::detail
