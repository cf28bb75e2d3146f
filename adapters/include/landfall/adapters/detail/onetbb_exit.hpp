// Lets a task call exit().
//
// The last of oneTBB's static destructors takes the calling thread for an application thread, and
// crashes on a worker. So the handlers that are left after the program's own run on a new thread.
#pragma once

#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <thread>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the C++ ABI's
extern "C" int __cxa_atexit(void (*handler)(void*), void* argument, void* library) noexcept;
extern "C" void __cxa_finalize(void* library);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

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
      if (needs_a_thread_) std::thread(__cxa_finalize, nullptr).join();
    });
  }

  /// The thread that has called exit() inside a task, if any.
  static std::thread::id caller() { return caller_; }
  static bool exits_from_a_task() { return caller() != std::thread::id(); }

  static void watch_for_a_queue() { [[maybe_unused]] static const int once = add_handler(); }

  /// A static queue's destructor runs before the handler that its constructor has added.
  static void watch_for_a_callback() {
    [[maybe_unused]] static const int once = add_handler();
    // A handler that a shared library adds before `main` runs only after oneTBB's destructors. A
    // thread cannot end inside a task, but exit() begins by destroying its thread-locals.
    struct Watch {
      ~Watch() { note_the_caller(true); }
    };
    static thread_local const Watch watch;
  }

 private:
  /// dlclose() runs a library's handlers too, and may do so inside a task. So this one is added in
  /// the name of no library, and withdrawn by an ordinary one, which exit() runs later.
  static int add_handler() {
    std::atexit([] {
      is_withdrawing_ = true;
      __cxa_finalize(&caller_);
      is_withdrawing_ = false;
    });
    // The main thread is no worker, and may hold locks that the destructors take.
    return __cxa_atexit([](void*) { note_the_caller(gettid() != getpid()); }, nullptr, &caller_);
  }

  static void note_the_caller(bool needs_a_thread) {
    if (is_withdrawing_ || !is_inside_a_task()) return;
    caller_ = std::this_thread::get_id();
    if (needs_a_thread) needs_a_thread_ = true;
  }

  static inline std::atomic<bool> needs_a_thread_ = false;
  static inline std::atomic<std::thread::id> caller_{};
  static inline std::atomic<bool> is_withdrawing_ = false;
};

/// Made before the program's own statics, so that those are still destroyed by the caller of
/// exit().
[[gnu::init_priority(101)]] inline const ExitGuard exit_guard;

}  // namespace landfall::onetbb::detail
