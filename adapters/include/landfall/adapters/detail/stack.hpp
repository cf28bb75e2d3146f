#pragma once

#include <pthread.h>

#include <cstddef>
#include <cstdint>

namespace landfall::detail {

/// A stack, which grows down.
struct StackExtent {
  /// It is empty if the system does not tell.
  static const StackExtent& of_this_thread() {
    static thread_local const StackExtent stack = [] {
      pthread_attr_t attributes;
      if (pthread_getattr_np(pthread_self(), &attributes) != 0) return StackExtent{};
      void* lowest = nullptr;
      std::size_t bytes = 0;
      pthread_attr_getstack(&attributes, &lowest, &bytes);
      pthread_attr_destroy(&attributes);
      return StackExtent{reinterpret_cast<std::uintptr_t>(lowest), bytes};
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
