#pragma once

#include <cstdint>
#include <optional>

namespace landfall::protocol {

/// Finds by trial how many peers must share a window to fill the link.
///
/// One is best, since the most urgent message then ends soonest. But a peer whose own path is the
/// bottleneck fills the window while the link stands partly idle, and neither its rate nor its
/// round trip shows that. So now and then the number is doubled or halved for a moment, and the
/// change is kept if the rate bears it out. A trial leaves the window's size alone, and so adds
/// nothing to the queue.
class Breadth {
 public:
  [[nodiscard]] std::uint64_t peers() const { return trial_.value_or(settled_); }

  /// Takes the rate achieved with `peers()`, and picks the next number, from 1 to `most`.
  void note_rate(double bytes_per_second, std::uint64_t most);
  /// Demand has lapsed, so that the rates before and after cannot be compared.
  void abandon_trial() { trial_.reset(); }

 private:
  void turn_round();

  /// Short bursts leave no time for trials, and too few peers cost more than too many.
  std::uint64_t settled_ = 8;
  std::optional<std::uint64_t> trial_;
  double settled_bytes_per_second_ = 0;
  unsigned rests_left_ = 0;
  bool widening_ = true;
};

}  // namespace landfall::protocol
