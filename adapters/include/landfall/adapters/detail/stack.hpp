#pragma once

#include <pthread.h>
#include <unwind.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace landfall::detail {

/// Where a frame of the calling thread lies on its stack, which grows down. That is the thread's
/// own stack, or one that a runtime has made for a coroutine.
class StackPlace {
 public:
  [[gnu::noinline]] explicit StackPlace(const void* frame) : frame_(frame) {
    static thread_local Extent own = own_stack();
    const std::uintptr_t here = address_of(frame);
    if (own.lowest <= here && here < own.end) {
      // A thread's stack begins with its thread-local data, which must not count as frames.
      own.highest_seen = std::max(own.highest_seen, here);
      top_ = own.end;
      bytes_ = own.highest_seen - own.lowest;
      used_bytes_ = own.highest_seen - here;
    } else {
      top_ = std::max(here, outermost_frame());
      used_bytes_ = top_ - here;
    }
  }

  [[nodiscard]] const void* frame() const { return frame_; }

  /// Whether `other` is a frame of one of its callers.
  [[nodiscard]] bool lies_below(const void* other) const {
    return address_of(frame_) < address_of(other) && address_of(other) < top_;
  }

  [[nodiscard]] bool is_half_used(std::size_t coroutine_bytes) const {
    return used_bytes_ > (bytes_ > 0 ? bytes_ : coroutine_bytes) / 2;
  }

 private:
  struct Extent {
    std::uintptr_t lowest = 0;
    std::uintptr_t end = 0;
    std::uintptr_t highest_seen = 0;
  };

  static std::uintptr_t address_of(const void* frame) {
    return reinterpret_cast<std::uintptr_t>(frame);
  }

  /// It is empty if the system does not tell.
  static Extent own_stack() {
    pthread_attr_t attributes;
    if (pthread_getattr_np(pthread_self(), &attributes) != 0) return {};
    void* lowest = nullptr;
    std::size_t bytes = 0;
    pthread_attr_getstack(&attributes, &lowest, &bytes);
    pthread_attr_destroy(&attributes);
    return {.lowest = address_of(lowest), .end = address_of(lowest) + bytes};
  }

  static std::uintptr_t outermost_frame() {
    std::uintptr_t outermost = 0;
    const auto visit = [](_Unwind_Context* caller, void* found) {
      *static_cast<std::uintptr_t*>(found) = _Unwind_GetCFA(caller);
      return _URC_NO_REASON;
    };
    _Unwind_Backtrace(visit, &outermost);
    return outermost;
  }

  const void* frame_;
  std::uintptr_t top_ = 0;
  std::size_t bytes_ = 0;  ///< 0 on a coroutine's stack.
  std::size_t used_bytes_ = 0;
};

}  // namespace landfall::detail
