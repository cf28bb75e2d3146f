// Lets a callback call exit().
//
// The last of oneTBB's static destructors takes the calling thread for an application thread, and
// crashes on a worker. So the handlers that are left after the program's own run on a new thread.
#pragma once

#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>

#include <atomic>
#include <cstdlib>
#include <thread>

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): the C++ ABI's
extern "C" void __cxa_finalize(void* library);

namespace landfall::onetbb::detail {

/// Unlike `current_context`, it does not set oneTBB up on a thread that has never used it.
inline bool is_inside_a_task() {
  return tbb::this_task_arena::current_thread_index() >= 0 &&
         tbb::task::current_context() != nullptr;
}

class ExitGuard {
 public:
  ExitGuard() noexcept {
    std::atexit([] {
      if (exits_from_a_task_) std::thread(__cxa_finalize, nullptr).join();
    });
  }

  static void watch_this_thread() {
    // A thread cannot end inside a task, but exit() begins by destroying its thread-locals.
    struct Watch {
      ~Watch() {
        if (is_inside_a_task()) exits_from_a_task_ = true;
      }
    };
    static thread_local const Watch watch;
  }

 private:
  static inline std::atomic<bool> exits_from_a_task_ = false;
};

/// Made before the program's own statics, so that those are still destroyed by the caller of
/// exit().
[[gnu::init_priority(101)]] inline const ExitGuard exit_guard;

}  // namespace landfall::onetbb::detail
