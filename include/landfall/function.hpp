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
#include <tuple>
#include <type_traits>
#include <utility>

#include "landfall/call_scope.hpp"

namespace landfall {

template <typename Signature>
class Function;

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

/// Whether later operations may have to wait until an argument of this type has been destroyed.
template <typename T>
inline constexpr bool holds_up_others = false;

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

template <typename F>
struct Boxed {
  template <typename... Args>
  void operator()(Args&&... args) const {
    (*callable)(std::forward<Args>(args)...);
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
std::thread::id sleeper_of(const Boxed<Waking<F>>& boxed) {
  return boxed.callable->sleeper;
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
#ifndef LANDFALL_IS_BEING_BUILT  // Its own closures make no tasks. They only lead to the program's.
    constexpr bool has_captures = !std::is_empty_v<F> && !std::is_pointer_v<F>;
    if constexpr (has_captures || sizeof...(Args) > 0) {
      if (CallScope::shares_closures() && sleeper() == std::thread::id()) share(has_captures);
    }
#endif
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
      [](void* self, Args&&... args) { (*static_cast<F*>(self))(std::forward<Args>(args)...); },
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

  /// A closure that takes its arguments by reference shares those with its tasks too. But one that
  /// holds up other operations must end with the call, since the tasks may wait for those.
  struct Call {
    explicit Call(std::shared_ptr<Function> callee, Args&&... args)
        : function(std::move(callee)), arguments(std::forward<Args>(args)...) {}

    void make() {
      const auto pass = [this](Args&&... args) {
        function->methods_->call(function->storage_.data(), std::forward<Args>(args)...);
      };
      std::apply(pass, std::move(arguments));
    }

    std::shared_ptr<Function> function;
    std::tuple<std::conditional_t<detail::holds_up_others<Args>, Args&&, Args>...> arguments;
  };

  [[gnu::noinline]] void share(bool has_captures) {
    Function own(std::move(*this));  // A constructor that throws would not destroy it.
    place([shared = std::make_shared<Function>(std::move(own)), has_captures](Args&&... args) {
      if (!CallScope::is_on_this_thread()) return (*shared)(std::forward<Args>(args)...);
      const auto call = std::make_shared<Call>(shared, std::forward<Args>(args)...);
      if (has_captures) return CallScope::call(call, [&] { call->make(); });
      call->make();  // It owns none of the closures that it calls, so the scope must hear of those.
      CallScope::keep(call);
    });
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
