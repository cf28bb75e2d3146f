#pragma once

#include <chrono>
#include <cstdint>

#include "protocol/base/host.hpp"

namespace landfall::protocol {

using namespace std::chrono_literals;

struct Config {
  Rank rank = 0;
  wire::Secret secret{};
  LogLevel log_level = LogLevel::warning;
  LogSink log_sink{};

  std::uint64_t early_budget_bytes = 64 << 20;
  std::uint32_t eager_bytes = 128 << 10;
  std::uint32_t max_sockets = 768;
  unsigned movers = 1;
  std::uint64_t min_window_bytes = 128 << 10;
  /// Each rank watches this many others on either side of it.
  unsigned watched_each_way = 4;
  std::uint32_t max_revoked_channels = 1 << 22;
  /// Only so many of the latest revocations keep their reasons.
  std::uint32_t kept_reasons = 1024;

  Duration peer_timeout = 6s;
  Duration warn_after = 60s;

  // The other times follow the timeout, so that raising it calms everything at once.
  [[nodiscard]] Duration tick() const { return peer_timeout / 60; }
  [[nodiscard]] Duration ping_after() const { return 4 * tick(); }
  [[nodiscard]] Duration turn_away_after() const { return 6 * tick(); }
  [[nodiscard]] Duration doubt_after() const { return 8 * tick(); }
  /// A longer gap between two turns is the node's own pause, and counts for no more than this.
  [[nodiscard]] Duration longest_turn() const { return 10 * tick(); }
  [[nodiscard]] Duration redial_after() const { return 15 * tick(); }
  [[nodiscard]] Duration connect_timeout() const { return 4 * tick(); }
  /// A path that fails for less than this never costs a session.
  [[nodiscard]] Duration longest_hiccup() const { return peer_timeout * 14 / 15; }
  [[nodiscard]] Duration retire_after() const { return 50 * tick(); }
};

}  // namespace landfall::protocol
