#pragma once

#include <array>
#include <concepts>
#include <cstddef>
#include <functional>
#include <memory>
#include <new>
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

/// The library's own closures make no tasks. They only lead to the program's.
template <typename F, typename... Args>
void call_with_its_tasks(F& callable, Args&&... args) {
#ifndef LANDFALL_IS_BEING_BUILT
  if constexpr (!std::is_empty_v<F> && !std::is_pointer_v<F>)
    return CallScope::call([&] { callable(std::forward<Args>(args)...); });
#endif
  callable(std::forward<Args>(args)...);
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
      ::new (storage_.data()) F(std::move(callable));
      methods_ = &methods_of<F>;
    } else {
      *this = Function([boxed = std::make_unique<F>(std::move(callable))](Args... args) {
        (*boxed)(std::forward<Args>(args)...);
      });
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
  };

  template <typename F>
  static constexpr Methods methods_of{[](void* self, Args&&... args) {
                                        detail::call_with_its_tasks(*static_cast<F*>(self),
                                                                    std::forward<Args>(args)...);
                                      },
                                      [](void* self, void* target) {
                                        if (target != nullptr)
                                          ::new (target) F(std::move(*static_cast<F*>(self)));
                                        static_cast<F*>(self)->~F();
                                      }};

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
