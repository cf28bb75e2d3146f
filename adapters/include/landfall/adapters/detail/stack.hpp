#pragma once

#include <pthread.h>

#include <cstddef>
#include <cstdint>

namespace landfall::detail {

/// The calling thread's stack, which grows down. It is empty if the system does not tell.
struct ThreadStack {
  static const ThreadStack& own() {
    static thread_local const ThreadStack stack = [] {
      pthread_attr_t attributes;
      if (pthread_getattr_np(pthread_self(), &attributes) != 0) return ThreadStack{};
      void* lowest = nullptr;
      std::size_t bytes = 0;
      pthread_attr_getstack(&attributes, &lowest, &bytes);
      pthread_attr_destroy(&attributes);
      return ThreadStack{reinterpret_cast<std::uintptr_t>(lowest), bytes};
    }();
    return stack;
  }

  [[nodiscard]] bool holds(const void* address) const { return height_of(address) < bytes; }
  [[nodiscard]] bool is_half_used_at(const void* frame) const {
    return height_of(frame) < bytes / 2;
  }
  [[nodiscard]] std::size_t height_of(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - lowest;
  }

  std::uintptr_t lowest = 0;
  std::size_t bytes = 0;
};

}  // namespace landfall::detail
