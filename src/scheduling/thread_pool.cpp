#include "landfall/thread_pool.hpp"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "landfall/job_line.hpp"
#include "os/affinity.hpp"
#include "os/thread.hpp"
#include "scheduling/sleepers.hpp"
#include "scheduling/worker_cores.hpp"
#include "scheduling/worker_thread.hpp"

namespace landfall {

void lower_this_thread() {
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_IDLE, &no_priority);
}

/// Pushing and taking jobs need no lock. The mutex is only for the pool's end.
class ThreadPool::Workers final : public ReadyQueue, public std::enable_shared_from_this<Workers> {
 public:
  explicit Workers(unsigned count)
      : workers_(count), sleepers_(count), line_(count), idle_(count) {}

  void start(WorkerClass worker_class) {
    const std::vector<unsigned> cores = os::rank_cores();
    try {
      for (std::size_t index = 0; index < workers_.size(); ++index) {
        threads_.emplace_back([self = shared_from_this(), worker_class, cores, index] {
          self->workers_[index].id = std::this_thread::get_id();
          os::confine_this_thread(cores);
          self->cores_.enrol();
          scheduling::become_worker(worker_class);
          self->work(index);
          self->note_worker_ended();
        });
      }
    } catch (...) {
      finish();  // Otherwise the workers that did start would never exit.
      throw;
    }
  }

