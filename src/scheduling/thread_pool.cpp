#include "landfall/thread_pool.hpp"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "landfall/job_stack.hpp"
#include "os/affinity.hpp"
#include "os/thread.hpp"
#include "scheduling/idle_slot.hpp"
#include "scheduling/job_line.hpp"
#include "scheduling/worker_cores.hpp"
#include "scheduling/worker_slot.hpp"
#include "scheduling/worker_thread.hpp"

namespace landfall {

void lower_this_thread() {
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_IDLE, &no_priority);
}

/// Pushing takes no lock. Only workers take the mutex, so none of them can hold up the network.
class ThreadPool::Workers final : public ReadyQueue, public std::enable_shared_from_this<Workers> {
 public:
  void start(unsigned count, WorkerClass worker_class) {
    slots_ = std::vector<scheduling::WorkerSlot>(std::max(count, 1U));
    ids_ = std::vector<std::atomic<std::thread::id>>(slots_.size());
    const std::vector<unsigned> cores = os::rank_cores();
    try {
      for (scheduling::WorkerSlot& slot : slots_) {
        threads_.emplace_back([self = shared_from_this(), worker_class, cores, &slot] {
          self->ids_[&slot - self->slots_.data()] = std::this_thread::get_id();
          os::confine_this_thread(cores);
          self->cores_.enrol();
          self->work(worker_class, slot);
          self->note_worker_ended();
        });
      }
    } catch (...) {
      finish();  // Otherwise the workers that did start would never exit.
      throw;
    }
  }

