#include "net/cpu_placement.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>

#include "net/progress_thread.hpp"
#include "os/affinity.hpp"

namespace landfall::net {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

constexpr Duration review_interval = 2ms;
/// After this, the next worker is asked to take over. Each change moves the threads.
constexpr Duration loan_term = 50ms;
/// Then the lender goes back to work although none has come.
constexpr Duration longest_loan = 200ms;

/// Nodes may share a queue, and must not take all of its workers between them.
std::atomic<const CpuPlacement*> borrower{nullptr};

/// A queue may run a job inside `push`, and a progress thread must not sleep there.
thread_local bool is_asking = false;

void sleep_on(sem_t& semaphore, Duration limit) {
  const auto until = std::chrono::nanoseconds((Clock::now() + limit).time_since_epoch()).count();
  const timespec deadline{.tv_sec = until / std::nano::den, .tv_nsec = until % std::nano::den};
  sem_clockwait(&semaphore, CLOCK_MONOTONIC, &deadline);
}

}  // namespace

CpuPlacement::CpuPlacement(unsigned loops, bool may_move, ReadyQueue& queue,
                           Function<void(std::string)> warn)
    : queue_(queue),
      cores_(may_move ? os::rank_cores() : std::vector<unsigned>()),
      reviewed_at_(Clock::now()),
      members_(loops),
      policy_(cores_.size(), reviewed_at_),
      warn_(std::move(warn)),
      watched_since_(reviewed_at_) {}

void CpuPlacement::enrol(protocol::LoopIndex loop) {
  Member member{gettid()};
  const std::lock_guard lock(mutex_);
  if (!home_.empty()) confine(member);
  members_[loop] = std::move(member);
  enrolled_.notify_all();
}

void CpuPlacement::await_members() {
  std::unique_lock lock(mutex_);
  enrolled_.wait(lock, [this] {
    return is_stopped_ || std::ranges::all_of(members_, &std::optional<Member>::has_value);
  });
}

void CpuPlacement::withdraw() {
  const std::lock_guard lock(mutex_);
  for (std::optional<Member>& member : members_) {
    if (member && member->id == gettid()) member.reset();
  }
}

void CpuPlacement::stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  for (std::optional<Member>& member : members_) member.reset();
  enrolled_.notify_all();
  if (lender_ != nullptr) sem_post(lender_);
}

ProgressUsage CpuPlacement::usage() const {
  return {.running = running_, .waiting = waiting_, .borrowed = borrowed_};
}

void CpuPlacement::give_way() const {
  if (has_home_.load(std::memory_order_relaxed)) sched_yield();
}

void CpuPlacement::update() {
  if (Clock::now() - reviewed_at_.load(std::memory_order_relaxed) < review_interval) return;
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || is_stopped_) return;
  const Time now = Clock::now();
  review(now);
  warn_of_long_waits(now);
  if (!policy_.wants_worker() || queued_ || (lender_ != nullptr && now < lent_at_ + loan_term))
    return;
  if (const CpuPlacement* const present = borrower; present != nullptr && present != this) return;
  queued_ = shared_from_this();
  lock.unlock();
  is_asking = true;
  queue_.push(Batch(this));
  is_asking = false;
}

void CpuPlacement::review(Time now) {
  const Duration span = now - reviewed_at_.exchange(now);
  if (lender_ != nullptr) borrowed_ = borrowed_.load() + span;
  const PlacementPolicy::Sample sample = take_sample();
  stalled_for_ += std::max(sample.longest_ready - sample.running, Duration::zero());
  if (cores_.size() < 2) return;
  policy_.handle_sample(sample, now);
  if (policy_.wants_survey()) policy_.handle_survey(survey(now));
  apply_policy();
}

