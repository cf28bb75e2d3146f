#include "net/movers.hpp"

#include "memory/guarded.hpp"
#include "memory/pages.hpp"
#include "net/memory_shortage.hpp"
#include "net/progress_thread.hpp"

namespace landfall::net {

using protocol::LoopIndex;

thread_local Movers::Mover* Movers::this_mover_ = nullptr;

Movers::Movers(const protocol::Config& config, Network& network, const Placement& cores,
               ThreadUsage& usage, Crowding& crowding, EngineLink engine, bool is_host_packed)
    : network_(network),
      cores_(cores),
      loops_(config.movers),
      engine_(std::move(engine)),
      usage_(usage),
      crowding_(crowding),
      bulk_(config, *this),
      serving_(1 + loops_),
      threads_(loops_, start_spare_thread, is_host_packed) {
  try {
    const std::lock_guard lock(mutex_);
    for (LoopIndex loop = 1; loop <= loops_; ++loop) start(loop);
  } catch (...) {
    stop();  // Or those that did start would never end.
    throw;
  }
}

void Movers::start(LoopIndex loop) {
  auto mover = std::make_shared<Mover>();
  threads_.run([this, loop, mover] { run(loop, *mover); });
  serving_[loop] = std::move(mover);
}

bool Movers::replace_mover(LoopIndex loop) {
  constexpr std::size_t most_held_up = 1024;
  if (stopping_) return false;
  Mover& present = *serving_[loop];
  if (!present.is_unlocked) return true;  // The one that is held up was replaced earlier.
  if (held_up_ >= most_held_up) return false;
  start(loop);
  present.is_replaced = true;
  ++held_up_;
  wake(loop);
  return true;
}

void Movers::run_aside(Function<void()>&& work) {
  ++held_up_;
  threads_.run([this, work = std::move(work), mover = std::make_unique<Mover>()]() mutable {
    this_mover_ = mover.get();
    take_role(1, cores_);
    lock();
    work();
    unlock();
    --held_up_;
    leave_role();
  });
}

void Movers::stop() {
  usage_.stop();
  stopping_ = true;
  for (LoopIndex loop = 1; loop <= loops_; ++loop) network_.poller(loop).wake();
  threads_.join();
  dispatch();
}

void Movers::run(LoopIndex loop, Mover& mover) {
  this_mover_ = &mover;
  take_role(loop, cores_);
  usage_.enrol(loop);
  if (cores_.empty()) mover.seat.emplace(crowding_, loop, loops_);
  bool is_replaced = false;
  while (!stopping_ && !is_replaced) {
    // One that keeps apart must wake to get its cores back.
    const bool is_apart = mover.seat && mover.seat->is_apart();
    const auto events = network_.poller(loop).wait_for(is_apart ? std::chrono::milliseconds(100)
                                                                : Poller::for_ever);
    if (mover.seat) mover.seat->review(clock());
    const memory::GuardedTurn turn;
    memory_shortage::keep_handler();
    lock();
    // The events are the poller's, and a reusage's own overwrite them.
    for (auto next = events.begin(); next != events.end() && !mover.is_replaced; ++next) {
      const epoll_event event = *next;
      bulk_.handle_socket(event.data.u64, is_readable(event), is_writable(event));
    }
    take_turn(loop);
    is_replaced = mover.is_replaced;
    unlock();
  }
  mover.seat.reset();
  usage_.withdraw();
  if (is_replaced) --held_up_;
  leave_role();
}

void Movers::take_turn(LoopIndex loop) {
  const protocol::Time deadline = bulk_.handle_turn(loop);
  if (deadline != protocol::never) network_.poller(1).wake_by(deadline, os::ElapsedClock::now());
}

void Movers::submit(Function<void(protocol::Bulk&)> command) {
  commands_.push(Batch(Job::from([this, command = std::move(command)]() mutable {
    abort_on_exception([&] { command(bulk_); });
  })));
}

protocol::Time Movers::watch_closely(bool is_wary, protocol::Time now) {
  if (!is_wary && held_up_.load(std::memory_order_relaxed) == 0) return protocol::never;
  if (now >= next_close_look_) {
    next_close_look_ = now + std::chrono::milliseconds(1);
    submit(std::mem_fn(&protocol::Bulk::detach_slow_checks));
  }
  return next_close_look_;
}

/// Whoever holds the lock looks again after releasing it, so no command is left behind. That
/// needs POSIX's try_lock, which unlike the standard's fails only when the lock is held.
void Movers::dispatch() {
  while (!commands_.empty() && mutex_.try_lock()) {
    commands_.take().run_all();
    take_turn(protocol::control_loop);
    release();
  }
}

/// A grant can arrive for a message whose exposure was submitted a moment ago.
void Movers::lock() {
  mutex_.lock();
  commands_.take().run_all();
}

/// Waking a thread takes microseconds, and it may then take this core. So that follows the unlock.
void Movers::release() {
  const auto to_wake = std::exchange(to_wake_, {});
  mutex_.unlock();
  for (LoopIndex loop = 1; loop <= loops_; ++loop) {
    if (to_wake[loop]) network_.poller(loop).wake();
  }
  if (to_wake[protocol::control_loop]) engine_.wake();
}

void Movers::tell_engine(EngineNotice notice) {
  engine_.tell(std::move(notice), protocol::no_peer);
  to_wake_.set(protocol::control_loop);
}

void Movers::give_back(const protocol::Operation& operation, EngineNotice notice) {
  engine_.tell(std::move(notice), operation.is_bundle ? protocol::no_peer : operation.peer());
  to_wake_.set(protocol::control_loop);
}

void Movers::unlock() {
  release();
  dispatch();
}

void Movers::unlocked(absl::FunctionRef<void()> work) {
  this_mover_->is_unlocked = true;
  unlock();
  work();
  const protocol::Time now = clock();
  usage_.update(now);
  crowding_.help_control_thread(now);
  if (this_mover_->seat) this_mover_->seat->review(now);
  lock();
  this_mover_->is_unlocked = false;
}

bool Movers::touch_member(std::span<const iovec> memory, protocol::Access access) {
  return memory::touch_pages(memory, access);
}

bool Movers::touch_pages(std::span<const iovec> memory, protocol::Access access) {
  return slow_faults_.touch_pages(memory, access);
}

}  // namespace landfall::net
