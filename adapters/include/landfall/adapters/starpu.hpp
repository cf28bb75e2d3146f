#pragma once

#include <starpu.h>

#include <atomic>
#include <cstdint>
#include <exception>
#include <memory>
#include <mutex>
#include <thread>
#include <type_traits>
#include <utility>

#include "landfall/adapters/detail/starpu_backlog.hpp"
#include "landfall/adapters/detail/starpu_cores.hpp"
#include "landfall/adapters/detail/starpu_idle.hpp"
#include "landfall/adapters/detail/starpu_layout.hpp"
#include "landfall/channel.hpp"
#include "landfall/thread_pool.hpp"
#include "landfall/unawaited.hpp"

/// Transfers of StarPU data, ordered with the tasks around them as if they were tasks themselves.
/// For drains, and for the order on their tags, they count as posted from the call on, even while
/// their handles are not ready.
///
/// Join the node with a `starpu::Queue`.
namespace landfall::starpu {

/// What happens once the callback of a failed receive has run. StarPU cannot fail or skip the tasks
/// that wait for the block, and the block's contents are unspecified.
enum class AfterFailure : std::uint8_t {
  end_process,  ///< Through std::terminate, with the error's message, before any of those tasks
                ///< runs.
  run_tasks,    ///< For a callback that has told those tasks to ignore the block, or has filled it.
};

namespace detail {

/// Never destroyed, since StarPU's workers still run while exit() destroys statics. Visible, so
/// that libraries which hide their symbols share it. An acquire may run callbacks of the program.
[[gnu::visibility("default")]] inline std::recursive_mutex& submitting() {
  static auto* const mutex = new std::recursive_mutex;
  return *mutex;
}

/// Terminates with an active exception, so that its message is printed.
[[noreturn]] inline void end_process(const Error& error) {
  try {
    throw Exception(error.code, error.message);
  } catch (...) {
    std::terminate();
  }
}

/// An operation that is posted at once, and so keeps its place on its tag, and that gets its buffer
/// when StarPU hands over the handle. It may fail before that, so it ends once both have happened.
template <typename Buffer>
class Transfer final : Job {
 public:
  /// `post` makes the operation, with `buffer_follows` and the callback that it is given.
  static void submit(const Channel& channel, starpu_data_handle_t handle, Callback callback,
                     AfterFailure after_failure, auto post) {
    if (!moves_in_place(handle)) {
      throw Exception(
          ErrorCode::invalid_argument,
          "only StarPU variables, vectors, matrices, blocks and void data can be transferred");
    }
    std::unique_ptr<Transfer> transfer(new Transfer(channel, handle, std::move(callback)));
    transfer->survives_failure_ = transfer->callback_ && after_failure == AfterFailure::run_tasks;
    // Posts and acquires must have one order, or two threads' transfers could wait for each other.
    const std::lock_guard lock(submitting());
    transfer->operation_ = post([self = transfer.get()](Completion done) {
      if (!done.ok()) self->keep_until_run(done.error);
      self->done_ = std::move(done);
      if (--self->awaited_ == 0) self->run();
    });
    // It names main memory, since a plain acquire brings the data to its home, which may be a disk.
    starpu_data_acquire_on_node_cb(
        handle, STARPU_MAIN_RAM, std::is_same_v<Buffer, ConstBuffer> ? STARPU_R : STARPU_W,
        [](void* self) { static_cast<Transfer*>(self)->supply_buffer(); }, transfer.release());
  }

 private:
  Transfer(const Channel& channel, starpu_data_handle_t handle, Callback callback)
      : channel_(channel), handle_(handle), callback_(std::move(callback)) {}

  /// The handle may never become ready, and the program has not heard of the failure until then.
  void keep_until_run(const Error& failure) {
    leave_unheard_ = keep_unheard(failure);
    if (leave_unheard_ && !callback_) leave_unheard_();
  }

  void supply_buffer() noexcept {
    channel_.supply_buffer(operation_, pieces_of<Buffer>(handle_));
    if (--awaited_ > 0) return;
    const std::shared_ptr<ReadyQueue> queue = queue_;
    queue->push(Batch(this));
  }

  void run() noexcept override {
    const std::unique_ptr<Transfer> self(this);
    // These come first, since the callback may wait for a drain, or end the process.
    if (callback_) leave_unheard_ = {};
    unfinished_.release();
    if (callback_) callback_(done_);
    if (!done_.ok() && !survives_failure_) end_process(done_.error);
    ready_tasks.count();
    starpu_data_release_on_node(handle_, STARPU_MAIN_RAM);
  }