  void finish() {
    const bool is_worker = std::ranges::any_of(threads_, &os::Thread::is_this_thread);
    const bool has_other_owners =
        std::cmp_greater(weak_from_this().use_count(), threads_.size() + 1);
    const bool is_fed = has_other_owners && exits_under_a_node();
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
      line_.require_lock();
      if (is_worker) destroyer_ = std::this_thread::get_id();
      if (is_fed) {
        line_.append(incoming_.take());
        last_owed_ = line_.added();
        owed_ = running_ + (last_owed_ - line_.taken()) - (is_worker ? 1 : 0);
      }
    }
    wake_all();
    if (!is_worker && !is_fed) {
      std::ranges::for_each(threads_, &os::Thread::join);
    } else {
      wait_for_other_workers(is_worker);
      std::ranges::for_each(threads_, &os::Thread::detach);
    }
  }

  void push(Batch batch) noexcept override {
    if (keeps_order()) callbacks_ += batch.size();
    add(std::move(batch));
  }

  void submit(Function<void()> function) {
    struct Task final : Job {
      Task(Workers& pool, Function<void()> own) : workers(pool), function(std::move(own)) {}
      void run() noexcept override {
        if (function) function();
        if (workers.keeps_order()) workers.has_run_a_task_ = true;
        delete this;
      }

      Workers& workers;
      Function<void()> function;
    };
    add(Batch(new Task(*this, std::move(function))));
  }

  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override {
    const std::uint64_t returned = returned_.load(std::memory_order_acquire);
    return callbacks_ != returned;
  }

  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override {
    return std::ranges::any_of(ids_, [&](const auto& id) { return id.load() == thread; });
  }

  [[nodiscard]] std::size_t backlog() const noexcept override {
    if (!are_all_busy_.load(std::memory_order_relaxed)) return 0;
    const std::uint64_t started = line_.taken();
    const std::uint64_t pushed = pushed_.load(std::memory_order_relaxed);
    return pushed > started ? (pushed - started) / slots_.size() : 0;
  }

  [[nodiscard]] unsigned worker_count() const noexcept override {
    return static_cast<unsigned>(slots_.size());
  }

  [[nodiscard]] bool push_takes_no_lock() const noexcept override { return true; }

  void confine_workers(std::span<const unsigned> cores) override { cores_.confine(cores); }

  void cooperate(const std::function<std::unique_ptr<IdleWait>()>& make_wait) {
    std::vector<std::unique_ptr<IdleWait>> waits(slots_.size());
    std::ranges::generate(waits, std::ref(make_wait));
    if (cooperates_.exchange(true)) return;
    for (std::size_t i = 0; i < slots_.size(); ++i) slots_[i].use(std::move(waits[i]));
    while (idle_.claim()) idle_.signal();
  }

 private:
  [[nodiscard]] bool keeps_order() const { return slots_.size() == 1; }

  void add(Batch batch) {
    pushed_.fetch_add(batch.size(), std::memory_order_relaxed);
    incoming_.push(std::move(batch));
    wake_one();
  }

  /// For a pool that exit() or one of its own jobs destroys. The other workers' jobs may use
  /// statics that are destroyed next, so they should end first. The wait is bounded, since they may
  /// be blocked on a lock that the calling job holds, on a job that will not run, or in exit()
  /// themselves.
  void wait_for_other_workers(bool is_worker) {
    std::unique_lock lock(mutex_);
    if (!is_worker) worker_ended_.wait(lock, [this] { return owed_ == 0; });
    worker_ended_.wait_for(lock, std::chrono::seconds(1),
                           [&] { return ended_workers_ + (is_worker ? 1 : 0) == threads_.size(); });
  }

  void note_worker_ended() {
    const std::lock_guard lock(mutex_);
    ++ended_workers_;
    worker_ended_.notify_one();
  }

  void work(WorkerClass worker_class, scheduling::WorkerSlot& slot) {
    scheduling::become_worker(worker_class);
    for (std::uint64_t number = 0;;) {
      if (Job* const job = take(number)) {
        // Each worker wakes the next, so a progress thread pays for one wake-up per batch.
        if (!line_.empty() || !incoming_.empty()) wake_one();
        job->run();
        if (keeps_order() && !std::exchange(has_run_a_task_, false))
          returned_.store(returned_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
      } else if (is_over_) {
        return wake_all();
      } else if (cooperates_) {
        slot.sleep_unless([this] { return must_wake(); });
      } else {
        idle_.sleep_unless([this] { return must_wake() || cooperates_; });
      }
    }
  }

  /// A job that still runs may push another and wait for it, so idle workers stay until then.
  [[nodiscard]] bool may_end() const { return stopping_ && running_ <= (destroyer_ ? 1 : 0); }

  bool must_wake() {
    const std::lock_guard lock(mutex_);
    return !line_.empty() || !incoming_.empty() || may_end() || owed_ == 0;
  }

  /// `number` is that of the job which the worker has just run, and then of the next. 0 is none.
  Job* take(std::uint64_t& number) {
    // Going from one job to the next changes none of the counts below.
    if (const auto next = number != 0 ? line_.try_to_take() : scheduling::JobLine::Taken{};
        next.job != nullptr) {
      number = next.number;
      return next.job;
    }
    const std::lock_guard lock(mutex_);
    if (number != 0) --running_;
    if (number != 0 && number <= last_owed_) --*owed_;
    number = 0;
    if (owed_ == 0) {
      is_over_ = true;
      return nullptr;
    }
    if (destroyer_ && destroyer_ == std::this_thread::get_id()) destroyer_.reset();
    auto next = line_.take();
    while (next.job == nullptr && !incoming_.empty()) {
      line_.append(incoming_.take());
      next = line_.take();
    }
    if (next.job != nullptr) ++running_;
    number = next.number;
    are_all_busy_.store(running_ == slots_.size(), std::memory_order_relaxed);
    if (next.job == nullptr && may_end()) is_over_ = true;
    return next.job;
  }

  void wake_all() {
    for (scheduling::WorkerSlot& slot : slots_) {
      idle_.signal();
      wake(slot);
    }
  }

  void wake_one() {
    if (idle_.claim()) return idle_.signal();
    if (!cooperates_) return;
    const auto own = std::ranges::find_if(slots_, &scheduling::WorkerSlot::is_callers);
    if (own != slots_.end() && wake(*own)) return;
    for (scheduling::WorkerSlot& slot : slots_) {
      if (wake(slot)) return;
    }
  }

  static bool wake(scheduling::WorkerSlot& slot) {
    IdleWait* const wait = slot.claim();
    return wait != nullptr && wait->wake();
  }

  JobStack incoming_;
  std::atomic<std::uint64_t> pushed_{0};
  std::atomic<std::uint64_t> callbacks_{0};  ///< Those that were pushed, if it keeps order.
  std::atomic<bool> stopping_{false};
  scheduling::IdleSlot idle_;  // One for all, so that a pre-empted sleeper delays no job.
  std::atomic<bool> cooperates_{false};
  std::vector<scheduling::WorkerSlot> slots_;  // In place of `idle_`, once it cooperates.
  alignas(64) std::mutex mutex_;
  std::atomic<bool> is_over_{false};
  std::size_t running_ = 0;
  std::atomic<std::uint64_t> returned_{0};  ///< Of `callbacks_`.
  bool has_run_a_task_ = false;             ///< Only a lone worker uses it.
  std::atomic<bool> are_all_busy_{false};   ///< Jobs that wait for a wake-up are no backlog.
  scheduling::JobLine line_;
  /// Under an open node: how many of the jobs that the destructor found have yet to end.
  std::optional<std::size_t> owed_;
  std::uint64_t last_owed_ = 0;
  std::optional<std::thread::id> destroyer_;  ///< The worker whose present job destroys the pool.
  std::size_t ended_workers_ = 0;
  std::condition_variable worker_ended_;
  scheduling::WorkerCores cores_;
  std::vector<os::Thread> threads_;
  std::vector<std::atomic<std::thread::id>> ids_;
};

ThreadPool::ThreadPool(unsigned workers, WorkerClass worker_class)
    : workers_(std::make_shared<Workers>()) {
  workers_->start(workers, worker_class);
}

ThreadPool::~ThreadPool() { workers_->finish(); }

void ThreadPool::push(Batch batch) noexcept {
  shared_state()->push(std::move(batch));  // A job may destroy this pool before the push ends.
}

void ThreadPool::submit(Function<void()> task) {
  std::shared_ptr(workers_)->submit(std::move(task));  // As in `push`.
}

bool ThreadPool::owes_callbacks_in_order() const noexcept {
  return workers_->owes_callbacks_in_order();
}

bool ThreadPool::has_worker(std::thread::id thread) const noexcept {
  return workers_->has_worker(thread);
}

std::size_t ThreadPool::backlog() const noexcept { return workers_->backlog(); }

unsigned ThreadPool::worker_count() const noexcept { return workers_->worker_count(); }

void ThreadPool::confine_workers(std::span<const unsigned> cores) {
  workers_->confine_workers(cores);
}

void ThreadPool::cooperate(const std::function<std::unique_ptr<IdleWait>()>& make_wait) {
  workers_->cooperate(make_wait);
}

std::shared_ptr<ReadyQueue> ThreadPool::shared_state() { return workers_; }

}  // namespace landfall
