#pragma once

#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>
#include <utility>
#include <vector>

#include "os/affinity.hpp"

namespace landfall::replay {

/// Keeps workers that fill their cores on one each, for as long as they compute side by side.
///
/// The kernel often wakes a worker on a core where another computes, and may leave it waiting there
/// for milliseconds while a third core is idle. So a worker that begins a task beside another pins
/// itself. A lone worker lets go again, since a chain is quickest if it wakes where its message was
/// read. See journal/solvers-bursts.md.
class Seating {
 public:
  /// After so many tasks in a row with no other worker busy, a worker is no longer pinned.
  static constexpr unsigned most_tasks_alone = 16;

  /// One worker's claim on a core.
  class Seat {
   public:
    explicit Seat(Seating& seating) : seating_(seating) {}

    /// Before each task. It makes system calls only to pin the worker or to let it go.
    void take() {
      if (!std::exchange(is_busy_, true)) ++seating_.busy_workers_;
      tasks_alone_ = seating_.busy_workers_ > 1 ? 0 : tasks_alone_ + 1;
      if (!core_ && tasks_alone_ == 0) pin();
      if (core_ && tasks_alone_ == most_tasks_alone) unpin(*core_);
    }

    /// Before the worker sleeps.
    void leave() {
      if (std::exchange(is_busy_, false)) --seating_.busy_workers_;
    }

   private:
    void pin() {
      cores_ = os::allowed_cores();
      const auto here = std::ranges::find(cores_, static_cast<unsigned>(sched_getcpu()));
      std::rotate(cores_.begin(), here, cores_.end());
      for (const unsigned core : cores_) {
        if (core >= CPU_SETSIZE || seating_.is_taken_[core].exchange(true)) continue;
        core_ = core;
        os::pin_this_thread(core);
        return;
      }
    }

    void unpin(unsigned core) {
      // Somebody may have given the process other cores meanwhile.
      if (os::allowed_cores() == std::vector{core}) os::confine_this_thread(cores_);
      seating_.is_taken_[core] = false;
      core_.reset();
    }

    Seating& seating_;
    bool is_busy_ = false;
    unsigned tasks_alone_ = 0;
    std::optional<unsigned> core_;
    std::vector<unsigned> cores_;  ///< Those that it had before.
  };

 private:
  std::atomic<unsigned> busy_workers_{0};
  std::array<std::atomic<bool>, CPU_SETSIZE> is_taken_{};  ///< By core.
};

}  // namespace landfall::replay
