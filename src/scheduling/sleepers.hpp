#pragma once

#include <absl/functional/function_ref.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

#include "landfall/handover.hpp"
#include "landfall/idle_wait.hpp"

namespace landfall::scheduling {

/// Where a queue's idle workers sleep, each in a place of its own. Waking one takes no lock, so a
/// pre-empted worker cannot block the waker.
class Sleepers {
 public:
  explicit Sleepers(std::size_t workers) : beds_(workers), asleep_((workers + 63) / 64) {}

  /// From now on that worker sleeps in `wait`, unless it is null. Any thread, once.
  void use(std::size_t worker, std::unique_ptr<IdleWait> wait) {
    if (!wait) return;
    Bed& bed = beds_[worker];
    bed.given = std::move(wait);
    detail::hand_over_at(&bed);
    bed.wait = bed.given.get();
    bed.futex.wake();
  }

  /// Registers as a sleeper and only then asks `has_work`, so work that arrives meanwhile is either
  /// seen here or wakes someone. It may return for no reason.
  void sleep_unless(std::size_t worker, absl::FunctionRef<bool()> has_work) {
    word_of(worker) |= bit_of(worker);
    if (!has_work()) {
      this_threads_ = {this, worker};
      wait_of(worker).sleep();
      this_threads_ = {};
    }
    claim(worker);
  }

  /// Those that nobody has woken yet.
  [[nodiscard]] std::size_t count() const {
    std::size_t sum = 0;
    for (const auto& word : asleep_) sum += std::popcount(word.load());
    return sum;
  }

  /// Wakes the first sleeper, so that a chain stays on one warm core and the last workers rest.
  /// False if none is sure to come.
  bool wake_one() {
    return wake_cheapest([](std::size_t) { return 0; });
  }

  /// The same, for the one of the first few sleepers that has the lowest `cost(worker)`.
  bool wake_cheapest(const auto& cost) {
    // A sleeper that pushes from inside its turn on the sockets is woken at no cost.
    if (this_threads_.sleepers == this && wake(this_threads_.worker)) return true;
    for (std::size_t word = 0; word < asleep_.size(); ++word) {
      for (std::uint64_t bits = 0; (bits = asleep_[word]) != 0;) {
        std::size_t best = word * 64 + std::countr_zero(bits);
        for (int seen = 1; seen < most_compared && (bits &= bits - 1) != 0; ++seen) {
          const std::size_t other = word * 64 + std::countr_zero(bits);
          if (cost(other) < cost(best)) best = other;
        }
        if (wake(best)) return true;
      }
    }
    return false;
  }

  void wake_all() {
    for (std::size_t worker = 0; worker < beds_.size(); ++worker) wake(worker);
  }

 private:
  static constexpr int most_compared = 16;

  /// Unlike a semaphore, it tells whether the worker was really asleep. One that was not may have
  /// lost its core on the way there, or be held by a signal handler, and must delay no job.
  struct Futex final : IdleWait {
    void sleep() noexcept override {
      while (is_woken.exchange(0) == 0) call(FUTEX_WAIT_PRIVATE, 0);
    }
    bool wake() noexcept override {
      is_woken = 1;
      return call(FUTEX_WAKE_PRIVATE, 1) > 0;
    }
    long call(int operation, int value) {
      return syscall(SYS_futex, &is_woken, operation, value, nullptr, nullptr, 0);
    }

    std::atomic<std::uint32_t> is_woken{0};
  };

  struct alignas(64) Bed {
    Futex futex;
    std::unique_ptr<IdleWait> given;
    std::atomic<IdleWait*> wait{&futex};
  };

  struct Caller {
    const Sleepers* sleepers;
    std::size_t worker;
  };

  std::atomic<std::uint64_t>& word_of(std::size_t worker) { return asleep_[worker / 64]; }
  static std::uint64_t bit_of(std::size_t worker) { return std::uint64_t{1} << worker % 64; }

  IdleWait& wait_of(std::size_t worker) {
    IdleWait& wait = *beds_[worker].wait;
    detail::take_over_at(&beds_[worker]);
    return wait;
  }

  bool claim(std::size_t worker) {
    const std::uint64_t bit = bit_of(worker);
    return (word_of(worker) & bit) != 0 && (word_of(worker).fetch_and(~bit) & bit) != 0;
  }
  bool wake(std::size_t worker) { return claim(worker) && wait_of(worker).wake(); }

  static inline thread_local Caller this_threads_{};

  std::vector<Bed> beds_;
  std::vector<std::atomic<std::uint64_t>> asleep_;  ///< A bit for each worker.
};

}  // namespace landfall::scheduling
