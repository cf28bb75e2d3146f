#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "protocol/base/config.hpp"

namespace landfall::net {

/// Interrupt moderation. Most of a record's cost is its packet and its wake-up, and workers that
/// have tasks waiting lose nothing if it is noticed a little later. So under a backlog the control
/// thread pauses between turns, and handles records in groups.
///
/// A backlog is a count, and tasks may be of any length. The pause for each waiting task therefore
/// shrinks when the workers run dry during one, and grows back when they do not.
class Moderator {
 public:
  /// Zero if the thread should wait for its sockets instead.
  [[nodiscard]] protocol::Duration pause_for(std::size_t backlog) const {
    const auto tasks = std::min<std::size_t>(backlog, longest_pause / least_per_task);
    return std::min<protocol::Duration>(per_task_ * tasks, longest_pause);
  }

  void note_backlog_after_pause(std::size_t backlog) {
    per_task_ += backlog == 0 ? -per_task_ / 8 : per_task_ / 32;
    per_task_ = std::clamp<protocol::Duration>(per_task_, least_per_task, most_per_task);
  }

 private:
  static constexpr std::chrono::microseconds longest_pause{500};
  static constexpr std::chrono::microseconds least_per_task{10};
  static constexpr std::chrono::microseconds most_per_task{150};

  protocol::Duration per_task_ = most_per_task / 2;
};

}  // namespace landfall::net
