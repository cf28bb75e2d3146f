#pragma once

#include <semaphore.h>

#include <atomic>
#include <cstdint>

namespace landfall::scheduling {

/// Takes one from `count`. False if it is zero.
inline bool try_decrement(std::atomic<std::uint32_t>& count) {
  std::uint32_t seen = count.load();
  while (seen != 0) {
    if (count.compare_exchange_weak(seen, seen - 1)) return true;
  }
  return false;
}

/// Where idle workers sleep. Waking one takes no lock, so a pre-empted worker cannot block the
/// waker. Workers may share a slot, or have one each if it matters which of them wakes.
class IdleSlot {
 public:
  IdleSlot() { sem_init(&wake_ups_, 0, 0); }
  IdleSlot(const IdleSlot&) = delete;
  IdleSlot& operator=(const IdleSlot&) = delete;

  /// Registers as a sleeper and only then asks `has_work`, so work that arrives meanwhile is either
  /// seen here or wakes someone. `has_work` must not take the work: any sleeper may get any
  /// wake-up, so one that held a job could be left asleep. False if no waker claimed this sleep.
  template <typename HasWork>
  bool sleep_unless(HasWork has_work) {
    ++sleepers_;
    if (has_work() && claim()) return false;
    while (sem_wait(&wake_ups_) != 0) {
    }
    return true;
  }

  [[nodiscard]] bool has_sleeper() const { return sleepers_ > 0; }
  /// Takes one sleeper off the count. On success the caller must `signal`.
  [[nodiscard]] bool claim() { return try_decrement(sleepers_); }
  /// Ends one sleep, present or future.
  void signal() { sem_post(&wake_ups_); }

 private:
  std::atomic<std::uint32_t> sleepers_{0};
  sem_t wake_ups_{};  // Not std::counting_semaphore, which spins before it sleeps.
};

}  // namespace landfall::scheduling
