#include "c/boundary.hpp"
#include "landfall/ordered_queue.hpp"
#include "landfall/thread_pool.hpp"

using namespace landfall;
using namespace landfall::c;

namespace {

class HostQueue final : public ReadyQueue {
 public:
  HostQueue(landfall_push push, landfall_backlog backlog, unsigned workers, void* context)
      : push_(push), backlog_(backlog), workers_(workers), context_(context) {}

  void push(Batch batch) noexcept override {
    if (batch.empty()) return;
    const std::size_t count = batch.size();
    push_(context_, reinterpret_cast<landfall_job*>(batch.pop()), count);  // The rest hang on it.
  }

  [[nodiscard]] std::size_t backlog() const noexcept override {
    return backlog_ != nullptr ? backlog_(context_) : 0;
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return workers_; }
  /// C has no `block_on`.
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override { return false; }
  /// C cannot say which threads run its jobs. So Landfall's own waits take no turn in an ordered
  /// queue over this one either.
  [[nodiscard]] bool has_worker(std::thread::id /*thread*/) const noexcept override { return true; }

  /// Jobs that the scheduler still holds may push others after the handle has been freed.
  [[nodiscard]] std::shared_ptr<ReadyQueue> shared_state() override {
    return std::make_shared<HostQueue>(push_, backlog_, workers_, context_);
  }

 private:
  landfall_push push_;
  landfall_backlog backlog_;
  unsigned workers_;
  void* context_;
};

}  // namespace

landfall_code landfall_pool_create(unsigned workers, landfall_worker_class priority,
                                   landfall_queue** queue) {
  return create<ReadyQueue>(queue, [&] {
    if (workers == 0) refuse("a pool needs at least one worker");
    return new ThreadPool(
        workers, priority == landfall_normal ? WorkerClass::normal : WorkerClass::background);
  });
}

landfall_code landfall_queue_create(landfall_push push, void* context, landfall_queue** queue) {
  return landfall_queue_create_with_backlog(push, nullptr, 0, context, queue);
}

landfall_code landfall_queue_create_with_backlog(landfall_push push, landfall_backlog backlog,
                                                 unsigned workers, void* context,
                                                 landfall_queue** queue) {
  return create<ReadyQueue>(queue, [&] {
    return new HostQueue(required(push, "the push function"), backlog, workers, context);
  });
}

landfall_code landfall_ordered_queue_create(landfall_queue* workers, landfall_queue** queue) {
  return create<ReadyQueue>(queue, [&] { return new OrderedQueue(unwrap(workers)); });
}

landfall_code landfall_submit(landfall_queue* queue, landfall_task task, void* context) {
  return guarded([&] {
    required(task, "the task");
    unwrap(queue).push(Batch(Job::from([task, context] { task(context); })));
  });
}

void landfall_queue_free(landfall_queue* queue) { delete reinterpret_cast<ReadyQueue*>(queue); }

landfall_code landfall_lower_this_thread() { return guarded(lower_this_thread); }

void landfall_job_run(landfall_job* job) { reinterpret_cast<Job*>(job)->run(); }

landfall_job* landfall_job_next(const landfall_job* job) {
  return reinterpret_cast<landfall_job*>(reinterpret_cast<const Job*>(job)->next);
}

void landfall_job_set_next(landfall_job* job, landfall_job* next) {
  reinterpret_cast<Job*>(job)->next = reinterpret_cast<Job*>(next);
}
