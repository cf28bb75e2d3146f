#pragma once

#include <execinfo.h>
#include <pthread.h>
#include <unwind.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>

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

/// The stacks that a runtime's threads have been seen on, among which they may switch.
class KnownStacks {
 public:
  /// A stack that is no thread's own is taken to have `other_bytes` left when it is first seen,
  /// and twice as many in all.
  explicit KnownStacks(std::size_t other_bytes) : other_bytes_(other_bytes) {}

  /// A stack counts from the highest frame that was seen on it, since a thread's own begins with
  /// its thread-local data.
  StackExtent around(const void* frame) {
    const auto known = by_top_.lower_bound(reinterpret_cast<std::uintptr_t>(frame));
    const StackExtent& own = StackExtent::of_this_thread();
    if (known == by_top_.end() || !known->second.holds(frame)) return begin_at(frame);
    const bool is_of_a_freed_stack = own.holds(frame)
                                         ? known->second.lowest != own.lowest
                                         : known->second.is_half_used_at(frame) && has_few_frames();
    return is_of_a_freed_stack ? begin_at(frame) : known->second;
  }

  /// Whether `outer` lies in a caller of `frame`, which is the present one. `around` only guesses
  /// where a stack that is no thread's own begins, and a large frame misleads it.
  [[nodiscard]] bool is_called_from(const void* outer, const void* frame) const {
    struct Search {
      std::uintptr_t outer;
      bool is_passed = false;
    } search{reinterpret_cast<std::uintptr_t>(outer)};
    const StackExtent& own = StackExtent::of_this_thread();
    if (own.holds(frame)) return own.holds(outer);
    if (search.outer - reinterpret_cast<std::uintptr_t>(frame) > 2 * other_bytes_) return false;
    const auto visit = [](_Unwind_Context* caller, void* state) {
      auto& [address, is_passed] = *static_cast<Search*>(state);
      is_passed = _Unwind_GetCFA(caller) > address;
      return is_passed ? _URC_END_OF_STACK : _URC_NO_REASON;
    };
    _Unwind_Backtrace(visit, &search);
    return search.is_passed;
  }

 private:
  static bool has_few_frames() {
    constexpr int few = 24;
    std::array<void*, few> frames{};
    return backtrace(frames.data(), few) < few;
  }

  /// It replaces what was known of that memory, which may have been another stack's.
  StackExtent begin_at(const void* frame) {
    const auto top = reinterpret_cast<std::uintptr_t>(frame);
    const StackExtent& own = StackExtent::of_this_thread();
    const std::size_t room = own.holds(frame) ? own.height_of(frame) : other_bytes_;
    auto old = by_top_.lower_bound(top - room);
    while (old != by_top_.end() && old->second.lowest <= top) old = by_top_.erase(old);
    return by_top_[top] = {top - room, room + 1};
  }

  std::size_t other_bytes_;
  std::map<std::uintptr_t, StackExtent> by_top_;
};

}  // namespace landfall::detail
