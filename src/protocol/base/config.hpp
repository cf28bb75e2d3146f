#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <vector>

#include "protocol/base/host.hpp"

namespace landfall::protocol {

using namespace std::chrono_literals;

/// How `max_sockets` is divided, so that neither health nor data can starve the other.
struct SocketShares {
  std::uint32_t routes = 0;
  std::uint32_t overlay = 0;
  std::uint32_t data = 0;

  /// Above this many, idle connections are closed to leave room for those that come and go.
  [[nodiscard]] std::uint32_t comfortable_data() const { return data * 3 / 4; }
  /// One is left for this node's own dials, or its callers could starve them.
  [[nodiscard]] std::uint32_t data_for_callers() const { return data - 1; }
};

/// When small messages go through the movers, in bundles. See journal/bundles.md.
struct BundleRules {
  unsigned fewest_movers = 4;  ///< By default, a rank has so many from eight cores on.
  /// A smaller message costs the engine less to copy than to lend.
  std::uint32_t least_message_bytes = 2 << 10;
  std::uint32_t most_message_bytes = 128 << 10;
  std::uint32_t fewest_members = 4;
  std::uint32_t least_bundle_bytes = 64 << 10;
  /// A stream of such messages is heavy when this much of it passes within that time.
  std::uint32_t heavy_bytes = 8 << 20;
  Duration heavy_within = 10ms;
  /// A bundle takes two round trips, where a record takes one.
  Duration longest_round_trip = 200us;

  /// For tests, whose loads are light.
  static BundleRules whenever_possible() {
    return {.fewest_movers = 1,
            .least_message_bytes = 1,
            .fewest_members = 1,
            .least_bundle_bytes = 0,
            .heavy_bytes = 0,
            .longest_round_trip = 1h};
  }

  [[nodiscard]] bool suit(std::uint64_t message_bytes) const {
    return message_bytes >= least_message_bytes && message_bytes <= most_message_bytes;
  }
};

struct Config {
  Rank rank = 0;
  wire::Secret secret{};
  LogLevel log_level = LogLevel::warning;
  LogSink log_sink{};

  std::uint64_t early_budget_bytes = 64 << 20;
  std::uint32_t eager_bytes = 256 << 10;
  std::uint32_t max_sockets = 768;
  SocketShares sockets{};  ///< See `divide_sockets`.
  /// For passing on the connections of ranks that cannot reach each other. It is lowered to half of
  /// the sockets for data.
  std::uint32_t max_relayed_sockets = 512;
  unsigned movers = 1;
  /// Threads that may share the peers' records, in the control thread's place. 0 or at least 2.
  unsigned shards = 0;
  bool always_splits = false;  ///< Otherwise they do so only while one thread would be too slow.
  std::uint64_t min_window_bytes = 128 << 10;
  BundleRules bundles{};
  /// Each rank exchanges heartbeats with this many others on either side of it.
  unsigned watched_each_way = 4;
  std::uint32_t max_revoked_channels = 1 << 22;
  void (*on_abort)(int status) = [](int) {};
  /// Whether the job's log can replace or retire ranks. Then this process needs a `Lease`.
  bool needs_a_majority = false;
  /// The first lease dates from then, since the log can end a process that is still in `join`.
  Time join_began = never;
  /// Called by the engine, again and again, while it hears too few ranks to go on without a keeper.
  std::function<void()> ask_keeper = [] {};
  /// In a replacement: how many channels the job had revoked when it joined.
  std::uint64_t revoked_before_joining = 0;
  /// Only so many of the latest revocations keep their reasons.
  std::uint32_t kept_reasons = 1024;

  Duration peer_timeout = 6s;
  Duration warn_after = 60s;

  [[nodiscard]] LoopIndex loop_of_shard(unsigned shard) const {
    return shard == 0 ? control_loop : movers + shard;
  }

  // These follow the timeout. A tick is 0.1 s by default.
  [[nodiscard]] Duration tick() const { return peer_timeout / 60; }
  /// A longer gap between two turns is the node's own pause, and counts for no more than this.
  [[nodiscard]] Duration longest_turn() const { return 10 * tick(); }
  /// Outlasts the longest round trip that a path may have.
  [[nodiscard]] Duration connect_timeout() const { return 22 * tick(); }
  /// A path that fails for less than this never costs a session.
  [[nodiscard]] Duration longest_hiccup() const { return peer_timeout * 14 / 15; }
  [[nodiscard]] Duration retire_after() const { return 50 * tick(); }
  /// An awaited peer is lost when its newest proof is this old.
  [[nodiscard]] Duration lose_after() const { return 77 * tick(); }
  [[nodiscard]] Duration longest_close() const { return 68 * tick(); }

  // These never exceed their defaults, since a peer's timeout may be shorter.
  /// How often each loop looks at its timers.
  [[nodiscard]] Duration pace() const { return std::min<Duration>(tick(), 100ms); }
  /// From this on, a path's length takes up much of the time that a repair has.
  [[nodiscard]] Duration long_round_trip() const { return pace() / 2; }
  [[nodiscard]] Duration suspect_after() const { return 25 * pace(); }
  /// Bytes that have gone unanswered for so long are tried on a second connection.
  [[nodiscard]] Duration redial_after() const { return 12 * pace(); }
  /// The same after a fault.
  [[nodiscard]] Duration retry_after() const { return 5 * pace(); }
};

}  // namespace landfall::protocol