  void finish() {
    const auto own = std::ranges::find_if(
        workers_, [](const Worker& worker) { return worker.id == std::this_thread::get_id(); });
    const bool is_worker = own != workers_.end();
    const bool has_other_owners =
        std::cmp_greater(weak_from_this().use_count(), threads_.size() + 1);
    const bool is_fed = has_other_owners && exits_under_a_node();
    if (is_worker) {
      // Nobody waits for the job that destroys the pool.
      own->is_destroying = true;
      own->number = no_job;
      ++idle_;
    }
    if (is_fed) add(Batch(&end_of_owed_));
    stopping_ = true;
    sleepers_.wake_all();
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

  /// A job may destroy the pool before its push has ended. So a caller holds this meanwhile, unless
  /// it is a worker, which does anyway. Many of those would fight over the count.
  [[nodiscard]] std::shared_ptr<Workers> hold() {
    return this_threads_pool_ == this ? nullptr : shared_from_this();
  }

  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override {
    const std::uint64_t returned = returned_.load(std::memory_order_acquire);
    return callbacks_ != returned;
  }

  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override {
    return std::ranges::any_of(workers_, [&](const Worker& worker) { return worker.id == thread; });
  }

  /// Jobs that wait for a wake-up are no backlog.
  [[nodiscard]] std::size_t backlog() const noexcept override {
    return idle_.load(std::memory_order_relaxed) > 0 ? 0 : line_.size() / workers_.size();
  }

  [[nodiscard]] unsigned worker_count() const noexcept override {
    return static_cast<unsigned>(workers_.size());
  }

  [[nodiscard]] bool push_takes_no_lock() const noexcept override { return true; }

  void confine_workers(std::span<const unsigned> cores) override { cores_.confine(cores); }

  void cooperate(const std::function<std::unique_ptr<IdleWait>()>& make_wait) {
    std::vector<std::unique_ptr<IdleWait>> waits(workers_.size());
    std::ranges::generate(waits, std::ref(make_wait));
    if (cooperates_.exchange(true)) return;
    for (std::size_t i = 0; i < waits.size(); ++i) sleepers_.use(i, std::move(waits[i]));
  }

 private:
  static constexpr std::uint64_t no_job = UINT64_MAX;
  static constexpr std::uint64_t unknown_job = 0;

  struct Worker {
    std::atomic<std::thread::id> id;
    alignas(64) std::atomic<std::uint64_t> number{no_job};  ///< Of the job that it runs.
    bool is_destroying = false;
  };

  /// Under an open node, it follows the jobs that the destructor found. It is never run.
  struct Marker final : Job {
    void run() noexcept override {}
  };

  [[nodiscard]] bool keeps_order() const { return workers_.size() == 1; }

  void add(Batch batch) {
    constexpr std::size_t fewest_worth_showing = 8;
    // A few workers have more time for it than the one thread that feeds them.
    constexpr std::size_t fewest_workers = 8;
    const bool is_large = batch.size() >= fewest_worth_showing && workers_.size() >= fewest_workers;
    line_.push(std::move(batch));
    if (is_large) line_.show_own();
    sleepers_.wake_one();
  }

  void work(std::size_t index) {
    this_threads_pool_ = this;
    Worker& worker = workers_[index];
    --idle_;
    while (!has_run_what_it_owes()) {
      worker.number = unknown_job;
      const auto [job, number] = line_.take();
      worker.number = job != nullptr ? number : no_job;
      if (job != nullptr) {
        wake_helpers();
        job == &end_of_owed_ ? last_owed_.store(number) : run(*job);
        if (std::exchange(worker.is_destroying, false)) --idle_;
        worker.number.store(no_job, std::memory_order_release);
      } else if (is_over_) {
        break;
      } else {
        ++idle_;
        sleepers_.sleep_unless(index, [this] { return line_.can_take() || may_end(); });
        --idle_;
      }
    }
    this_threads_pool_ = nullptr;
  }

  void run(Job& job) {
    has_run_what_it_owes();  // The others could not tell while this job's number was unknown.
    job.run();
    if (keeps_order() && !std::exchange(has_run_a_task_, false))
      returned_.store(returned_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

  /// Workers wake each other, so a progress thread pays for one wake-up per batch. Each wakes two
  /// while there are jobs for them, or the last of many would start milliseconds late.
  void wake_helpers() {
    if (idle_ == 0 || !line_.can_take() || !sleepers_.wake_one()) return;
    if (line_.size() + sleepers_.count() > idle_) sleepers_.wake_one();
  }

  /// A job that still runs may push another and wait for it, so idle workers stay until then.
  bool may_end() {
    if (stopping_ && line_.empty() && idle_ == workers_.size()) end();
    return is_over_ || has_run_what_it_owes();
  }

  /// Ends the pool if so, whatever else is queued.
  bool has_run_what_it_owes() {
    const std::uint64_t last = last_owed_;
    if (last == 0) return false;
    if (!has_paid_ && std::ranges::all_of(workers_, [&](auto& one) { return one.number > last; })) {
      has_paid_ = true;
      end();
    }
    return has_paid_;
  }

  void end() {
    if (is_over_.exchange(true)) return;
    sleepers_.wake_all();
    const std::lock_guard lock(mutex_);
    ending_.notify_one();
  }

  /// For a pool that exit() or one of its own jobs destroys. The other workers' jobs may use
  /// statics that are destroyed next, so they should end first. The wait is bounded, since they may
  /// be blocked on a lock that the calling job holds, on a job that will not run, or in exit()
  /// themselves.
  void wait_for_other_workers(bool is_worker) {
    std::unique_lock lock(mutex_);
    if (!is_worker) ending_.wait(lock, [this] { return is_over_.load(); });
    ending_.wait_for(lock, std::chrono::seconds(1),
                     [&] { return ended_workers_ + (is_worker ? 1 : 0) == threads_.size(); });
  }

  void note_worker_ended() {
    const std::lock_guard lock(mutex_);
    ++ended_workers_;
    ending_.notify_one();
  }

  static inline thread_local const Workers* this_threads_pool_ = nullptr;

  std::vector<Worker> workers_;
  scheduling::Sleepers sleepers_;
  std::atomic<bool> cooperates_{false};
  std::atomic<bool> stopping_{false};
  std::atomic<bool> is_over_{false};
  std::atomic<std::uint64_t> last_owed_{0};  ///< The number of `end_of_owed_`, once it is taken.
  std::atomic<bool> has_paid_{false};
  detail::JobLine line_;
  /// Workers that sleep, are on their way to or from that, or have not started.
  std::atomic<std::size_t> idle_;
  alignas(64) std::atomic<std::uint64_t> callbacks_{0};  ///< Those pushed, if it keeps order.
  alignas(64) std::atomic<std::uint64_t> returned_{0};   ///< Of `callbacks_`.
  bool has_run_a_task_ = false;                          ///< Only a lone worker uses it.
  Marker end_of_owed_;
  std::mutex mutex_;
  std::size_t ended_workers_ = 0;
  std::condition_variable ending_;
  scheduling::WorkerCores cores_;
  std::vector<os::Thread> threads_;
};

ThreadPool::ThreadPool(unsigned workers, WorkerClass worker_class)
    : workers_(std::make_shared<Workers>(std::max(workers, 1U))) {
  workers_->start(worker_class);
}

ThreadPool::~ThreadPool() { workers_->finish(); }

void ThreadPool::push(Batch batch) noexcept {
  const auto held = workers_->hold();
  workers_->push(std::move(batch));
}

void ThreadPool::submit(Function<void()> task) {
  const auto held = workers_->hold();
  workers_->submit(std::move(task));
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
