// The last resort for an arena whose threads all wait where no task of ours can reach them: inside
// a flow graph node that has a priority, or in a callback that sleeps.
//
// A spare thread is outside the arena, so it must never stand in for threads that are merely busy.
// oneTBB cannot tell the two apart, so the kernel is asked.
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
#include "landfall/types.hpp"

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

  /// On the watchdog, while jobs wait. Returns whether to look again soon.
  bool look(std::chrono::milliseconds waited) {
    if (is_reached_ || (!is_stuck_ && waited < between_surveys)) {
      is_stuck_ = false;
      is_reached_ = false;
      states_ = {};
      next_survey_ = {};
    } else if (Clock::now() >= next_survey_) {
      const bool is_first =
          std::exchange(next_survey_, Clock::now() + between_surveys) == Clock::time_point();
      if (all_wait() && !is_first && waited >= between_surveys) start();
    } else if (is_stuck_ && (newest_ == ended || States::waits_for_a_thread(newest_))) {
      start();
    }
    return is_stuck_;
  }

 private:
  using States = landfall::detail::ThreadStates;
  static constexpr std::chrono::milliseconds between_surveys{500};
  static constexpr pid_t ended = -1;

  bool all_wait() {
    const States::Survey survey = states_.survey();
    if (survey.any_works) return false;
    const std::set<pid_t> threads = in_jobs_();
    return survey.any_spins ||
           (!threads.empty() && std::ranges::all_of(threads, States::waits_for_a_thread));
  }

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
  std::atomic<bool> is_reached_{false};  ///< Since the last look.
  std::atomic<bool> is_stuck_{false};
  std::atomic<pid_t> newest_{0};  ///< The spare that looked for a job last.
  States states_;
  Clock::time_point next_survey_{};
  landfall::detail::SpareThreads threads_;
};

}  // namespace landfall::onetbb::detail
