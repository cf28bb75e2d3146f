#pragma once

#include <atomic>
#include <deque>

#include "chaos/record/entries.hpp"
#include "landfall/function.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::chaos {

/// Threads that post concurrently with the worker, so that posts race. Operations with the same
/// ranks, channel and tag form a lane. Each lane uses one thread, which preserves its order.
class Posters {
 public:
  explicit Posters(unsigned threads) : threads_(threads) {}

  /// Runs `post` on the thread of `operation`'s lane, which may be the caller's.
  void hand_over(const Operation& operation, Function<void()> post);
  /// Waits for the earlier posts of `operation`'s lane, so that the caller may make the next.
  void catch_up(const Operation& operation);
  /// Waits for all posts.
  void catch_up();

 private:
  struct Thread {
    void catch_up() const;

    std::atomic<std::uint32_t> unposted = 0;
    ThreadPool pool{1, WorkerClass::normal};
  };

  /// Null for the caller's own lanes.
  Thread* thread_of(const Operation& operation);

  std::deque<Thread> threads_;
};

}  // namespace landfall::chaos
