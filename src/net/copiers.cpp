#include "net/copiers.hpp"

#include "net/page_touch.hpp"
#include "net/progress_thread.hpp"
#include "protocol/messaging/copies.hpp"

namespace landfall::net {
namespace {

using protocol::Operation;

constexpr std::chrono::seconds longest_idle{1};
/// They move an application's bytes, so they get the first mover's name and core.
constexpr protocol::LoopIndex like_a_mover = 1;

}  // namespace

void Copiers::submit(Operation& operation) {
  const std::lock_guard lock(mutex_);
  waiting_.emplace(operation.order, &operation);
  keep_a_spare();
  changed_.notify_one();
}

void Copiers::withdraw(Operation& operation) {
  std::unique_lock lock(mutex_);
  if (waiting_.erase(operation.order) == 0) return;
  lock.unlock();
  release_(operation);
}

void Copiers::take_turn() {
  if (!lacks_a_spare_.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock(mutex_);
  keep_a_spare();
}

void Copiers::keep_a_spare() {
  lacks_a_spare_ = false;
  if (waiting_.empty() || spares_ > 0 || threads_.size() == most_threads_) return;
  try {
    Threads added(1);
    added.front() =
        start_progress_thread(like_a_mover, cores_, [this, self = added.begin()] { run(self); });
    threads_.splice(threads_.end(), added);
    ++spares_;
  } catch (const std::exception&) {
    lacks_a_spare_ = true;
  }
}

void Copiers::run(Threads::iterator self) {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait_for(lock, longest_idle, [this] { return stopping_ || !waiting_.empty(); });
    --spares_;
    if (waiting_.empty()) break;
    Operation& operation = *waiting_.extract(waiting_.begin()).mapped();
    keep_a_spare();
    lock.unlock();
    protocol::Copies::run(
        operation, [](auto memory) { return check_many_pages(memory, protocol::Access::write); });
    release_(operation);
    lock.lock();
    ++spares_;
  }
  std::thread earlier = std::exchange(last_ended_, std::move(*self));
  threads_.erase(self);
  if (stopping_) changed_.notify_all();
  lock.unlock();
  if (earlier.joinable()) earlier.join();
}

void Copiers::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
  changed_.wait(lock, [this] { return threads_.empty(); });
  if (last_ended_.joinable()) last_ended_.join();
}

}  // namespace landfall::net
