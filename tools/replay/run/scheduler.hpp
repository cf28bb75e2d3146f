#pragma once

#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

#include "landfall/job_stack.hpp"
#include "landfall/thread_pool.hpp"
#include "replay/run/seating.hpp"
#include "scheduling/sleepers.hpp"
#include "scheduling/worker_cores.hpp"

namespace landfall::replay {

struct SchedulerOptions {
  unsigned workers = 1;
  WorkerClass worker_class = WorkerClass::background;
  /// While every worker is busy, `wait_for_alert` runs callbacks at once, at the cost of a wake-up.
  /// It helps a narrow `Window`, whose next post waits for a callback.
  bool prompt_callbacks = false;
  /// Pins each worker to one of the caller's cores, for a rank that has those to itself. Otherwise
  /// the kernel may wake a worker on a core that runs a background worker, while another core is
  /// idle. Do not use it with a polling thread, which would starve the worker on its core.
  bool pin_workers = false;
  /// For a rank with a core for each worker: see `Seating`.
  bool keep_workers_apart = false;
};

/// Holds ready tasks, and chooses among them only when a worker is free to run one.
class TaskSource {
 public:
  virtual void run_most_urgent(unsigned worker) = 0;

 protected:
  ~TaskSource() = default;
};

/// Workers that run callbacks first and tasks second, and sleep when there are neither. It has no
/// lock, so a pre-empted worker cannot hold up a progress thread.
class Scheduler final : public ReadyQueue {
 public:
  /// What a worker does next. One that is about to look for a task needs no wake-up to get one.
  enum class Caller { takes_a_task, is_busy };

  explicit Scheduler(const SchedulerOptions& options);
  /// Runs what is queued, then joins the workers.
  ~Scheduler() override;

  [[nodiscard]] unsigned workers() const { return options_.workers; }
  /// The CPU time that the workers have used.
  [[nodiscard]] std::chrono::nanoseconds cpu_time();

  [[nodiscard]] unsigned worker_count() const noexcept override { return workers(); }
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override { return false; }
  void push(Batch batch) noexcept override;
  [[nodiscard]] std::size_t backlog() const noexcept override { return tasks_ / workers(); }
  [[nodiscard]] bool push_takes_no_lock() const noexcept override { return true; }
  void confine_workers(std::span<const unsigned> cores) override { cores_.confine(cores); }
  /// From now on each worker sleeps in what `make_wait` makes for it, unless that is null.
  void cooperate(const std::function<std::unique_ptr<IdleWait>()>& make_wait);
  /// Has `source` called `count` more times. Wait until idle before changing to another source.
  void add_tasks(TaskSource& source, std::uint32_t count, Caller caller = Caller::takes_a_task);
  /// From a callback: runs `job` on this thread, after the callbacks that came with that one.
  static void after_this_batch(Job* job);
  /// Tells how long a task took on that worker, and for how much of that it had its core.
  void note_task(unsigned worker, std::chrono::nanoseconds wall, std::chrono::nanoseconds cpu);

  /// Sleeps until `alert` or the time limit, then runs the callbacks that busy workers have left.
  /// That is how a failure gets noticed in the middle of long tasks.
  void wait_for_alert(std::chrono::milliseconds limit);
  void alert() { sem_post(&alerts_); }
  void wait_until_idle();

 private:
  struct alignas(64) WorkerState {
    /// The share of its recent task time in which other threads had the core.
    std::atomic<float> preempted_share{0};
  };

  void stop();
  void work(unsigned worker);
  [[nodiscard]] bool has_work() const { return !callbacks_.empty() || tasks_ > 0; }
  void run_callbacks();
  void wake_helpers();
  /// Returns how many woke.
  std::uint32_t wake(std::uint32_t count);

  SchedulerOptions options_;
  std::vector<WorkerState> states_;
  scheduling::Sleepers sleepers_;
  std::atomic<bool> stopping_{false};
  alignas(64) JobStack callbacks_;
  alignas(64) std::atomic<std::uint32_t> idle_{0};  ///< Asleep, or on the way to or from that.
  alignas(64) std::atomic<std::uint32_t> tasks_{0};
  std::atomic<TaskSource*> source_{nullptr};
  sem_t alerts_{};
  scheduling::WorkerCores cores_;
  alignas(64) Seating seating_;
  std::vector<std::jthread> threads_;
};

/// Reads one of the kernel's CPU-time clocks.
std::chrono::nanoseconds cpu_time(clockid_t clock);

}  // namespace landfall::replay
