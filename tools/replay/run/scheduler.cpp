#include "replay/run/scheduler.hpp"

#include <pthread.h>

#include <ctime>

#include "os/affinity.hpp"
#include "scheduling/idle_slot.hpp"
#include "scheduling/worker_thread.hpp"

namespace landfall::replay {
namespace {

thread_local const Scheduler* this_threads_scheduler = nullptr;

}  // namespace

std::chrono::nanoseconds cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Scheduler::Scheduler(const SchedulerOptions& options)
    : options_(options), states_(options.workers) {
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
  wake(workers());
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
  for (WorkerState& state : states_) state.idle.use(make_wait());
}

void Scheduler::add_tasks(TaskSource& source, std::uint32_t count) {
  if (count == 0) return;
  source_.store(&source, std::memory_order_relaxed);
  const std::uint32_t waiting = tasks_.fetch_add(count) + count;
  // A worker is about to look for a task itself, and needs no wake-up to get one.
  wake(this_threads_scheduler == this ? std::min(count, waiting - 1) : count);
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
  callbacks_.take().run_all();
}

void Scheduler::wait_until_idle() {
  while (has_work() || sleepers_ < workers()) {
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
    callbacks_.take().run_all();
    if (scheduling::try_decrement(tasks_)) {
      if (options_.keep_workers_apart) seat.take();
      source_.load(std::memory_order_relaxed)->run_most_urgent(worker);
    } else {
      seat.leave();
      sleep(states_[worker].idle);
    }
  }
}

void Scheduler::sleep(scheduling::WorkerSlot& slot) {
  ++sleepers_;
  if (!slot.sleep_unless([this] { return has_work() || stopping_; })) --sleepers_;
}

/// The kernel counts a core that runs a background worker as idle, so it leaves progress threads
/// there even while other cores are free. So tasks go to the workers that are pre-empted least.
Scheduler::WorkerState* Scheduler::best_sleeper() {
  WorkerState* best = nullptr;
  for (WorkerState& state : states_) {
    if (!state.idle.has_sleeper()) continue;
    if (state.idle.is_callers()) return &state;
    if (best == nullptr || state.preempted_share < best->preempted_share) best = &state;
  }
  return best;
}

std::uint32_t Scheduler::wake(std::uint32_t count) {
  std::uint32_t woken = 0;
  while (woken < count && sleepers_ > 0) {
    WorkerState* const sleeper = best_sleeper();
    if (sleeper == nullptr) break;
    IdleWait* const wait = sleeper->idle.claim();
    if (wait == nullptr) continue;
    --sleepers_;  // Before it runs, or `wait_until_idle` could count it as asleep.
    if (wait->wake()) ++woken;
  }
  return woken;
}

}  // namespace landfall::replay
