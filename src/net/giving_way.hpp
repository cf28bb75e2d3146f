#pragma once

#include <algorithm>

#include "protocol/base/config.hpp"

namespace landfall::net {

/// Decides whether the control thread of a nearly idle rank yields to the worker that it has woken.
///
/// On a virtual machine, Linux wakes that worker on the waker's core. It then waits for the rest of
/// the turn, in which a confirmation and a timer take 50 us. But if its task is long, the thread
/// that has yielded stays away until the kernel's next tick, and nobody reads. So each long absence
/// is followed by a rest, which grows for as long as they recur. See journal/cheap-hops.md.
class GivingWay {
 public:
  [[nodiscard]] bool is_wanted(protocol::Time now) const { return now >= rests_until_; }

  void note_absence(protocol::Time left_at, protocol::Time back_at) {
    const protocol::Duration excess = back_at - left_at - longest_brief;
    if (excess <= protocol::Duration::zero()) {
      if (++brief_in_a_row_ % enough_brief == 0) factor_ = std::max(factor_ / 4, least_factor);
      return;
    }
    brief_in_a_row_ = 0;
    rests_until_ = back_at + std::min<protocol::Duration>(factor_ * excess, longest_rest);
    factor_ = std::min(2 * factor_, most_factor);
  }

 private:
  static constexpr std::chrono::microseconds longest_brief{150};
  static constexpr std::chrono::seconds longest_rest{10};
  static constexpr unsigned enough_brief = 32;
  static constexpr int least_factor = 32;
  static constexpr int most_factor = 4096;

  protocol::Time rests_until_{};
  int factor_ = least_factor;
  unsigned brief_in_a_row_ = 0;
};

}  // namespace landfall::net
