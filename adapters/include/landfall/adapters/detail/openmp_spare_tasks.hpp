#pragma once

#include <omp.h>

#include <array>
#include <cstddef>

namespace landfall::openmp::detail {

/// Tasks that are made ahead, for when no more can be made.
///
/// While over 64 tasks for each thread are ready, libgomp runs a new task on its maker, and thread
/// 0 may run no job. But it queues any task whose dependences end. So each spare task waits for a
/// detached one, its gate. The gates form a chain, so that only one counts among those 64.
class SpareTasks {
 public:
  /// Thread 0 calls it before the program has any task: a gate that ran on its maker would never
  /// end. Without priorities there are no spares, since they could pass nothing.
  void make([[maybe_unused]] const auto& work) {
#if !defined(__clang__) && __GNUC__ >= 11
    if (omp_get_max_task_priority() == 0) return;
    const auto body = work;
    for (std::size_t spare = 0; spare < count; ++spare) {
      [[maybe_unused]] char* const link = &links_[spare];
      omp_event_handle_t gate{};
#pragma omp task detach(gate) depend(in                           \
                                     : link[0]) depend(out        \
                                                       : link[1]) \
    priority(omp_get_max_task_priority())
      static_cast<void>(gate);
      // LLVM's and Intel's runtimes ignore GCC's `detach`, and need no spares.
      if (gate == omp_event_handle_t{}) return;
      gates_[made_++] = gate;
#pragma omp task firstprivate(body) depend(in : link[1]) priority(omp_get_max_task_priority())
      body();
    }
#endif
  }

  [[nodiscard]] bool empty() const { return released_ == made_; }

  /// The region cannot end before all have been released.
  void release_one() {
#if !defined(__clang__) && __GNUC__ >= 11
    omp_fulfill_event(gates_[released_]);
#endif
    ++released_;
  }

 private:
#if !defined(__clang__) && __GNUC__ >= 11
  static constexpr std::size_t count = 256;

  std::array<char, count + 1> links_{};
  std::array<omp_event_handle_t, count> gates_{};
#endif
  std::size_t made_ = 0;
  std::size_t released_ = 0;
};

}  // namespace landfall::openmp::detail
