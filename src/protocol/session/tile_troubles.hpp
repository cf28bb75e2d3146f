#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/base/stall_timer.hpp"
#include "wire/health.hpp"

namespace landfall::protocol {

/// What a sender knows of the troubles that its receivers have with their tiles.
///
/// Only the receiver sees the faults, and it judges them. The sender keeps a timer in step with
/// that one, since the receiver may be paused, cut off or closed before it can give its verdict.
class TileTroubles {
 public:
  explicit TileTroubles(const Config& config) : config_(config) {}

  /// The receiver has called again, since a stream gave it nothing for `silence`.
  void note_retry(Rank receiver, Duration silence, Time now);
  /// How its own timer stands after a fault.
  void note_report(Rank receiver, const wire::TileTrouble& report, std::string why, Time now);
  void note_step(Rank receiver, Duration took, Time now);
  /// Bytes have moved, or none have to any more.
  void forget(Rank receiver) { troubles_.erase(receiver); }

  /// For each tick. Says why, if the receiver is to be given up.
  std::optional<std::string> review(Rank receiver, Time now, Time silent_since);
  [[nodiscard]] bool contains(Rank receiver) const { return troubles_.contains(receiver); }
  /// Since when attempts have kept failing, or `never`.
  [[nodiscard]] Time failing_since(Rank receiver) const;

 private:
  struct Trouble {
    StallTimer timer;
    Time silent_until{};
    std::string why{overtaken};
  };

  const Config& config_;
  std::map<Rank, Trouble> troubles_;
};

}  // namespace landfall::protocol
