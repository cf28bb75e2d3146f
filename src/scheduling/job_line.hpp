#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "landfall/handover.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::scheduling {

/// Numbered jobs, oldest first. The first few can be taken without the pool's lock, on which
/// workers with short jobs would otherwise put each other to sleep.
class JobLine {
 public:
  struct Taken {
    Job* job = nullptr;
    std::uint64_t number = 0;  ///< From 1.
  };

  // Any thread may call these.

  /// Nothing if it takes the lock to tell.
  Taken try_to_take() { return take_shown(0); }
  [[nodiscard]] std::uint64_t taken() const { return taken_.load() & ~locked_only; }
  [[nodiscard]] bool empty() const { return taken() == added_.load(); }

  // These need the lock.

  void append(Batch jobs) {
    added_ += jobs.size();
    rest_.append(std::move(jobs));
  }
  Taken take() {
    for (;;) {
      const Taken next = take_shown(locked_only);
      if (next.job != nullptr || rest_.empty()) return next;
      show_more();
    }
  }
  [[nodiscard]] std::uint64_t added() const { return added_; }
  /// From now on `try_to_take` finds nothing.
  void require_lock() { taken_ |= locked_only; }

 private:
  static constexpr std::uint64_t locked_only = std::uint64_t{1} << 63;

  /// A place is used again only after its job was taken, so a stale reading loses the exchange.
  Taken take_shown(std::uint64_t ignored_flag) {
    for (std::uint64_t state = taken_.load();;) {
      const std::uint64_t count = state & ~ignored_flag;
      if (count >= shown_.load()) return {};
      Job* const job = front_[count % front_.size()].load(std::memory_order_relaxed);
      if (!taken_.compare_exchange_weak(state, state + 1)) continue;
      detail::take_over_at(this);
      return {job, count + 1};
    }
  }

  void show_more() {
    std::uint64_t count = shown_.load();
    for (std::size_t n = 0; n < front_.size() && !rest_.empty(); ++n)
      front_[count++ % front_.size()].store(rest_.pop(), std::memory_order_relaxed);
    detail::hand_over_at(this);
    shown_.store(count);
  }

  Batch rest_;
  std::atomic<std::uint64_t> taken_{0};
  std::atomic<std::uint64_t> shown_{0};
  std::atomic<std::uint64_t> added_{0};
  std::array<std::atomic<Job*>, 256> front_{};
};

}  // namespace landfall::scheduling
