#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "landfall/types.hpp"

namespace landfall {

/// Bucket i counts durations under 2^i microseconds that no earlier bucket counts. The last one
/// takes all that are longer.
struct Histogram {
  std::array<std::uint64_t, 26> buckets{};
  std::chrono::microseconds sum{};  ///< Nanoseconds would overflow within a long job.
};

struct PeerCounters {
  std::uint64_t messages_sent = 0;  ///< Confirmed ones.
  std::uint64_t bytes_sent = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t failures = 0;     ///< Operations that ended in an error.
  std::uint64_t connections = 0;  ///< Control connections made, repairs included.
  std::uint64_t corrupt_frames = 0;
  std::uint64_t refusals = 0;  ///< Times that the early budget turned this peer away.
  Histogram send_latency{};    ///< From post to confirmation.
};

enum class PeerState : std::uint8_t { live, lost, readmitting, left };

struct PeerSnapshot {
  Rank rank = 0;
  std::string address{};
  std::uint32_t generation = 0;
  PeerState state = PeerState::live;
  bool connected = false;  ///< A control or health connection to it is open.
  /// How long a live peer has been silent, once it is suspected, or data to it stalled. Else zero.
  std::chrono::milliseconds unanswered_for{};
  std::uint64_t pending_sends = 0;
  std::uint64_t pending_receives = 0;
  std::uint64_t early_bytes = 0;
  PeerCounters counters{};
};

struct PendingOperation {
  bool is_send = false;
  std::vector<Rank> peers{};  ///< Empty for a receive from any rank.
  ChannelId channel = 0;
  Tag tag = 0;
  std::uint64_t size = 0;
  std::string label{};
  std::string stage{};  ///< What it waits for, in words.
  std::chrono::milliseconds age{};
  bool is_collective = false;  ///< It is a step of one, so its tag is not the program's.
  bool is_get = false;         ///< Of a store. Its tag is the key of a block that it waits for.
};

/// What the control thread and the movers have had since the node joined, summed over them.
struct ProgressUsage {
  std::chrono::nanoseconds running{};
  std::chrono::nanoseconds waiting{};   ///< Ready to run, but without a core.
  std::chrono::nanoseconds borrowed{};  ///< Always zero: they take no worker's core.
};

/// A node's state at one moment.
struct Snapshot {
  Rank rank = 0;
  std::uint32_t generation = 0;
  std::uint64_t pending_operations = 0;
  std::uint64_t early_bytes = 0;
  std::uint64_t early_bytes_peak = 0;
  std::uint64_t early_budget_bytes = 0;
  std::uint32_t sockets = 0;
  std::uint32_t sockets_peak = 0;
  std::vector<PeerSnapshot> peers{};       ///< Indexed by rank.
  std::vector<PendingOperation> oldest{};  ///< At most 64, oldest first.
  ProgressUsage progress{};
  /// Since an operation last completed. Empty if none has.
  std::optional<std::chrono::milliseconds> quiet_for{};
};

}  // namespace landfall
