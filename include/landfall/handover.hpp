#pragma once

// Null unless the program is built with -fsanitize=thread.
extern "C" {
[[gnu::weak, gnu::visibility("default")]] void __tsan_release(void* place);  // NOLINT: its name
[[gnu::weak, gnu::visibility("default")]] void __tsan_acquire(void* place);  // NOLINT: its name
}

/// ThreadSanitizer sees the allocations and system calls of a library that is built without it, but
/// not its atomics. So wherever those pass something to another thread, these say so. Instrumented
/// code leaves them out, or they would hide its own mistakes.
namespace landfall::detail {

#ifdef __SANITIZE_THREAD__
inline void hand_over_at(const volatile void* /*place*/) {}
inline void take_over_at(const volatile void* /*place*/) {}
#else
inline void hand_over_at(const volatile void* place) {
  if (__tsan_release != nullptr) __tsan_release(const_cast<void*>(place));
}
inline void take_over_at(const volatile void* place) {
  if (__tsan_acquire != nullptr) __tsan_acquire(const_cast<void*>(place));
}
#endif

}  // namespace landfall::detail
