#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace landfall {

/// Numbers the calls of a process, so that each reply finds its own. The numbers wrap within hours,
/// and a call may be pending for longer. So one that is still in use is passed over.
///
/// Numbers that differ by a multiple of `places` count as one. Any thread may call it.
template <typename Number, std::size_t places>
class CallNumbers {
 public:
  Number take() {
    for (std::size_t tries = 0;; ++tries) {
      const Number number = next_++;
      if ((word_of(number).fetch_or(bit_of(number)) & bit_of(number)) == 0 || tries == places)
        return number;
    }
  }
  void give_back(Number number) { word_of(number) &= ~bit_of(number); }

 private:
  std::atomic<std::uint64_t>& word_of(Number number) { return in_use_[number % places / 64]; }
  static std::uint64_t bit_of(Number number) { return std::uint64_t{1} << number % 64; }

  std::atomic<Number> next_ = 0;
  std::array<std::atomic<std::uint64_t>, places / 64> in_use_{};
};

}  // namespace landfall
