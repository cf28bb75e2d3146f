#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <vector>

#include "os/affinity.hpp"

namespace landfall::replay {

/// Keeps workers that fill their cores on one each, without pinning them.
///
/// The kernel often wakes a worker on a core where another computes, and may leave both there for
/// milliseconds while a third core is idle. So a worker that begins a task beside another moves.
/// Pinning would also stop a lone worker from waking where its message was read, which slows a
/// chain. See journal/the-main-job-beside-the-peers.md.
class Seating {
 public:
  /// One worker's claim on a core.
  class Seat {
   public:
    explicit Seat(Seating& seating) : seating_(seating) {}

    /// Before each task. It makes no system call unless another worker has this core.
    void take() {
      const int here = sched_getcpu();
      if (here < 0 || here >= CPU_SETSIZE) return;
      if (claim_ != &seating_.claims_[here]) {
        leave();
        claim_ = &seating_.claims_[here];
        ++*claim_;
      }
      if (*claim_ > 1) move();
    }

    /// Before the worker sleeps.
    void leave() {
      if (claim_ != nullptr) --*claim_;
      claim_ = nullptr;
    }

   private:
    void move() {
      const std::vector<unsigned> cores = os::allowed_cores();
      for (const unsigned core : cores) {
        int none = 0;
        if (core >= CPU_SETSIZE || !seating_.claims_[core].compare_exchange_strong(none, 1))
          continue;
        leave();
        claim_ = &seating_.claims_[core];
        if (os::pin_this_thread(core)) os::confine_this_thread(cores);
        return;
      }
    }

    Seating& seating_;
    std::atomic<int>* claim_ = nullptr;
  };

 private:
  std::array<std::atomic<int>, CPU_SETSIZE> claims_{};  ///< By core.
};

}  // namespace landfall::replay
