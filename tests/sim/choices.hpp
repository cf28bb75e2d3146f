#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <initializer_list>
#include <span>

#include "wire/layout.hpp"

namespace landfall::sim {

/// Turns any bytes into choices, so that a seed or a fuzzer can write a test. Past their end, each
/// choice is the first.
class Choices {
 public:
  explicit Choices(std::span<const std::byte> bytes) : bytes_(bytes) {}

  [[nodiscard]] bool is_over() const { return bytes_.empty(); }

  template <wire::Packed T>
  T any() {
    std::array<std::byte, sizeof(T)> taken{};
    const std::size_t count = std::min(taken.size(), bytes_.size());
    std::ranges::copy(bytes_.first(count), taken.begin());
    bytes_ = bytes_.subspan(count);
    return wire::load<T>(taken);
  }
  unsigned below(unsigned limit) { return is_over() ? 0 : any<std::uint8_t>() % limit; }
  bool one_in(unsigned count) { return below(count) == count - 1; }
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return std::data(choices)[below(choices.size())];
  }
  /// Now and then it is any other value.
  template <wire::Packed T>
  T mostly(T usual) {
    return one_in(16) ? any<T>() : usual;
  }

 private:
  std::span<const std::byte> bytes_;
};

}  // namespace landfall::sim
