#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <new>
#include <thread>
#include <type_traits>
#include <utility>

#include "landfall/task_groups.hpp"

namespace landfall {

template <typename Signature>
class Function;

/// Wraps a callback, or a reduction's function, so that it runs on Landfall's threads and needs no
/// worker. It must then be short: it may not wait, close the node or call `exit`. The callback of a
/// refused post may run inside that post.
template <typename F>
struct AtOnce {
  explicit AtOnce(F own_function) : function(std::move(own_function)) {}

  template <typename... Args>
  requires std::invocable<F&, Args...>
  void operator()(Args&&... args) { function(std::forward<Args>(args)...); }

  F function;
};

namespace detail {

/// Callables that can be empty. Any other's conversion to bool is its own business.
template <typename F>
inline constexpr bool is_nullable = std::is_pointer_v<F>;
template <typename Signature>
inline constexpr bool is_nullable<std::function<Signature>> = true;
template <typename Signature>
inline constexpr bool is_nullable<Function<Signature>> = true;
#ifdef __cpp_lib_move_only_function
template <typename Signature>
inline constexpr bool is_nullable<std::move_only_function<Signature>> = true;
#endif

/// A short callable that only ends the sleep of that thread, so Landfall's threads may run it. With
/// an empty `sleeper` it is like any other.
template <typename F>
struct Waking : F {
  Waking(std::thread::id thread, F callable) : F(std::move(callable)), sleeper(thread) {}

  std::thread::id sleeper;
};

/// The `sleeper` of a callable that needs no worker, and waits for no earlier callback either. It
/// is not empty, and no thread has it.
inline std::thread::id any_sleeper() { return std::bit_cast<std::thread::id>(std::uintptr_t{1}); }
/// The same for an `AtOnce`, which holds the program's code.
inline std::thread::id no_sleeper() { return std::bit_cast<std::thread::id>(std::uintptr_t{2}); }

template <typename F>
struct Boxed {
  template <typename... Args>
  void operator()(Args&&... args) const {
    TaskGroups::call(*callable, std::forward<Args>(args)...);
  }

  std::unique_ptr<F> callable;
};

template <typename F>
std::thread::id sleeper_of(const F& /*callable*/) {
  return {};
}
template <typename F>
std::thread::id sleeper_of(const Waking<F>& waking) {
  return waking.sleeper;
}
template <typename F>
std::thread::id sleeper_of(const AtOnce<F>& /*callable*/) {
  return no_sleeper();
}
template <typename F>
std::thread::id sleeper_of(const Boxed<F>& boxed) {
  return sleeper_of(*boxed.callable);
}

}  // namespace detail

/// A move-only callable that keeps up to 48 bytes of captures without allocating. It is
/// empty if it is made from a null pointer or from another wrapper that is empty.
template <typename... Args>
class Function<void(Args...)> {
 public:
  Function() = default;

  template <typename F>
  requires(!std::same_as<F, Function> && std::invocable<F&, Args...>) Function(F callable) {
    if constexpr (detail::is_nullable<F>) {
      if (!callable) return;
    }
    if constexpr (fits_inline<F>) {
      place(std::move(callable));
    } else {
      place(detail::Boxed<F>{std::make_unique<F>(std::move(callable))});
    }
  }

  Function(Function&& other) noexcept { take(other); }
  Function& operator=(Function&& other) noexcept {
    Function taken(std::move(other));  // This one's captures may own it.
    reset();
    take(taken);
    return *this;
  }
  ~Function() { reset(); }

  explicit operator bool() const { return methods_ != nullptr; }
  void operator()(Args... args) { methods_->call(storage_.data(), std::forward<Args>(args)...); }

  /// The callable, if it is an `F` that needed no allocation. Otherwise null.
  template <typename F>
  [[nodiscard]] const F* target() const {
    if (methods_ != &methods_of<F>) return nullptr;
    return std::launder(reinterpret_cast<const F*>(storage_.data()));
  }

  /// The thread that sleeps in `block_on`, if a call does nothing but wake it. Otherwise empty.
  [[nodiscard]] std::thread::id sleeper() const {
    return methods_ != nullptr ? methods_->sleeper(storage_.data()) : std::thread::id();
  }

 private:
  static constexpr std::size_t inline_bytes = 48;

  template <typename F>
  static constexpr bool fits_inline =
      (sizeof(F) <= inline_bytes) &&
      (alignof(F) <= alignof(void*)) && std::is_nothrow_move_constructible_v<F>;

  struct Methods {
    void (*call)(void* self, Args&&... args);
    /// Destroys `self`, after moving it to `target` if there is one.
    void (*relocate)(void* self, void* target);
    std::thread::id (*sleeper)(const void* self);
  };

  template <typename F>
  static constexpr Methods methods_of{
      [](void* self, Args&&... args) {
        TaskGroups::call(*static_cast<F*>(self), std::forward<Args>(args)...);
      },
      [](void* self, void* target) {
        if (target != nullptr) ::new (target) F(std::move(*static_cast<F*>(self)));
        static_cast<F*>(self)->~F();
      },
      [](const void* self) { return detail::sleeper_of(*static_cast<const F*>(self)); }};

  template <typename F>
  void place(F&& callable) {
    ::new (storage_.data()) F(std::forward<F>(callable));
    methods_ = &methods_of<F>;
  }

  void take(Function& other) {
    methods_ = std::exchange(other.methods_, nullptr);
    if (methods_ != nullptr) methods_->relocate(other.storage_.data(), storage_.data());
  }

  void reset() {
    if (methods_ != nullptr) std::exchange(methods_, nullptr)->relocate(storage_.data(), nullptr);
  }

  alignas(void*) std::array<std::byte, inline_bytes> storage_;
  const Methods* methods_ = nullptr;
};

}  // namespace landfall
