#pragma once

#include <unistd.h>

#include <atomic>
#include <functional>
#include <future>

#include "ticker.hpp"
#include "transfers.hpp"

// MPI moves the program's own requests only while some thread is inside it. StarPU-MPI's thread is,
// for as long as a transfer is pending, and programs count on that.
namespace landfall::starpu_mpi {

/// Whether any is ready or running. StarPU must not shut down during the call.
bool has_tasks();
bool threads_may_share_mpi();

/// While it lives, its thread is in a wait, and makes no call of MPI.
class ProgramWaits {
 public:
  explicit ProgramWaits(bool may_await_a_send = true);
  ProgramWaits(const ProgramWaits&) = delete;
  ProgramWaits& operator=(const ProgramWaits&) = delete;
  ~ProgramWaits();

  static bool anywhere();
  /// Whether a wait has ended since then that may have been for a send.
  static bool for_a_send_since(std::chrono::steady_clock::time_point time);

 private:
  bool is_counted_;
  bool may_await_a_send_;
};

/// Enters MPI now and then, once transfers or barriers have been pending for a while. Unless
/// threads may share MPI, it does so only while the program waits in StarPU or sleeps, and at a
/// time when it could make no call of its own on StarPU-MPI.
class MpiProgress {
 public:
  MpiProgress(Transfers& transfers, std::function<bool()> is_in_a_barrier);

  /// For a program that waits by testing, and so is seldom found inside a call.
  void lend_a_moment();
  /// For the join, which holds the thread that would enter MPI.
  void pause_the_join(std::chrono::milliseconds time);

 private:
  std::chrono::milliseconds look();
  std::future<void> enter();

  Transfers& transfers_;
  std::function<bool()> is_in_a_barrier_;
  const bool may_share_ = threads_may_share_mpi();
  const pid_t starter_ = gettid();
  std::atomic<bool> wants_a_moment_{false};
  std::atomic<bool> was_needed_{false};
  std::future<void> entry_;
  Ticker ticker_{[this] { return look(); }};
};

}  // namespace landfall::starpu_mpi
