#pragma once

#include <atomic>
#include <vector>

#include "protocol/base/host.hpp"

namespace landfall::net {

/// Keeps a node's progress threads on different cores, without tying any to one.
///
/// Among busy workers they tend to gather on one core. Together they then use more than a fair
/// share of it, and the kernel makes them all wait for its next tick. So a mover that finds another
/// in its seat gets up and goes elsewhere.
class Seating {
 public:
  explicit Seating(unsigned loops) : seats_(loops) {}

  /// For each loop's own thread, before it sleeps.
  void settle(protocol::LoopIndex loop, protocol::Time now);

 private:
  struct alignas(64) Seat {
    std::atomic<unsigned> core{0};
    std::atomic<protocol::Time> taken_until{};
    protocol::Time next_look{};
  };

  std::vector<Seat> seats_;
};

}  // namespace landfall::net
