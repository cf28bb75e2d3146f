#pragma once

#include <atomic>
#include <vector>

#include "protocol/base/copy_watch.hpp"
#include "protocol/base/host.hpp"
#include "protocol/base/presence.hpp"

namespace landfall::protocol {

/// A heartbeat proves nothing later than this after its writer last heard from its reader.
constexpr Duration longest_hold(Duration longest_timeout) { return longest_timeout / 4; }

/// All that the control loop and the health loop share. For the rest they pass each other commands.
struct SharedState {
  explicit SharedState(Rank size) : has_health_link(size) {}

  CopyWatch copy_watch;
  SocketBudget data_sockets;
  Presence presence;
  std::vector<std::atomic<bool>> has_health_link;
  /// What this host's own link adds to every round trip, as far as heartbeats show.
  std::atomic<Duration> round_trip{};
  /// The longest `peer_timeout` in the job, as far as heartbeats show.
  std::atomic<Duration> longest_timeout{};
  /// When this rank last had any word from a process that it now knows to be replaced or retired.
  std::atomic<Time> heard_the_ended_at{};
  /// When the Engine's turn began, or `never` between turns. A process counts as running only up to
  /// then, so one whose control thread is stuck for good is lost, and its peers do not hang.
  std::atomic<Time> turn_began{never};
  /// When the Engine last dialled or served a handshake. On a crowded core a turn of those can take
  /// seconds, and a thread that gets on with them is not stuck.
  std::atomic<Time> stepped_at{};
  /// The Engine's ticks. They stop too if its thread is stuck between two turns.
  std::atomic<std::uint32_t> ticks{0};
};

}  // namespace landfall::protocol
