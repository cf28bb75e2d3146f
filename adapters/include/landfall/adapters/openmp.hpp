#pragma once

#include <omp.h>

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "landfall/adapters/detail/openmp_team.hpp"
#include "landfall/completion.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::openmp {

/// Ends one `TeamQueue::run`, which returns the argument. Any thread may call it or a copy of it,
/// and of the calls before `run` returns, the first failure counts. It can be an operation's
/// callback: `node.drain(finish)`.
using Finish = std::function<void(Completion)>;

/// Runs each callback as an OpenMP task. It lasts until the tasks that it has created have ended,
/// so those may use its captures and arguments.
///
/// Outside `run`, callbacks wait until the thread that made the queue is in `block_on`, and run
/// there.
///
/// So keep no lock or scratch space of theirs across that call.
///
/// - A task must not share a local variable of a function that returns first, such as a by-value
///   parameter behind your own `std::function`. Nor may all workers wait for tasks that have not
///   begun.
/// - `depend` works only among one callback's tasks. For a task that needs several blocks, count
///   them, and let the last callback create it.
/// - `cancel taskgroup` never drops a callback.
/// - With `OMP_MAX_TASK_PRIORITY=1` or more, callbacks pass ready tasks. Beyond 64 of those for
///   each thread, libgomp queues no more, and callbacks start once a second. The tasks that this
///   takes cost each `run` about 1 ms.
/// - Where the team shares cores with the progress threads, set `OMP_WAIT_POLICY=passive`. LLVM's
///   libomp 14 spins inside `run` even then.
///
/// It is tested with GCC 12 and Clang 14, whose runtime can abort on a detached task in a team of
/// one. It also works with a static runtime and in a plug-in. Beyond the standard, it needs only
/// `GOMP_taskgroup_start` and `GOMP_taskgroup_end`, which both runtimes export.
class TeamQueue final : public ReadyQueue {
 public:
  TeamQueue() = default;
  TeamQueue(const TeamQueue&) = delete;
  TeamQueue& operator=(const TeamQueue&) = delete;
  /// Runs what is queued, and what that queues in turn.
  ~TeamQueue() override { team_->lose_the_queue(); }

  /// Opens a parallel region whose first task is `start`. Returns once that task's argument has
  /// been called, and the callbacks that were ready by then have ended. Throws `Exception` if
  /// another `run` has not returned.
  ///
  /// In a team of two or more, the calling thread only hands out callbacks.
  Completion run(Function<void(const Finish&)> start, int threads = omp_get_max_threads()) {
    if (!start || threads < 1) {
      throw Exception(ErrorCode::invalid_argument,
                      "a team needs a first task, and at least one thread");
    }
    struct Outcome {
      std::mutex mutex;
      std::optional<Completion> completion;
    };
    const std::shared_ptr<detail::Team> team = team_;  // A callback may destroy this queue.
    const auto outcome = std::make_shared<Outcome>();
    const Finish finish = [team, outcome](Completion done) {
      // Callbacks run in any order, so a drain's success may come before a failure that it covers.
      std::unique_lock lock(outcome->mutex);
      const bool is_first = !outcome->completion;
      if (is_first || (outcome->completion->ok() && !done.ok()))
        outcome->completion = std::move(done);
      lock.unlock();
      if (is_first) team->shared_from_this()->finish();  // That lets `run` destroy this function.
    };
    team->open([&] { start(finish); }, threads);
    const std::lock_guard lock(outcome->mutex);
    return *outcome->completion;
  }

  void push(Batch batch) noexcept override {
    shared_state()->push(std::move(batch));  // A job may destroy this queue before the push ends.
  }
  [[nodiscard]] std::size_t backlog() const noexcept override { return team_->backlog(); }
  [[nodiscard]] unsigned worker_count() const noexcept override { return team_->worker_count(); }
  void confine_workers(std::span<const unsigned> cores) override { team_->confine_workers(cores); }
  [[nodiscard]] std::shared_ptr<ReadyQueue> shared_state() override { return team_; }

 private:
  std::shared_ptr<detail::Team> team_ = std::make_shared<detail::Team>();
};

/// Moves the team's threads to `WorkerClass::background`, for good. Call it outside any parallel
/// region. The caller is one of them, and new threads inherit its class: join the node first.
inline void lower_workers() {
#pragma omp parallel
  lower_this_thread();
}

}  // namespace landfall::openmp
