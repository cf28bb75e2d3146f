// What detached tasks need from the adapter on LLVM's libomp.
//
// libomp treats a team of one as a special "serialized" team. A detached task leaves the state of
// such a team inconsistent, and version 14 aborts on an assertion at the end of the region.
#pragma once

#include <omp.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

// libomp exports these for programs built by GCC. Unlike a `parallel` construct, they let the
// caller go on as the new team's first thread, so a region can last as long as an object does.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" void GOMP_parallel_start(void (*body)(void*), void* argument, unsigned threads);
extern "C" void GOMP_parallel_end();
// NOLINTEND(readability-identifier-naming)

namespace landfall::openmp::detail {

inline bool event_would_be_ignored() { return false; }

/// While it lives, replaces a team of one by a nested team of two. The second thread sleeps
/// throughout, so tasks still run one at a time, on the caller's thread.
class Team {
 public:
  Team() {
    if (!is_alone_) return;
    // One more level, even if none was left, so that the program's own regions lose none.
    const int levels = std::max(max_active_levels_, omp_get_active_level());
    omp_set_max_active_levels(std::min(levels, omp_get_supported_active_levels() - 1) + 1);
    omp_set_dynamic(0);
    GOMP_parallel_start([](void* team) { static_cast<Team*>(team)->sleep_until_end(); }, this, 2);
    omp_set_dynamic(dynamic_);
  }
  Team(const Team&) = delete;
  Team& operator=(const Team&) = delete;

  ~Team() {
    if (!is_alone_) return;
    announce_end();
    GOMP_parallel_end();
    omp_set_dynamic(dynamic_);
    omp_set_max_active_levels(max_active_levels_);
  }

  /// libomp honours an event however many tasks it has.
  bool try_reserve(int /*tasks*/) { return true; }

 private:
  void sleep_until_end() {
    std::unique_lock lock(mutex_);
    end_announced_.wait(lock, [this] { return has_ended_; });
  }

  void announce_end() {
    const std::lock_guard lock(mutex_);
    has_ended_ = true;
    end_announced_.notify_one();
  }

  bool is_alone_ = omp_get_num_threads() == 1;
  int max_active_levels_ = omp_get_max_active_levels();
  int dynamic_ = omp_get_dynamic();
  std::mutex mutex_;
  std::condition_variable end_announced_;
  bool has_ended_ = false;
};

}  // namespace landfall::openmp::detail
