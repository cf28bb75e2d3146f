// What detached tasks need from the adapter on LLVM's libomp.
//
// libomp treats a team of one as a special "serialized" team. A detached task leaves the state of
// such a team inconsistent, and version 14 aborts on an assertion at the end of the region.
#pragma once

#include <omp.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <optional>

#include "landfall/adapters/detail/libomp_entries.hpp"
#include "landfall/adapters/detail/stack.hpp"
#include "landfall/adapters/detail/task_group.hpp"

// libomp exports these for programs built by GCC. Unlike a `parallel` construct, they let the
// caller go on as the new team's first thread, so a region can last as long as an object does.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" void GOMP_parallel_start(void (*body)(void*), void* argument, unsigned threads);
extern "C" void GOMP_parallel_end();
// NOLINTEND(readability-identifier-naming)

namespace landfall::openmp::detail {

/// Travels in a task's copy of its admission. libomp discards the body of a cancelled detached task
/// and still waits for its event, which only that body could have passed on. It does destroy the
/// task's variables, so this ends the process with the cause where it would hang.
class Witness {
 public:
  Witness() = default;
  Witness(const Witness& other) { other.note_use(); }
  Witness& operator=(const Witness& other) {  // NOLINT(cert-oop54-cpp): it copies no state
    other.note_use();
    return *this;
  }

  ~Witness() {
    if (is_used_ || omp_get_cancellation() == 0) return;
    if (!GOMP_cancellation_point(task_group) || is_on_stack()) return;
    std::fputs(
        "landfall: a transfer's task was cancelled, and LLVM's libomp would wait for it for ever. "
        "Revoke the channel to give up early, or unset OMP_CANCELLATION\n",
        stderr);
    std::abort();
  }

  void note_use() const { is_used_ = true; }

 private:
  /// A task's variables never are.
  [[nodiscard]] bool is_on_stack() const {
    const auto& stack = landfall::detail::StackExtent::of_this_thread();
    return stack.bytes == 0 || stack.holds(this);
  }

  mutable std::atomic<bool> is_used_ = false;
};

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
    nested_teams_level = omp_get_level();
  }
  NestedTeam(const NestedTeam&) = delete;
  NestedTeam& operator=(const NestedTeam&) = delete;

  ~NestedTeam() {
    change([this] { has_ended_ = true; });
    GOMP_parallel_end();
    nested_teams_level = outer_level_;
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
  int outer_level_ = nested_teams_level;
  int dynamic_ = omp_get_dynamic();
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<omp_event_handle_t> events_;
  int relayed_ = 0;
  bool has_ended_ = false;
};

/// How a task's event is fulfilled, from any thread.
struct Fulfiller {
  /// libomp ignores no event.
  bool must_wait(omp_event_handle_t /*event*/) { return false; }

  void operator()(omp_event_handle_t event) const {
    nested != nullptr ? nested->fulfil(event) : omp_fulfill_event(event);
  }

  NestedTeam* nested = nullptr;
};

/// An event from outside the team puts a task on top of thread 1's queue, which buries any subtasks
/// that this thread waits for. The others can dig those out, but libomp lets them look beyond the
/// first task of a queue only once the team has had an untied one. This is the first task that
/// thread 1 can steal, and its child gives that thread a queue. Until then, events bury other
/// threads.
inline void let_threads_search_whole_queues() {
#pragma omp task untied
#pragma omp task
  std::atomic_signal_fence(std::memory_order_relaxed);
}

/// Replaces a team of one by a nested team.
class Team {
 public:
  Team() {
    if (omp_get_num_threads() == 1) {
      nested_.emplace();
    } else {
      let_threads_search_whole_queues();
    }
    ++throttles;
  }
  Team(const Team&) = delete;
  Team& operator=(const Team&) = delete;
  ~Team() { --throttles; }

  /// libomp honours an event however many tasks it has.
  bool try_reserve(int /*tasks*/) { return true; }

  static void await_children(){
#pragma omp taskwait
  }

  Fulfiller fulfiller() {
    return {nested_ ? &*nested_ : nullptr};
  }

 private:
  std::optional<NestedTeam> nested_;
};

}  // namespace landfall::openmp::detail
