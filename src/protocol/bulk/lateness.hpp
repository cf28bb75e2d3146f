#pragma once

#include <algorithm>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Whether the link keeps running dry because a mover, at either end, waits for a core. Beside a
/// busy worker such a wait lasts until the kernel's next tick.
class Lateness {
 public:
  [[nodiscard]] bool is_late() const { return is_late_; }

  /// For each chunk that arrives, with how long the link was idle before it although it had work.
  void note_arrival(Duration idle, Time now) {
    excess_ = std::max(excess_ - (now - noted_at_) / tolerated_part, Duration::zero()) +
              std::min(idle, most_excess / 2);
    noted_at_ = now;
    if (excess_ > most_excess) {
      excess_ = {};
      late_until_ = now + memory;
    }
    is_late_ = now < late_until_;
  }

 private:
  /// Any host has a hiccup now and then.
  static constexpr int tolerated_part = 25;
  static constexpr Duration most_excess = 6ms;
  /// The cure hides the symptom, so it is simply dropped after this long.
  static constexpr Duration memory = 1s;

  Duration excess_{};
  Time noted_at_{};
  Time late_until_{};
  bool is_late_ = false;
};

}  // namespace landfall::protocol