  Channel channel_;
  std::shared_ptr<ReadyQueue> queue_ = channel_.ready_queue().shared_state();
  starpu_data_handle_t handle_;
  Callback callback_;
  bool survives_failure_ = false;
  /// A drain waits for it, even if the operation has failed.
  DrainHold unfinished_ = channel_.hold_drains();
  OperationId operation_{};
  Completion done_;
  Function<void()> leave_unheard_;
  std::atomic<int> awaited_ = 2;
};

}  // namespace detail

/// Runs callbacks in order on a thread of its own, since releasing a handle takes the scheduler's
/// locks. Its backlog is that of StarPU's workers, which from now on give way when they are idle.
///
/// The hook for that is never removed, so a plug-in that has made a queue is never unloaded.
class Queue final : public ReadyQueue {
 public:
  Queue() { detail::have_idle_workers_give_way(); }

  void push(Batch batch) noexcept override {
    shared_state()->push(std::move(batch));  // A job may destroy this queue before the push ends.
  }
  [[nodiscard]] std::size_t backlog() const noexcept override { return state_->backlog(); }
  [[nodiscard]] unsigned worker_count() const noexcept override { return state_->worker_count(); }
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override {
    return state_->owes_callbacks_in_order();
  }
  [[nodiscard]] bool has_worker(std::thread::id id) const noexcept override {
    return state_->has_worker(id);
  }
  /// That is the queue's own thread. StarPU's workers are placed by `init`.
  void confine_workers(std::span<const unsigned> cores) override { state_->confine_workers(cores); }
  [[nodiscard]] std::shared_ptr<ReadyQueue> shared_state() override { return state_; }

 private:
  struct State final : ReadyQueue {
    explicit State(std::shared_ptr<ReadyQueue> thread) : thread(std::move(thread)) {}

    void push(Batch batch) noexcept override { thread->push(std::move(batch)); }
    [[nodiscard]] std::size_t backlog() const noexcept override {
      return detail::ready_tasks.backlog();
    }
    [[nodiscard]] unsigned worker_count() const noexcept override {
      return detail::ready_tasks.workers();
    }
    [[nodiscard]] bool owes_callbacks_in_order() const noexcept override {
      return thread->owes_callbacks_in_order();
    }
    [[nodiscard]] bool has_worker(std::thread::id id) const noexcept override {
      return thread->has_worker(id);
    }
    void confine_workers(std::span<const unsigned> cores) override {
      thread->confine_workers(cores);
    }

    std::shared_ptr<ReadyQueue> thread;
  };

  ThreadPool thread_;
  std::shared_ptr<State> state_ = std::make_shared<State>(thread_.shared_state());
};

/// `starpu_init`, with no worker on the cores that `options` reserve.
inline int init(const Options& options, starpu_conf* configuration = nullptr) {
  return detail::on_worker_cores(options, [=] { return starpu_init(configuration); });
}

/// Writes `handle` with a message of exactly its size. Tasks submitted later wait for it.
///
/// `callback` runs before they are released. A failure then ends the process, unless there is a
/// callback and `after_failure` says to run the tasks all the same.
///
/// Variables, vectors, matrices, blocks and void data travel through main memory, without padding.
/// Other layouts throw `invalid_argument`. Reuse handles, since registering one costs more than a
/// small transfer.
///
/// A handle that is not ready holds up later transfers with that peer and tag, and its message
/// counts against the early budget meanwhile. If the peer is lost then, the transfer fails once the
/// handle is ready, even after a readmission. `starpu_data_unregister` waits for transfers.
inline void receive(const Channel& channel, const Sources& sources, Tag tag,
                    starpu_data_handle_t handle, Callback callback = {}, std::int32_t priority = 0,
                    AfterFailure after_failure = AfterFailure::end_process) {
  detail::Transfer<MutableBuffer>::submit(
      channel, handle, std::move(callback), after_failure, [&](Callback done) {
        return channel.receive_scatter(
            sources, tag, {}, std::move(done),
            {.priority = priority, .exact_size = true, .buffer_follows = true});
      });
}

/// Sends what the tasks submitted so far leave in `handle`. Later writers wait for delivery.
/// A failure leaves the block intact. It ends the process only if there is no callback to hear it.
inline void send(const Channel& channel, Rank destination, Tag tag, starpu_data_handle_t handle,
                 Callback callback = {}, std::int32_t priority = 0) {
  detail::Transfer<ConstBuffer>::submit(
      channel, handle, std::move(callback), AfterFailure::run_tasks, [&](Callback done) {
        return channel.send_gather(destination, tag, {}, std::move(done),
                                   {.priority = priority, .buffer_follows = true});
      });
}

/// Moves StarPU's CPU workers to `WorkerClass::background`, for good. Call it after `starpu_init`.
inline void lower_workers() {
  starpu_execute_on_each_worker([](void*) { lower_this_thread(); }, nullptr, STARPU_CPU);
}

}  // namespace landfall::starpu
