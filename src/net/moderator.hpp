#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <utility>

#include "protocol/base/config.hpp"

namespace landfall::net {

/// Interrupt moderation. Most of a record's cost is its packet and its wake-up, and workers that
/// have tasks waiting lose nothing if it is noticed a little later. So under a backlog the control
/// thread pauses between turns, and handles records in groups.
///
/// A backlog is a count, and tasks may be of any length. The pause for each waiting task therefore
/// shrinks when the workers run dry during one, and grows back when they do not.
///
/// A rank that is only busy in bursts has CPU to spare, and others wait for its records. So the
/// pause is also a small part of the time for which the backlog has lasted.
///
/// A turn has a fixed cost for its wake-up and for each socket. Once that is a small part of the
/// workers' time, a longer pause only adds delay.
class Moderator {
 public:
  /// Call it after each turn.
  void note_backlog(std::size_t backlog, protocol::Time now) {
    if (std::exchange(backlog_, backlog) == 0) began_at_ = now;
    lasted_ = now - began_at_;
  }

  /// After a turn that served this many sockets. Zero if the thread should wait for them instead.
  [[nodiscard]] protocol::Duration pause(std::size_t sockets, unsigned workers) const {
    const auto enough = std::max<protocol::Duration>(
        work_per_fixed_cost * (1 + sockets) / (workers > 0 ? workers : 4), longest_pause / 2);
    return std::min(pause_of_a_shard(), enough);
  }
  /// Each shard has the fixed costs again, so for them no pause is long enough.
  [[nodiscard]] protocol::Duration pause_of_a_shard() const {
    if (lasted_ < shortest_backlog) return {};
    const auto tasks = std::min<std::size_t>(backlog_, longest_pause / least_per_task);
    return std::min<protocol::Duration>({per_task_ * tasks, lasted_ / 8, longest_pause});
  }

  void note_backlog_after_pause(std::size_t backlog, protocol::Time now) {
    note_backlog(backlog, now);
    per_task_ += backlog == 0 ? -per_task_ / 8 : per_task_ / 32;
    per_task_ = std::clamp<protocol::Duration>(per_task_, least_per_task, most_per_task);
  }

 private:
  /// The pause for a shorter one would cost as much as the wake-up that it saves.
  static constexpr std::chrono::microseconds shortest_backlog{200};
  /// A wake-up or a socket costs about 30 us, which is then 4% of the workers' time.
  static constexpr std::chrono::microseconds work_per_fixed_cost{800};
  static constexpr std::chrono::microseconds longest_pause{1000};
  static constexpr std::chrono::microseconds least_per_task{10};
  static constexpr std::chrono::microseconds most_per_task{150};

  protocol::Duration per_task_ = most_per_task / 2;
  std::size_t backlog_ = 0;
  protocol::Time began_at_{};
  protocol::Duration lasted_{};
};

}  // namespace landfall::net
