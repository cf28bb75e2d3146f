// Finds out when all threads of an arena wait. oneTBB cannot tell that from being busy, and a
// callback must never interrupt or stand in for a thread that is merely busy. So the kernel is
// asked.
//
// Spare threads run the jobs if those threads wait where no task of ours reaches them: inside a
// flow graph node that has a priority, or in a callback that sleeps.
#pragma once

#include <oneapi/tbb/flow_graph.h>
#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "landfall/adapters/detail/spare_threads.hpp"
#include "landfall/adapters/detail/thread_states.hpp"

namespace landfall::onetbb::detail {

class Spares {
 public:
  /// `run_one` returns false if there is no job. `in_jobs` gives the threads that are inside one.
  Spares(tbb::task_group_context& context, std::function<bool()> run_one,
         std::function<std::set<pid_t>()> in_jobs)
      : context_(context), run_one_(std::move(run_one)), in_jobs_(std::move(in_jobs)) {}

  /// A thread of the arena has taken a task of ours.
  void note_reached() {
    if (!is_reached_) is_reached_ = true;
  }
  [[nodiscard]] bool are_needed() const { return is_stuck_ && !is_reached_; }
  void wait_for_all() const { threads_.wait_for_all(); }

  /// Whether the last survey found that all threads wait, and that one of them can be reached.
  [[nodiscard]] bool leave_it_to_the_arena() const { return is_left_to_the_arena_; }

  /// On the watchdog, while jobs wait. Returns whether to look again soon.
  bool look(std::chrono::milliseconds waited) {
    if (is_reached_) is_stuck_ = false;
    if (waited.count() == 0) is_left_to_the_arena_ = false;
    if (states_.is_due(waited)) {
      const bool was_reached = is_reached_.exchange(false);
      const bool is_stuck = states_.all_wait(in_jobs_());
      is_left_to_the_arena_ = is_stuck && was_reached;
      if (is_stuck && !was_reached) start();
    }
    if (is_stuck_ && (newest_ == ended || States::waits_for_a_thread(newest_))) start();
    return is_stuck_;
  }

 private:
  using States = landfall::detail::ThreadStates;
  static constexpr pid_t ended = -1;

  void start() {
    is_stuck_ = true;
    newest_ = 0;
    if (!threads_.start([this] { serve(); })) newest_ = ended;
  }

  /// No other thread would run what its jobs spawn. A task that is put in from outside an arena
  /// comes after all that were spawned there, so the last put leaves none behind.
  void serve() {
    tbb::task_arena own(1, 1);
    const auto graph = own.execute([this] { return std::make_unique<tbb::flow::graph>(context_); });
    bool has_run = true;
    tbb::flow::function_node<bool> next(*graph, tbb::flow::unlimited, [&](bool) {
      newest_ = gettid();
      has_run = are_needed() && run_one_();
    });
    while (has_run) {
      next.try_put(true);
      graph->wait_for_all();
    }
    pid_t self = gettid();
    newest_.compare_exchange_strong(self, ended);
  }

  tbb::task_group_context& context_;
  std::function<bool()> run_one_;
  std::function<std::set<pid_t>()> in_jobs_;
  std::atomic<bool> is_reached_{false};  ///< Since the last survey.
  std::atomic<bool> is_stuck_{false};
  std::atomic<pid_t> newest_{0};  ///< The spare that looked for a job last.
  States states_;
  std::atomic<bool> is_left_to_the_arena_{false};
  landfall::detail::SpareThreads threads_;
};

}  // namespace landfall::onetbb::detail
