#include "tests/sim/plane/host/scheduler.hpp"

#include <algorithm>
#include <cstdio>
#include <system_error>

#include "tests/sim/plane/host/files.hpp"

namespace landfall::sim::plane {
namespace {

constexpr std::size_t stack_bytes = 2 << 20;
constexpr unsigned preemption_odds = 16;

Scheduler* scheduler = nullptr;
thread_local Thread* this_thread = nullptr;

/// While it lasts, this thread's calls reach the real host.
class RealHost {
 public:
  RealHost() = default;
  RealHost(const RealHost&) = delete;
  ~RealHost() { this_thread = thread_; }

 private:
  Thread* thread_ = std::exchange(this_thread, nullptr);
};

void await_turn(Thread& thread) {
  while (sem_wait(&thread.turn) != 0) {
  }
}

/// Its thread-local objects are destroyed here, while nothing else runs.
void bury(Thread& thread) {
  const RealHost real;
  sem_post(&thread.turn);
  pthread_join(thread.handle, nullptr);
}

}  // namespace

Scheduler::Scheduler(std::uint64_t seed, bool is_traced)
    : choices(seed), random(choices.seed_for(0)), is_traced_(is_traced) {
  scheduler = this;
  sem_init(&threads_.emplace_back().turn, 0, 0);
  this_thread = &threads_.back();
}

Scheduler::~Scheduler() { this_thread = nullptr; }

Scheduler& Scheduler::instance() { return *scheduler; }

Process* Scheduler::caller() { return this_thread != nullptr ? this_thread->process : nullptr; }

void Scheduler::at(Time time, std::function<void()> action) {
  events_.push_back({time, ++scheduled_, std::move(action)});
  std::push_heap(events_.begin(), events_.end());
}

void Scheduler::resume_at(Thread& thread, Time time) {
  at(time, [&thread, waits = thread.waits] {
    Process* const process = thread.process;
    if (thread.waits != waits || (process != nullptr && process->status)) return;
    ++thread.waits;
    thread.is_waking = true;
    if (process != nullptr && process->is_paused) return process->stopped.push_back(&thread);
    scheduler->next_ = &thread;
  });
}

void Scheduler::resume_soon(Thread& thread) {
  if (!std::exchange(thread.is_waking, true))
    resume_at(thread, now_ + random.spread(1us, longest_wake_up));
}

void Scheduler::pass_turn(Thread& self) {
  const RealHost real;
  // The schedule's own thread always has a timer, so there is always an event.
  while (next_ == nullptr) {
    std::pop_heap(events_.begin(), events_.end());
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = std::max(now_, event.time);
    event.action();
  }
  Thread& next = *std::exchange(next_, nullptr);
  ++turns_;
  turn_began_ = now_;
  if (&next == &self) return;
  if (next.process != nullptr && next.process->on_turn) next.process->on_turn();
  sem_post(&next.turn);
  await_turn(self);
}

void Scheduler::wait_until(Time deadline) {
  Thread& self = *this_thread;
  self.is_waking = false;
  if (deadline != never) resume_at(self, deadline);
  pass_turn(self);
}

void Scheduler::sleep_for(Duration duration) { wait_until(now_ + duration); }

bool Scheduler::wait_on(const void* address, Time deadline) {
  const auto entry = waiters_.emplace(address, this_thread);
  wait_until(deadline);
  waiters_.erase(entry);
  return now_ < deadline;
}

/// Atomics share futexes by their addresses, which differ between runs. So a needless wake-up must
/// change nothing: it takes no time, and neither it nor the end of a pause draws from `random`.
void Scheduler::wake(const void* address) {
  for (auto [waiter, end] = waiters_.equal_range(address); waiter != end; ++waiter) {
    if (!std::exchange(waiter->second->is_waking, true)) resume_at(*waiter->second, now_);
  }
}

void Scheduler::await_files(const std::function<bool()>& is_ready, Time deadline) {
  Thread& self = *this_thread;
  // A thread that always has something to do must not keep the world from going on.
  if (now_ - turn_began_ > longest_wake_up) sleep_for({});
  self.is_ready = &is_ready;
  self.process->pollers.push_back(&self);
  while (now_ < deadline && !is_ready()) wait_until(deadline);
  std::erase(self.process->pollers, &self);
}

void Scheduler::note_change(Process& process) {
  if (process.status) return;
  for (Thread* const thread : process.pollers) {
    if (!thread->is_waking && (*thread->is_ready)()) resume_soon(*thread);
  }
}

void Scheduler::await_writes(Process& process, unsigned count, Duration limit) {
  process.writes_left = count;
  wait_on(&process.writes_left, now_ + limit);
  process.writes_left = 0;
}

void Scheduler::note_write() {
  digest_ = common::mix(digest_ ^ now_.time_since_epoch().count());
  unsigned& left = caller()->writes_left;
  const bool is_awaited = left > 0 && --left == 0;
  if (is_awaited) wake(&left);
  if (is_awaited || random.one_in(preemption_odds)) sleep_for(random.spread(1us, longest_wake_up));
}

void* Scheduler::run_thread(void* argument) {
  Thread& self = *static_cast<Thread*>(argument);
  await_turn(self);
  this_thread = &self;
  std::exchange(self.body, nullptr)();
  self.has_returned = true;
  scheduler->wake(&self);
  scheduler->pass_turn(self);  // Only `bury` gives it another.
  this_thread = nullptr;
  return nullptr;
}

pthread_t Scheduler::start_thread(Process& process, std::function<void()> body) {
  std::erase_if(detached_, [](Thread* thread) {
    if (thread->has_returned) bury(*thread);
    return thread->has_returned;
  });
  const RealHost real;
  Thread& thread = threads_.emplace_back(
      Thread{.process = &process, .number = threads_.size(), .body = std::move(body)});
  sem_init(&thread.turn, 0, 0);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  if (const int error = pthread_create(&thread.handle, &attributes, run_thread, &thread))
    throw std::system_error(error, std::generic_category(), "pthread_create");
  pthread_attr_destroy(&attributes);
  by_handle_[thread.handle] = &thread;
  resume_soon(thread);
  return thread.handle;
}

void Scheduler::join_thread(pthread_t handle) {
  Thread& thread = *by_handle_.at(handle);
  while (!thread.has_returned) wait_on(&thread);
  bury(thread);
}

void Scheduler::detach_thread(pthread_t handle) { detached_.push_back(by_handle_.at(handle)); }

void Scheduler::set_paused(Process& process, bool is_paused) {
  if (std::exchange(process.is_paused, is_paused) == is_paused || is_paused) return;
  process.resumed_at = now_;
  for (Thread* const thread : std::exchange(process.stopped, {})) {
    Random its_own(now_.time_since_epoch().count() + thread->number);
    resume_at(*thread, now_ + its_own.spread(1us, longest_wake_up));
  }
}

void Scheduler::end(Process& process, int status) {
  if (process.status) return;
  process.status = status;
  trace("{} ends with {}", process.name, status);
  for (const auto& [number, file] : std::exchange(process.files, {})) file->close();
  if (process.after_end) process.after_end();
  if (caller() == &process) wait_until(never);
}

void Scheduler::print_line(std::string_view line) const {
  fmt::print("{:11.6f} {}\n", seconds(now_ - dawn), line);
  std::fflush(stdout);
}

}  // namespace landfall::sim::plane
