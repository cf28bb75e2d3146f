#pragma once

#include <cmath>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

#include "landfall/function.hpp"

namespace landfall {

/// Integer sums wrap around. A NaN wins every minimum and maximum, so that it is noticed.
enum class Reduce : std::uint8_t { sum, min, max };

/// How a reduction merges two arrays, with the element type erased.
struct Combiner {
  /// Sets `lower[i]` to the combination of `lower[i]` and `higher[i]`. It runs on a worker.
  Function<void(void* lower, const void* higher, std::size_t count)> combine;
  std::size_t element_bytes = 1;
  /// Members compare this, to catch those that differ in type or operation. 0: a user's function.
  std::uint32_t identity = 0;

  template <typename T, std::invocable<const T&, const T&> F>
  static Combiner of(F function, std::uint32_t identity = 0) {
    static_assert(alignof(T) <= alignof(std::max_align_t));
    if constexpr (detail::is_nullable<F>) {
      if (!function) return {};
    }
    auto each = [function = std::move(function)](void* lower, const void* higher,
                                                 std::size_t count) mutable {
      T* const into = static_cast<T*>(lower);
      const T* const from = static_cast<const T*>(higher);
      for (std::size_t i = 0; i < count; ++i) into[i] = function(into[i], from[i]);
    };
    return {std::move(each), sizeof(T), identity};
  }

  template <typename T>
  requires std::is_arithmetic_v<T>
  static Combiner of(Reduce how) {
    const std::uint32_t family = std::floating_point<T> ? 3 : 1 + std::is_signed_v<T>;
    const std::uint32_t identity = family << 8U | static_cast<std::uint32_t>(how);
    switch (how) {
      case Reduce::sum:
        return of<T>([](T a, T b) { return add(a, b); }, identity);
      case Reduce::min:
        return of<T>([](T a, T b) { return b < a || std::isnan(b) ? b : a; }, identity);
      case Reduce::max:
        return of<T>([](T a, T b) { return b > a || std::isnan(b) ? b : a; }, identity);
    }
    return {};
  }

 private:
  template <typename T>
  static T add(T a, T b) {
    if constexpr (std::integral<T>) {
      using Unsigned = std::make_unsigned_t<T>;
      return static_cast<T>(static_cast<Unsigned>(a) + static_cast<Unsigned>(b));
    } else {
      return a + b;
    }
  }
};

}  // namespace landfall
