// GCC's OpenMP tasks reach a lambda's captures through the lambda, which is destroyed once its call
// has returned. Only a task group tells when tasks have ended, so each call waits in one.
#pragma once

#include <atomic>
#include <exception>

#include "landfall/call_scope.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::openmp::detail {

/// Runs jobs so that their closures outlive their tasks.
class Closures {
 public:
  void run(Job* job) {
#ifndef __clang__
    const Scope scope(*this);
#endif
    // A task for each, so that a job's `taskwait` and `depend` reach only its own tasks.
#pragma omp task if (false) firstprivate(job)
    job->run();
  }

  /// The threads whose callbacks have returned, and that run or await those callbacks' tasks.
  [[nodiscard]] unsigned held_threads() const { return held_threads_; }

 private:
  class Scope final : CallScope {
   public:
    explicit Scope(Closures& closures) : closures_(closures) {}

   private:
    void surround(void (*function)(void*), void* argument) override {
      std::exception_ptr thrown;  // None may leave a task group, and a reduction may throw.
#pragma omp taskgroup
      {
        try {
          function(argument);
        } catch (...) {
          thrown = std::current_exception();
        }
        ++closures_.held_threads_;
      }
      --closures_.held_threads_;
      if (thrown) std::rethrow_exception(thrown);
    }

    Closures& closures_;
  };

  std::atomic<unsigned> held_threads_{0};
};

}  // namespace landfall::openmp::detail
