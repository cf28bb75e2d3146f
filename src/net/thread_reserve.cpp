#include "net/thread_reserve.hpp"

#include <absl/cleanup/cleanup.h>

#include <chrono>
#include <utility>

namespace landfall::net {
namespace {

constexpr std::chrono::milliseconds retry_after{100};

}  // namespace

ThreadReserve::ThreadReserve(std::size_t lasting, Start start, bool is_frugal)
    : start_(std::move(start)), spares_(is_frugal ? 1 : 2) {
  try {
    std::unique_lock lock(mutex_);
    while (threads_.size() < lasting + spares_) add_thread(lock);
  } catch (...) {
    join();  // Or those that did start would end the process.
    throw;
  }
}

void ThreadReserve::run(Function<void()> work) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back(std::move(work));
  changed_.notify_all();
}

void ThreadReserve::join() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
  changed_.wait(lock, [this] { return threads_.empty(); });
  if (last_ended_.joinable()) last_ended_.join();
}

/// It releases the lock meanwhile. A new thread does nothing until it is in the list.
void ThreadReserve::add_thread(std::unique_lock<std::mutex>& lock) {
  Threads added(1);
  lock.unlock();
  absl::Cleanup relock = [&lock] { lock.lock(); };
  os::Thread thread = start_([this, self = added.begin()] { serve(self); });
  std::move(relock).Invoke();
  added.front() = std::move(thread);
  threads_.splice(threads_.end(), added);
  ++idle_;
  changed_.notify_all();
}

void ThreadReserve::serve(Threads::iterator self) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [self] { return self->joinable(); });
  for (;;) {
    changed_.wait(lock, [this] { return is_stopping_ || !waiting_.empty(); });
    if (is_stopping_) break;
    if (idle_ == 1) {
      try {
        add_thread(lock);
      } catch (const std::exception&) {
        changed_.wait_for(lock, retry_after);
      }
      continue;
    }
    Function<void()> work = std::move(waiting_.front());
    waiting_.pop_front();
    --idle_;
    lock.unlock();
    work();
    lock.lock();
    if (idle_ >= spares_) break;
    ++idle_;
  }
  os::Thread earlier = std::exchange(last_ended_, std::move(*self));
  threads_.erase(self);
  changed_.notify_all();
  lock.unlock();
  if (earlier.joinable()) earlier.join();
}

}  // namespace landfall::net
