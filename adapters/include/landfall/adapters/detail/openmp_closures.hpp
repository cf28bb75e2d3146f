// GCC's OpenMP tasks reach a lambda's captures through the lambda, and Clang's copy them. So under
// GCC each job has a task group, and the closures that it has called are kept until that is empty.
// No thread waits for that, since the tasks may need later callbacks, and those need threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "landfall/adapters/detail/libgomp_group.hpp"
#include "landfall/adapters/detail/wake_up.hpp"
#include "landfall/call_scope.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::openmp::detail {

#ifdef __clang__
inline constexpr bool tasks_use_closures = false;
#else
inline constexpr bool tasks_use_closures = true;
// It is set on loading, since a program may make a callback before its queue.
inline const bool shares_closures = (CallScope::share_closures(), true);
#endif

/// Runs jobs so that their closures outlive their tasks.
class Closures {
 public:
  /// What becomes of the tasks that a job leaves.
  enum class Tasks : std::uint8_t {
    awaited,  ///< The job's thread runs them, since no other would.
    owed,     ///< They count for `has_owed_tasks`.
    left,
  };

  /// It wakes `collector` when `has_tasks` becomes true.
  explicit Closures(landfall::detail::WakeUp& collector) : collector_(collector) {}

  /// Each job is a task, so that its `taskwait` and `depend` reach only its own tasks.
  void run(Job* job, Tasks tasks) {
    if (tasks_use_closures && LibgompGroup::is_available())
      return as_a_task([&](std::uintptr_t task) { run_in(LibgompGroup(task), job, tasks); });
    if (!tasks_use_closures && tasks != Tasks::awaited) return run_as_a_task(job);
    Kept kept;
#pragma omp taskgroup
    {
      const Scope scope(*this, job, Tasks::awaited, nullptr, kept);
      run_as_a_task(job);
    }
  }

  /// Whether tasks have outlived their jobs, as far as `collect` has seen.
  [[nodiscard]] bool has_tasks() const { return unfinished_count_ > 0; }
  [[nodiscard]] bool has_owed_tasks() const { return owed_count_ > 0; }

  /// Looks for jobs whose tasks have ended. True if that makes a call of `destroy_unused` due.
  bool collect() {
    const std::lock_guard lock(mutex_);
    const bool was_due = !unused_.empty();
    unfinished_count_ -= unfinished_.remove_if([this](Unfinished& job) {
      if (job.group.has_tasks()) return false;
      std::ranges::move(job.kept, std::back_inserter(unused_));
      if (job.tasks == Tasks::owed) --owed_count_;
      return true;
    });
    return !was_due && !unused_.empty();
  }

  /// This runs the program's destructors.
  void destroy_unused() {
    Kept unused;
    const std::lock_guard lock(mutex_);
    unused.swap(unused_);
  }

 private:
  using Kept = std::vector<std::shared_ptr<const void>>;

  struct Unfinished {
    LibgompGroup group;
    Kept kept;
    Tasks tasks;
  };

  class Scope final : CallScope {
   public:
    /// Without a `group`, it keeps every closure.
    Scope(Closures& closures, const Job* job, Tasks tasks, const LibgompGroup* group, Kept& kept)
        : closures_(closures), job_(job), tasks_(tasks), group_(group), kept_(kept) {}

   private:
    void handle_return(std::shared_ptr<const void> closure) override {
      if (group_ != nullptr && !group_->has_tasks()) return;
      if (kept_.empty() || kept_.back() != closure) kept_.push_back(std::move(closure));
    }
    void handle_part(const Job* whole, Job* part) override {
      // A part that awaited its tasks would hold up the later parts, which those tasks may need.
      whole == job_&& tasks_ != Tasks::awaited ? closures_.run(part, tasks_) : part->run();
    }

    Closures& closures_;
    const Job* job_;
    Tasks tasks_;
    const LibgompGroup* group_;
    Kept& kept_;
  };

  static void run_as_a_task(Job* job) {
#pragma omp task if (false) firstprivate(job)
    job->run();
  }

  void run_in(LibgompGroup group, Job* job, Tasks tasks) {
    if (group.is_inside_a_reduction()) tasks = Tasks::awaited;
    Kept kept;
    {
      const Scope scope(*this, job, tasks, &group, kept);
      job->run();
    }
    if (tasks == Tasks::awaited || !group.has_tasks()) return group.wait();
    const std::lock_guard lock(mutex_);
    unfinished_.push_back({std::move(group), std::move(kept), tasks});
    if (tasks == Tasks::owed) ++owed_count_;
    if (unfinished_count_++ == 0) collector_.wake();
  }

  landfall::detail::WakeUp& collector_;
  std::mutex mutex_;
  std::list<Unfinished> unfinished_;
  Kept unused_;
  std::atomic<std::size_t> unfinished_count_{0};
  std::atomic<std::size_t> owed_count_{0};
};

}  // namespace landfall::openmp::detail
