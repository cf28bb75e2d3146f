#include "landfall/combiner.hpp"

#include <span>
#include <string_view>

#include "wire/checksum.hpp"

namespace landfall {

template <typename T>
Combiner Combiner::of_floating_point(Reduce how) {
  const std::uint32_t identity = identity_of<T>(static_cast<std::uint8_t>(how));
  // The linker may take an inline std::isnan from the program, so this uses the built-in.
  switch (how) {
    case Reduce::sum:
      return of<T>([](T a, T b) { return a + b; }, identity);
    case Reduce::min:
      return of<T>([](T a, T b) { return b < a || __builtin_isnan(b) ? b : a; }, identity);
    case Reduce::max:
      return of<T>([](T a, T b) { return b > a || __builtin_isnan(b) ? b : a; }, identity);
  }
  return {};
}

template Combiner Combiner::of_floating_point<float>(Reduce how);
template Combiner Combiner::of_floating_point<double>(Reduce how);
template Combiner Combiner::of_floating_point<long double>(Reduce how);

bool Combiner::is_nan_in_library(long double value) { return __builtin_isnan(value); }

std::uint32_t Combiner::identity_named(std::string_view name) {
  return wire::checksum(std::as_bytes(std::span(name))) << 8U | users_function;
}

}  // namespace landfall
