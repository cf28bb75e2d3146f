#include "replay/run/scheduler.hpp"

#include <pthread.h>

#include <ctime>

#include "os/affinity.hpp"
#include "scheduling/worker_thread.hpp"

namespace landfall::replay {
namespace {

constexpr std::uint32_t most_woken_at_once = 2;

thread_local const Scheduler* this_threads_scheduler = nullptr;
thread_local Batch* running_batch = nullptr;

/// Takes one from `count`. False if it is zero.
bool try_decrement(std::atomic<std::uint32_t>& count) {
  for (std::uint32_t seen = count; seen != 0;) {
    if (count.compare_exchange_weak(seen, seen - 1)) return true;
  }
  return false;
}

}  // namespace

std::chrono::nanoseconds cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Scheduler::Scheduler(const SchedulerOptions& options)
    : options_(options), states_(options.workers), sleepers_(options.workers) {
  sem_init(&alerts_, 0, 0);
  try {
    for (unsigned worker = 0; worker < options.workers; ++worker) {
      threads_.emplace_back([this, worker] { work(worker); });
    }
  } catch (...) {
    stop();  // Otherwise the workers that did start would never exit.
    throw;
  }
}

Scheduler::~Scheduler() {
  wait_until_idle();
  stop();
}

void Scheduler::stop() {
  stopping_ = true;
  sleepers_.wake_all();
}

std::chrono::nanoseconds Scheduler::cpu_time() {
  std::chrono::nanoseconds total{};
  for (std::jthread& thread : threads_) {
    clockid_t clock{};
    pthread_getcpuclockid(thread.native_handle(), &clock);
    total += replay::cpu_time(clock);
  }
  return total;
}

/// One worker takes the whole batch, and wakes others for the tasks that it makes ready.
void Scheduler::push(Batch batch) noexcept {
  callbacks_.push(std::move(batch));
  if (wake(1) == 0 && options_.prompt_callbacks) alert();
}

void Scheduler::cooperate(const std::function<std::unique_ptr<IdleWait>()>& make_wait) {
  for (unsigned worker = 0; worker < workers(); ++worker) sleepers_.use(worker, make_wait());
}

void Scheduler::add_tasks(TaskSource& source, std::uint32_t count, Caller caller) {
  if (count == 0) return;
  source_.store(&source, std::memory_order_relaxed);
  const std::uint32_t waiting = tasks_.fetch_add(count) + count;
  const bool takes_one = this_threads_scheduler == this && caller == Caller::takes_a_task;
  wake(takes_one ? std::min(count, waiting - 1) : count);
}

void Scheduler::note_task(unsigned worker, std::chrono::nanoseconds wall,
                          std::chrono::nanoseconds cpu) {
  constexpr std::chrono::duration<float> memory = std::chrono::milliseconds(20);
  std::atomic<float>& preempted_share = states_[worker].preempted_share;
  preempted_share.store((preempted_share.load() * memory + (wall - cpu)) / (memory + wall),
                        std::memory_order_relaxed);
}

void Scheduler::wait_for_alert(std::chrono::milliseconds limit) {
  const auto until = std::chrono::nanoseconds((Clock::now() + limit).time_since_epoch()).count();
  const timespec deadline{.tv_sec = until / std::nano::den, .tv_nsec = until % std::nano::den};
  sem_clockwait(&alerts_, CLOCK_MONOTONIC, &deadline);
  run_callbacks();
}

void Scheduler::wait_until_idle() {
  while (has_work() || sleepers_.count() < workers()) {
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
}

void Scheduler::work(unsigned worker) {
  if (options_.pin_workers) {
    const std::vector<unsigned> cores = os::allowed_cores();
    os::pin_this_thread(cores[worker % cores.size()]);
  }
  cores_.enrol();
  scheduling::become_worker(options_.worker_class);
  this_threads_scheduler = this;
  Seating::Seat seat(seating_);
  while (!stopping_) {
    run_callbacks();
    if (try_decrement(tasks_)) {
      wake_helpers();
      if (options_.keep_workers_apart) seat.take();
      source_.load(std::memory_order_relaxed)->run_most_urgent(worker);
    } else {
      seat.leave();
      ++idle_;
      sleepers_.sleep_unless(worker, [this] { return has_work() || stopping_; });
      --idle_;
    }
  }
}

void Scheduler::run_callbacks() {
  Batch batch = callbacks_.take();
  running_batch = &batch;
  batch.run_all();
  running_batch = nullptr;
}

void Scheduler::after_this_batch(Job* job) {
  running_batch != nullptr ? running_batch->push(job) : job->run();
}

/// Each wake-up delays its caller, which has sends to post. So those that it has woken carry on.
void Scheduler::wake_helpers() {
  if (workers() <= most_woken_at_once || idle_ == 0) return;
  const std::size_t wanted = tasks_ + sleepers_.count();
  if (const std::size_t idle = idle_; wanted > idle) wake(wanted - idle);
}

/// The kernel counts a core that runs a background worker as idle, so it leaves progress threads
/// there even while other cores are free. So tasks go to the workers that are pre-empted least.
std::uint32_t Scheduler::wake(std::uint32_t count) {
  const auto cost = [this](std::size_t worker) { return states_[worker].preempted_share.load(); };
  std::uint32_t woken = 0;
  while (woken < std::min(count, most_woken_at_once) && sleepers_.wake_cheapest(cost)) ++woken;
  return woken;
}

}  // namespace landfall::replay
