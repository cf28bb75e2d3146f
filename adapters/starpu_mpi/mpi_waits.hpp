#pragma once

#include <cstdint>
#include <functional>

// Tells when the program waits in a call of MPI, which would otherwise look like work.
namespace landfall::starpu_mpi {

/// While it lives, its thread is in a call of MPI that may wait for other ranks.
class MpiWait {
 public:
  MpiWait();
  MpiWait(const MpiWait&) = delete;
  MpiWait& operator=(const MpiWait&) = delete;
  ~MpiWait();

  /// Only the thread that called this last counts, since another may always sit in a receive.
  static void watch_this_thread();
  /// If that thread is in a wait, this calls `look` with a number that no other wait has had. The
  /// wait cannot end meanwhile, so the thread cannot shut StarPU down.
  static void if_in_one(const std::function<void(std::uint64_t)>& look);

 private:
  bool is_counted_;
};

}  // namespace landfall::starpu_mpi
