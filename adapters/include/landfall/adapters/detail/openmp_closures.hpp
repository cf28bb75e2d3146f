// GCC's OpenMP tasks reach a lambda's captures through the lambda, and Clang's copy them unless
// they are shared. So under GCC each job has a task group, and the closures that it has called are
// kept until that is empty. No thread waits for that, since the tasks may need later callbacks, and
// those need threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "landfall/adapters/detail/libgomp_group.hpp"
#include "landfall/adapters/detail/wake_up.hpp"
#include "landfall/call_scope.hpp"
#include "landfall/ordered_queue.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::openmp::detail {

#ifdef __clang__
inline constexpr bool tasks_use_closures = false;
#else
inline constexpr bool tasks_use_closures = true;
#endif

/// Runs jobs so that their closures outlive their tasks.
class Closures {
 public:
  /// What becomes of the tasks that a job leaves.
  enum class Tasks : std::uint8_t {
    awaited,          ///< The job's thread runs them, since no other would.
    awaited_in_turn,  ///< And it runs those of each part before the next part.
    owed,             ///< They count for `has_owed_tasks`.
    left,
  };

  /// The ordered queue that a job has come through, and that must destroy its closures. Or null.
  using Home = std::shared_ptr<ReadyQueue>;

  /// It wakes `collector` when `has_tasks` becomes true.
  explicit Closures(landfall::detail::WakeUp& collector) : collector_(collector) {}

  /// Each job is a task, so that its `taskwait` and `depend` reach only its own tasks.
  void run(Job* job, Tasks tasks, const Home& home = {}) {
    if (tasks_use_closures && LibgompGroup::is_available())
      return as_a_task([&](std::uintptr_t task) { run_in(LibgompGroup(task), job, tasks, home); });
    if (!tasks_use_closures && !are_awaited(tasks)) return run_as_a_task(job);
    Kept kept;
    Home parts_home;
#pragma omp taskgroup
    {
      Scope scope(*this, job, are_awaited(tasks) ? tasks : Tasks::awaited, nullptr, kept);
      run_as_a_task(job);
      parts_home = scope.parts_home();
    }
    send_home(kept, parts_home);
  }

  /// Whether tasks have outlived their jobs, as far as `collect` has seen.
  [[nodiscard]] bool has_tasks() const { return unfinished_count_ > 0; }
  [[nodiscard]] bool has_owed_tasks() const { return owed_count_ > 0; }

  /// Whether a job has returned, and its thread awaits its tasks.
  [[nodiscard]] bool holds_a_thread() const { return held_threads_ > 0; }

  /// Looks for jobs whose tasks have ended. Returns the homes that now need a `destroy_unused`.
  std::vector<Home> collect() {
    std::vector<Home> due;
    const std::lock_guard lock(mutex_);
    unfinished_count_ -= unfinished_.remove_if([&](Unfinished& job) {
      if (job.group.has_tasks()) return false;
      if (!job.kept.empty()) {
        if (!unused_.contains(job.home)) due.push_back(job.home);
        std::ranges::move(job.kept, std::back_inserter(unused_[job.home]));
      }
      if (job.tasks == Tasks::owed) --owed_count_;
      return true;
    });
    return due;
  }

  // These run the program's destructors.
  void destroy_unused(const Home& home) {
    std::unique_lock lock(mutex_);
    const auto unused = unused_.extract(home);
    lock.unlock();
  }
  void destroy_all_unused() {
    std::map<Home, Kept> unused;
    const std::lock_guard lock(mutex_);
    unused.swap(unused_);
  }

  /// Runs the tasks of one job, if there is one whose tasks all wait for a thread. `is_idle` says
  /// that no thread runs tasks, and one that makes it false must then call `await_the_search`.
  bool run_left_tasks(const auto& is_idle) {
    std::list<Unfinished> taken;
    std::unique_lock lock(mutex_);
    if (!is_idle()) return false;
    const auto job = std::ranges::find_if(unfinished_, &LibgompGroup::has_only_unstarted_tasks,
                                          &Unfinished::group);
    if (job == unfinished_.end()) return false;
    taken.splice(taken.end(), unfinished_, job);
    lock.unlock();
    job->group.take_over_and_wait();
    lock.lock();
    unfinished_.splice(unfinished_.end(), taken);
    return true;
  }
  void await_the_search() { const std::lock_guard lock(mutex_); }

 private:
  using Kept = std::vector<std::shared_ptr<const void>>;

  struct Unfinished {
    LibgompGroup group;
    Kept kept;
    Tasks tasks;
    Home home;
  };

  class Scope final : CallScope {
   public:
    /// Without a `group`, it keeps every closure.
    Scope(Closures& closures, const Job* job, Tasks tasks, const LibgompGroup* group, Kept& kept)
        : closures_(closures), job_(job), tasks_(tasks), group_(group), kept_(kept) {}

    /// The home of the parts whose closures it has kept with the whole job's.
    [[nodiscard]] const Home& parts_home() const { return parts_home_; }

   private:
    void handle_return(std::shared_ptr<const void> closure) override {
      if (group_ != nullptr && !group_->has_tasks()) return;
      if (kept_.empty() || kept_.back() != closure) kept_.push_back(std::move(closure));
    }
    void handle_part(const Job* whole, Job* part) override {
      if (whole != job_) return part->run();
      const Home home = OrderedQueue::state_behind(whole);
      if (tasks_ != Tasks::awaited) return closures_.run(part, tasks_, home);
      // A part that awaited its tasks would hold up the later parts, which those tasks may need.
      parts_home_ = home;
      part->run();
    }

    Closures& closures_;
    const Job* job_;
    Tasks tasks_;
    const LibgompGroup* group_;
    Kept& kept_;
    Home parts_home_;
  };

  static bool are_awaited(Tasks tasks) {
    return tasks == Tasks::awaited || tasks == Tasks::awaited_in_turn;
  }

  static void run_as_a_task(Job* job) {
#pragma omp task if (false) firstprivate(job)
    job->run();
  }

  void run_in(LibgompGroup group, Job* job, Tasks tasks, const Home& home) {
    if (group.is_inside_a_reduction() && !are_awaited(tasks)) tasks = Tasks::awaited;
    Kept kept;
    Home parts_home;
    {
      Scope scope(*this, job, tasks, &group, kept);
      job->run();
      parts_home = scope.parts_home();
    }
    if (are_awaited(tasks)) {
      ++held_threads_;
      group.wait();
      --held_threads_;
      return send_home(kept, parts_home);
    }
    if (!group.has_tasks()) return group.wait();
    const std::lock_guard lock(mutex_);
    unfinished_.push_back({std::move(group), std::move(kept), tasks, home});
    if (tasks == Tasks::owed) ++owed_count_;
    if (unfinished_count_++ == 0) collector_.wake();
  }

  /// The ordered queue has gone on to its next callbacks, so it must destroy these between two.
  void send_home(Kept& kept, const Home& home) {
    if (!home || kept.empty()) return;
    std::unique_lock lock(mutex_);
    std::ranges::move(kept, std::back_inserter(unused_[home]));
    lock.unlock();
    home->push(Batch(Job::from([this, home] { destroy_unused(home); })));
  }

  landfall::detail::WakeUp& collector_;
  std::mutex mutex_;
  std::list<Unfinished> unfinished_;
  std::map<Home, Kept> unused_;
  std::atomic<std::size_t> unfinished_count_{0};
  std::atomic<std::size_t> owed_count_{0};
  std::atomic<unsigned> held_threads_{0};
};

}  // namespace landfall::openmp::detail