PlacementPolicy::Sample CpuPlacement::take_sample() {
  PlacementPolicy::Sample sample{.workers = queue_.worker_count(), .backlog = queue_.backlog()};
  for (std::optional<Member>& member : members_) {
    if (!member) continue;
    const os::ThreadTimes lap = member->timer.lap();
    sample.running += lap.running;
    if (&member != &members_[protocol::control_loop]) sample.moving += lap.running;
    sample.longest_waiting = std::max(sample.longest_waiting, lap.waiting);
    sample.longest_ready = std::max(sample.longest_ready, lap.running + lap.waiting);
    waiting_ = waiting_.load() + lap.waiting;
  }
  const Duration before = std::exchange(process_time_, os::process_cpu_time());
  sample.process = process_time_ - before;
  running_ = running_.load() + sample.running;
  return sample;
}

/// Tasks compute in user space, and progress threads mostly in the kernel.
std::vector<unsigned> CpuPlacement::survey(Time now) {
  const Duration span = now - std::exchange(surveyed_at_, now);
  const auto before = std::exchange(user_times_, os::user_time_by_core());
  std::vector<unsigned> free_cores;
  std::ranges::copy_if(cores_, std::back_inserter(free_cores), [&](unsigned core) {
    return before.contains(core) && user_times_.contains(core) &&
           user_times_[core] - before.at(core) < span / 3;
  });
  return free_cores;
}

void CpuPlacement::apply_policy() {
  if (home_ != policy_.home()) {
    home_ = policy_.home();
    has_home_ = !home_.empty();
    // A mover that arrives may take the core from the caller, so the control thread goes first.
    for (const std::optional<Member>& member : members_) {
      if (member) confine(*member);
    }
  }
  if (lender_ != nullptr && !policy_.wants_worker()) sem_post(lender_);
}

void CpuPlacement::confine(const Member& member) const {
  os::confine_thread(member.id, home_.empty() ? cores_ : home_);
}

void CpuPlacement::run() noexcept {
  std::shared_ptr<CpuPlacement> self;  // It outlives the lock.
  std::unique_lock lock(mutex_);
  self = std::move(queued_);
  if (is_stopped_ || is_asking) return;
  abort_on_exception([&] {
    review(Clock::now());  // The job may have waited for long.
    if (!policy_.wants_worker()) return;
    const CpuPlacement* present = nullptr;
    if (borrower.compare_exchange_strong(present, this) || present == this) lend_core(lock);
  });
}

/// The worker is pinned meanwhile. Otherwise its own wake-ups land beside another worker, and the
/// kernel evens that out by moving the other one to the lent core.
void CpuPlacement::lend_core(std::unique_lock<std::mutex>& lock) {
  const std::vector<unsigned> own_cores = os::allowed_cores();
  const auto core = static_cast<unsigned>(sched_getcpu());
  os::pin_this_thread(core);
  sem_t self;
  sem_init(&self, 0, 0);
  lent_at_ = Clock::now();
  policy_.handle_loan(core);
  apply_policy();
  if (sem_t* const earlier = std::exchange(lender_, &self)) sem_post(earlier);

  for (;;) {
    lock.unlock();
    sleep_on(self, 3 * review_interval);
    lock.lock();
    if (lender_ != &self || is_stopped_ || !policy_.wants_worker()) break;
    const Time now = Clock::now();
    if (now > lent_at_ + longest_loan) {
      policy_.handle_lapse();
      apply_policy();
    } else if (now - reviewed_at_.load() > 2 * review_interval) {
      review(now);  // Threads that have nothing left to do make none.
    }
  }
  if (lender_ == &self) {
    lender_ = nullptr;
    borrower = nullptr;
  }
  os::confine_this_thread(own_cores);
}

void CpuPlacement::warn_of_long_waits(Time now) {
  constexpr Duration period = 10s;
  constexpr Duration between_warnings = 10min;
  if (now < watched_since_) stalled_for_ = {};
  if (now - watched_since_ < period) return;
  const Duration span = now - std::exchange(watched_since_, now);
  const auto percent = 100 * std::exchange(stalled_for_, {}) / span;
  if (percent < 25) return;
  watched_since_ += between_warnings;
  warn_(fmt::format(
      "the progress threads waited for a core during {}% of the last {} s, which delays messages. "
      "Start one worker fewer than the rank has cores, or give each rank cores of its own and a "
      "ready queue that reports its worker_count",
      percent, span / 1s));
}

}  // namespace landfall::net
