#pragma once

#include <semaphore.h>

#include <atomic>
#include <memory>

#include "landfall/idle_wait.hpp"

namespace landfall::scheduling {

/// Where one worker sleeps: on a semaphore, or in an `IdleWait` once it has been given one. Waking
/// it takes no lock.
class WorkerSlot {
 public:
  /// Any thread, once. Null changes nothing.
  void use(std::unique_ptr<IdleWait> wait) {
    if (!wait) return;
    given_ = std::move(wait);
    wait_ = given_.get();
    semaphore_.wake();
  }

  /// Registers as a sleeper and only then asks `has_work`, so work that arrives meanwhile is either
  /// seen here or wakes someone. False if no waker claimed this sleep.
  template <typename HasWork>
  bool sleep_unless(HasWork has_work) {
    IdleWait* const wait = wait_;
    sleeping_in_ = wait;
    if (!has_work()) {
      this_threads_slot_ = this;
      wait->sleep();
      this_threads_slot_ = nullptr;
    }
    return claim() == nullptr;
  }

  [[nodiscard]] bool has_sleeper() const { return sleeping_in_ != nullptr; }
  /// Whether the caller is this sleeper, inside a turn. It is the best one to wake, at no cost.
  [[nodiscard]] bool is_callers() const { return this_threads_slot_ == this && has_sleeper(); }
  /// Null if nobody sleeps here. Otherwise the caller must `wake` it.
  [[nodiscard]] IdleWait* claim() {
    return has_sleeper() ? sleeping_in_.exchange(nullptr) : nullptr;
  }

 private:
  // Not std::counting_semaphore, which spins before it sleeps.
  struct Semaphore final : IdleWait {
    Semaphore() { sem_init(&count, 0, 0); }
    void sleep() noexcept override { sem_wait(&count); }
    bool wake() noexcept override { return sem_post(&count) == 0; }

    sem_t count{};
  };

  static inline thread_local const WorkerSlot* this_threads_slot_ = nullptr;

  Semaphore semaphore_;
  std::unique_ptr<IdleWait> given_;
  std::atomic<IdleWait*> wait_{&semaphore_};
  std::atomic<IdleWait*> sleeping_in_{nullptr};
};

}  // namespace landfall::scheduling
