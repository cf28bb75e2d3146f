// What detached tasks need from the adapter on LLVM's libomp.
//
// libomp treats a team of one as a special "serialized" team. A detached task leaves the state of
// such a team inconsistent, and version 14 aborts on an assertion at the end of the region.
#pragma once

#include <omp.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "landfall/error.hpp"

// libomp exports these for programs built by GCC. Unlike a `parallel` construct, they let the
// caller go on as the new team's first thread, so a region can last as long as an object does.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" void GOMP_parallel_start(void (*body)(void*), void* argument, unsigned threads);
extern "C" void GOMP_parallel_end();
// NOLINTEND(readability-identifier-naming)

namespace landfall::openmp::detail {

inline bool event_would_be_ignored() { return false; }

/// While it lives, the caller leads a nested team of two. The second thread runs none of the
/// program's tasks, so those still run one at a time, on the caller's thread.
class NestedTeam {
 public:
  NestedTeam() {
    // One more level, even if none was left, so that the program's own regions lose none.
    const int levels = std::max(max_active_levels_, omp_get_active_level());
    omp_set_max_active_levels(std::min(levels, omp_get_supported_active_levels() - 1) + 1);
    omp_set_dynamic(0);
    GOMP_parallel_start([](void* team) { static_cast<NestedTeam*>(team)->relay_events(); }, this,
                        2);
    omp_set_dynamic(dynamic_);
  }
  NestedTeam(const NestedTeam&) = delete;
  NestedTeam& operator=(const NestedTeam&) = delete;

  ~NestedTeam() {
    change([this] { has_ended_ = true; });
    GOMP_parallel_end();
    omp_set_dynamic(dynamic_);
    omp_set_max_active_levels(max_active_levels_);
  }

  /// An event that is fulfilled from outside the team puts a task on top of the first thread's
  /// queue. If that thread is waiting for the subtasks of a task, it may not take that one, and
  /// cannot reach them below it. So the event becomes a task in the second thread's queue, which
  /// the first takes when it has nothing else to run.
  void fulfil(omp_event_handle_t event) {
    change([&] { events_.push_back(event); });
  }

 private:
  /// libomp runs a task at once if its creator has 256 in its queue.
  static constexpr int most_relayed = 128;

  void change(auto how) {
    const std::lock_guard lock(mutex_);
    how();
    changed_.notify_one();
  }

  /// Nothing once the team ends.
  std::optional<omp_event_handle_t> next_event() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock,
                  [&] { return has_ended_ || (!events_.empty() && relayed_ < most_relayed); });
    if (has_ended_) return std::nullopt;
    ++relayed_;
    const omp_event_handle_t event = events_.front();
    events_.pop_front();
    return event;
  }

  void relay_events() {
    while (const auto next = next_event()) {
      const omp_event_handle_t event = *next;
      // Untied, so that the first thread may take it inside any wait.
#pragma omp task untied firstprivate(event)
      {
        omp_fulfill_event(event);
        change([this] { --relayed_; });
      }
    }
  }

  int max_active_levels_ = omp_get_max_active_levels();
  int dynamic_ = omp_get_dynamic();
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<omp_event_handle_t> events_;
  int relayed_ = 0;
  bool has_ended_ = false;
};

/// How a task's event is fulfilled, from any thread.
struct Fulfiller {
  void operator()(omp_event_handle_t event) const {
    nested != nullptr ? nested->fulfil(event) : omp_fulfill_event(event);
  }

  NestedTeam* nested = nullptr;
};

/// Replaces a team of one by a nested team.
class Team {
 public:
  Team() {
    if (omp_get_cancellation() != 0) {
      throw Exception(ErrorCode::invalid_argument,
                      "LLVM's libomp waits for ever for a detached task that is cancelled, so "
                      "transfers cannot be used with OMP_CANCELLATION=true: unset it, and revoke "
                      "the channel to give up early");
    }
    if (omp_get_num_threads() == 1) nested_.emplace();
  }

  /// libomp honours an event however many tasks it has.
  bool try_reserve(int /*tasks*/) { return true; }

  Fulfiller fulfiller() { return {nested_ ? &*nested_ : nullptr}; }

 private:
  std::optional<NestedTeam> nested_;
};

}  // namespace landfall::openmp::detail
