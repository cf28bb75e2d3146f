#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>

#include "landfall/function.hpp"
#include "os/thread.hpp"

namespace landfall::net {

/// Threads that are started before they are needed.
///
/// Starting or joining a thread takes the lock on the address space, which a page fault on some
/// file systems holds for as long as it lasts. That is just when a thread must be replaced. So the
/// first replacement is ready, and later ones are started by a thread that nobody waits for.
class ThreadReserve {
 public:
  using Start = std::function<os::Thread(Function<void()> body)>;

  /// Has threads for `lasting` works, and the spares. Throws what `start` throws. If it
  /// `is_frugal`, even the first replacement is started only when it is needed.
  ThreadReserve(std::size_t lasting, Start start, bool is_frugal = false);
  ~ThreadReserve() { join(); }

  /// Runs `work` on a thread of its own, as soon as there is one. It never waits.
  void run(Function<void()> work);
  /// Waits for the works that have begun, and drops the rest.
  void join();

 private:
  using Threads = std::list<os::Thread>;

  void add_thread(std::unique_lock<std::mutex>& lock);
  void serve(Threads::iterator self);

  Start start_;
  const std::size_t spares_;  ///< One starts more threads, and any other takes the next work.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Function<void()>> waiting_;
  Threads threads_;
  os::Thread last_ended_;  ///< Joined by the next to end.
  std::size_t idle_ = 0;
  bool is_stopping_ = false;
};

}  // namespace landfall::net
