#include "net/movers.hpp"

#include "net/progress_thread.hpp"

namespace landfall::net {

using protocol::LoopIndex;

Movers::Movers(const protocol::Config& config, Network& network, std::span<const unsigned> cores,
               Function<void(EngineNotice)> tell_engine)
    : network_(network),
      tell_engine_(std::move(tell_engine)),
      seating_(1 + config.movers),
      bulk_(config, *this) {
  try {
    for (LoopIndex loop = 1; loop <= config.movers; ++loop) {
      threads_.push_back(start_progress_thread(loop, cores, [this, loop] { run(loop); }));
    }
  } catch (...) {
    stop();  // Or those that did start would end the process, instead of `join` throwing.
    throw;
  }
}

void Movers::stop() {
  stopping_ = true;
  for (LoopIndex loop = 1; loop <= threads_.size(); ++loop) wake(loop);
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  dispatch();
}

void Movers::run(LoopIndex loop) {
  while (!stopping_) {
    const auto events = network_.poller(loop).wait(true);
    lock();
    for (const epoll_event& event : events) {
      bulk_.handle_socket(event.data.u64, is_readable(event), is_writable(event));
    }
    take_turn(loop);
    unlock();
    seating_.settle(loop, Clock::now());
  }
}

void Movers::take_turn(LoopIndex loop) {
  const protocol::Time deadline = bulk_.handle_turn(loop);
  if (deadline != protocol::never) network_.poller(1).wake_by(deadline, Clock::now());
}

void Movers::submit(Function<void(protocol::Bulk&)> command) {
  commands_.push(
      Batch(Job::from([this, command = std::move(command)]() mutable { command(bulk_); })));
}

/// Whoever holds the lock looks again after releasing it, so no command is left behind. That
/// needs POSIX's try_lock, which unlike the standard's fails only when the lock is held.
void Movers::dispatch() {
  while (!commands_.empty() && mutex_.try_lock()) {
    commands_.take().run_all();
    take_turn(protocol::control_loop);
    mutex_.unlock();
  }
}

/// A grant can arrive for a message whose exposure was submitted a moment ago.
void Movers::lock() {
  mutex_.lock();
  commands_.take().run_all();
}

void Movers::unlock() {
  mutex_.unlock();
  dispatch();
}

void Movers::unlocked(absl::FunctionRef<void()> work) {
  unlock();
  work();
  lock();
}

}  // namespace landfall::net
