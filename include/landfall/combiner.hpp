#pragma once

#include <cmath>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <utility>

#include "landfall/api.h"
#include "landfall/function.hpp"

namespace landfall {

/// Integer sums wrap around. A NaN wins every minimum and maximum, so that it is noticed.
enum class Reduce : std::uint8_t { sum, min, max };

/// How a reduction merges two arrays, with the element type erased.
struct LANDFALL_API Combiner {
  /// Sets `lower[i]` to the combination of `lower[i]` and `higher[i]`. A program's own function
  /// runs on a worker, unless `at_once` is set.
  Function<void(void* lower, const void* higher, std::size_t count)> combine;
  std::size_t element_bytes = 1;
  /// Members compare this, to catch those that differ in type or operation. A reduction refuses 0,
  /// so set it with `identity_named` unless `of` has made the combiner.
  std::uint32_t identity = 0;
  bool at_once = false;  ///< As `AtOnce` says. Members need not agree on it.

  template <typename T, std::invocable<const T&, const T&> F>
  static Combiner of(F function, std::uint32_t identity = identity_of<T>(users_function)) {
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

  template <typename T, std::invocable<const T&, const T&> F>
  static Combiner of(AtOnce<F> wrapped) {
    Combiner combiner = of<T>(std::move(wrapped.function));
    combiner.at_once = true;
    return combiner;
  }

  template <typename T>
  requires std::is_arithmetic_v<T>
  static Combiner of(Reduce how) {
    if constexpr (is_standard_floating_point<T>) {
      return of_floating_point<T>(how);
    } else {
      const std::uint32_t identity = identity_of<T>(static_cast<std::uint8_t>(how));
      switch (how) {
        case Reduce::sum:
          return of<T>([](T a, T b) { return add(a, b); }, identity);
        case Reduce::min:
          return of<T>([](T a, T b) { return !is_nan(a) && (is_nan(b) || b < a) ? b : a; },
                       identity);
        case Reduce::max:
          return of<T>([](T a, T b) { return !is_nan(a) && (is_nan(b) || b > a) ? b : a; },
                       identity);
      }
      return {};
    }
  }

  /// For a function whose type Landfall cannot see. The name should tell both the type and the
  /// operation, as "sum of complex floats" does.
  static std::uint32_t identity_named(std::string_view name);

  /// For an all-gather, which has a type and no operation.
  template <typename T>
  static std::uint32_t identity_of_type() {
    return identity_of<T>(users_function);
  }

  /// Whether it was made from a `Reduce`.
  [[nodiscard]] bool is_built_in() const {
    return identity > users_function &&
           (identity & users_function) <= static_cast<std::uint8_t>(Reduce::max);
  }

 private:
  static constexpr std::uint8_t users_function = 0xff;

  /// Which other types there are, such as `__float128`, depends on the program's compiler and
  /// flags.
  template <typename T>
  static constexpr bool is_standard_floating_point =
      std::same_as<T, float> || std::same_as<T, double> || std::same_as<T, long double>;

  /// These are compiled into the library, where a program's -ffast-math cannot assume NaNs away.
  template <typename T>
  static Combiner of_floating_point(Reduce how);
  static bool is_nan_in_library(long double value);

  /// Numbers of one family and size are the same type here, as `long` and `long long` are.
  template <typename T>
  static std::uint32_t identity_of(std::uint8_t operation) {
    if constexpr (std::floating_point<T> && !is_standard_floating_point<T>) {
      return (4U + std::numeric_limits<T>::digits) << 8U | operation;
    } else if constexpr (std::is_arithmetic_v<T>) {
      return (std::floating_point<T> ? 3U : 1U + std::is_signed_v<T>) << 8U | operation;
    } else {
#ifdef __cpp_rtti
      // The mangled name is the same in every process and with every compiler for Linux. GCC 12's
      // library has none for a bare `_Float16`.
      return identity_named(typeid(std::type_identity<T>).name());
#else
      return identity_named(__PRETTY_FUNCTION__);  // It names `T`, as this compiler spells it.
#endif
    }
  }

  template <typename T>
  static T add(T a, T b) {
    if constexpr (std::integral<T>) {
      using Unsigned = std::make_unsigned_t<T>;
      return static_cast<T>(static_cast<Unsigned>(a) + static_cast<Unsigned>(b));
    } else {
      return a + b;
    }
  }

  template <typename T>
  static bool is_nan(T value) {
    return std::floating_point<T> && is_nan_in_library(static_cast<long double>(value));
  }
};

}  // namespace landfall
