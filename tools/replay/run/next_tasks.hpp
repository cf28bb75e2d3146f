#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "replay/plan/part.hpp"

namespace landfall::replay {

/// Short tasks that have been chosen ahead, so that workers take them without the runner's lock.
///
/// A more urgent task that becomes ready waits behind them. So they are only as much work as the
/// workers do in as many microseconds as the square of their number, and in 256 at most. The more
/// workers there are, the more would wait for a holder of the lock that has lost its core. A small
/// rank, or one with long tasks, chooses each task when a worker is free for it.
class NextTasks {
 public:
  explicit NextTasks(std::uint64_t workers)
      : most_work_us_(workers * std::min<std::uint64_t>(workers * workers, 256)),
        ring_(8 * workers) {}

  /// Any thread. The oldest.
  std::optional<BlockIndex> take() {
    for (std::uint64_t taken = taken_; taken < added_;) {
      // A place is used again only after its task was taken, so a stale reading loses the exchange.
      const BlockIndex task = ring_[taken % ring_.size()].task.load(std::memory_order_relaxed);
      if (taken_.compare_exchange_weak(taken, taken + 1)) return task;
    }
    return std::nullopt;
  }

  // These need the lock.

  [[nodiscard]] bool has_room_for(std::uint64_t work_us) const {
    if (work_us > most_work_us_ / 4) return false;
    const std::uint64_t taken = taken_;
    if (taken == added_) return true;
    return added_ - taken < ring_.size() &&
           added_us_ + work_us - ring_[taken % ring_.size()].added_before_us <= most_work_us_;
  }

  void add(BlockIndex task, std::uint64_t work_us) {
    Place& place = ring_[added_ % ring_.size()];
    place.task.store(task, std::memory_order_relaxed);
    place.added_before_us = added_us_;
    added_us_ += work_us;
    added_.store(added_ + 1, std::memory_order_release);
  }

 private:
  struct Place {
    std::atomic<BlockIndex> task{0};
    std::uint64_t added_before_us = 0;
  };

  std::uint64_t most_work_us_;
  std::vector<Place> ring_;
  alignas(64) std::atomic<std::uint64_t> taken_{0};
  std::atomic<std::uint64_t> added_{0};
  std::uint64_t added_us_ = 0;
};

}  // namespace landfall::replay
