#pragma once

#include <cstdint>
#include <optional>

namespace landfall::protocol {

/// Finds by trial how many of something, such as senders or streams, it takes to fill a link.
///
/// Fewer are better, but nothing that can be measured shows whether more would move more. So now
/// and then the number is doubled or halved for a moment, and the change is kept if the rate bears
/// it out. Trials grow rarer for as long as they fail and the rate is steady.
class Trials {
 public:
  explicit Trials(std::uint64_t first_count) : settled_(first_count) {}

  [[nodiscard]] std::uint64_t count() const { return trial_.value_or(settled_); }

  /// Takes the rate achieved with `count()`, and picks the next number, from 1 to `most`.
  void note_rate(double bytes_per_second, std::uint64_t most);
  /// Demand has lapsed, so that the rates before and after cannot be compared.
  void abandon_trial() { trial_.reset(); }

 private:
  std::uint64_t settled_;
  std::optional<std::uint64_t> trial_;
  double settled_bytes_per_second_ = 1;
  unsigned rests_ = 0;
  unsigned rested_ = 0;
  bool widening_ = true;
};

}  // namespace landfall::protocol
