#pragma once

#include "protocol/base/config.hpp"

namespace landfall::net {

/// Decides when a posting thread yields to the control thread that waits for its core.
///
/// Beside a worker, the kernel gives that thread half of the core at best. On a large rank with a
/// backlog it needs more, and the other workers run dry while it waits for its share. But a yield
/// gives a whole slice to any third thread there, so a long absence is followed by a rest. See
/// journal/the-control-threads-share.md.
class SteppingAside {
 public:
  [[nodiscard]] bool is_due(protocol::Time now) const { return now >= next_; }

  void note_absence(protocol::Time left_at, protocol::Time back_at) {
    const protocol::Duration absence = back_at - left_at;
    next_ = back_at + (absence > longest_turn ? 8 * absence : least_gap);
  }

 private:
  static constexpr std::chrono::milliseconds longest_turn{2};
  /// Once is enough for all the posts that follow one task.
  static constexpr std::chrono::microseconds least_gap{50};

  protocol::Time next_{};
};

}  // namespace landfall::net
