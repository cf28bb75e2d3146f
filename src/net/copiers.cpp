#include "net/copiers.hpp"

#include "net/progress_thread.hpp"
#include "protocol/messaging/copies.hpp"

namespace landfall::net {
namespace {

using protocol::Operation;

/// They move an application's bytes, so they get the first mover's name and core.
constexpr protocol::LoopIndex like_a_mover = 1;

}  // namespace

void Copiers::submit(Operation& operation) {
  const std::lock_guard lock(mutex_);
  waiting_.emplace(std::pair(operation.order, &operation), &operation);
  ask_for_a_thread();
}

void Copiers::withdraw(Operation& operation) {
  std::unique_lock lock(mutex_);
  if (waiting_.erase({operation.order, &operation}) == 0) return;
  lock.unlock();
  release_(operation);
}

void Copiers::ask_for_a_thread() {
  if (waiting_.empty() || has_asked_ || copiers_ == most_threads_) return;
  threads_.run([this] { run(); });
  has_asked_ = true;
  ++copiers_;
}

/// Each slow buffer uses up a thread, and on busy cores the next takes milliseconds to start.
/// Taking from both ends in turn spares those starts to what was posted before or after a run of
/// them.
Operation& Copiers::take_next() {
  takes_oldest_ = !takes_oldest_;
  return *waiting_.extract(takes_oldest_ ? waiting_.begin() : std::prev(waiting_.end())).mapped();
}

void Copiers::run() {
  take_role(like_a_mover, cores_);
  std::unique_lock lock(mutex_);
  has_asked_ = false;
  while (!waiting_.empty()) {
    Operation& operation = take_next();
    ask_for_a_thread();
    lock.unlock();
    protocol::Copies::run(operation);
    release_(operation);
    lock.lock();
  }
  if (--copiers_ == 0) ended_.notify_all();
  lock.unlock();
  leave_role();
}

void Copiers::stop() {
  std::unique_lock lock(mutex_);
  ended_.wait(lock, [this] { return copiers_ == 0; });
}

}  // namespace landfall::net
