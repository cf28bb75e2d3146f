#include "replay/run/scheduler.hpp"

#include <pthread.h>

#include <ctime>

#include "os/affinity.hpp"

namespace landfall::replay {
namespace {

thread_local const Scheduler* employer = nullptr;

/// Takes one from `count` unless it is zero.
bool take_one(std::atomic<std::uint32_t>& count) {
  std::uint32_t seen = count.load();
  while (seen != 0) {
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

Scheduler::Scheduler(const SchedulerOptions& options) : options_(options), beds_(options.workers) {
  for (Bed& bed : beds_) sem_init(&bed.bell, 0, 0);
  sem_init(&alerts_, 0, 0);
  try {
    for (unsigned worker = 0; worker < options.workers; ++worker) {
      threads_.emplace_back([this, worker] { work(worker); });
    }
  } catch (...) {
    stop();  // Or those that did start would be waited for while they sleep.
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

void Scheduler::add_tasks(TaskSource& source, std::uint32_t count) {
  if (count == 0) return;
  source_.store(&source, std::memory_order_relaxed);
  const std::uint32_t waiting = tasks_.fetch_add(count) + count;
  // A worker is about to look for a task itself, and needs no wake-up to get one.
  wake(employer == this ? std::min(count, waiting - 1) : count);
}

void Scheduler::note_task(unsigned worker, std::chrono::nanoseconds wall,
                          std::chrono::nanoseconds cpu) {
  constexpr std::chrono::duration<float> memory = std::chrono::milliseconds(20);
  std::atomic<float>& disturbance = beds_[worker].disturbance;
  disturbance.store((disturbance.load() * memory + (wall - cpu)) / (memory + wall),
                    std::memory_order_relaxed);
}

void Scheduler::attend(std::chrono::milliseconds limit) {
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
  Bed& bed = beds_[worker];
  if (options_.pin_workers) {
    const std::vector<unsigned> cores = os::allowed_cores();
    os::pin_this_thread(cores[worker % cores.size()]);
  }
  pthread_setname_np(pthread_self(), "lf-worker");
  if (options_.worker_class == WorkerClass::background) lower_this_thread();
  employer = this;
  while (!stopping_) {
    callbacks_.take().run_all();
    if (take_one(tasks_)) {
      source_.load(std::memory_order_relaxed)->run_most_urgent(worker);
    } else {
      sleep(bed);
    }
  }
}

/// Signs up before the last look, so that work arriving meanwhile either is seen or wakes someone.
void Scheduler::sleep(Bed& bed) {
  ++sleepers_;
  bed.taken = true;
  if ((has_work() || stopping_) && claim(bed)) return;
  while (sem_wait(&bed.bell) != 0) {
  }
}

bool Scheduler::claim(Bed& bed) {
  if (!bed.taken || !bed.taken.exchange(false)) return false;
  --sleepers_;
  return true;
}

/// The kernel takes a background worker's core for idle, so progress threads stay where they are
/// even while other cores have nothing to do. Tasks must go round them instead.
Scheduler::Bed* Scheduler::quietest_taken_bed() {
  Bed* best = nullptr;
  for (Bed& bed : beds_) {
    if (bed.taken && (best == nullptr || bed.disturbance < best->disturbance)) best = &bed;
  }
  return best;
}

std::uint32_t Scheduler::wake(std::uint32_t count) {
  std::uint32_t woken = 0;
  while (woken < count && sleepers_ > 0) {
    Bed* const bed = quietest_taken_bed();
    if (bed == nullptr) break;
    if (!claim(*bed)) continue;
    sem_post(&bed->bell);
    ++woken;
  }
  return woken;
}

}  // namespace landfall::replay
