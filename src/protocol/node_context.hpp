#pragma once

#include <string>

#include "protocol/base/awake_clock.hpp"
#include "protocol/base/config.hpp"
#include "protocol/base/ledger.hpp"
#include "protocol/peers.hpp"

namespace landfall::protocol {

/// What the engine tells people, on behalf of its parts.
class Reporter {
 public:
  virtual void log(LogLevel level, std::string text) = 0;
  virtual void warn_rarely(std::string text) = 0;
  virtual Snapshot snapshot() = 0;
  virtual void note_corruption(Rank rank) = 0;
  virtual void note_revoked(ChannelId channel) = 0;

 protected:
  ~Reporter() = default;
};

/// What every part of the engine may use. None of it leads to another part, so each constructor
/// names the parts that its class depends on.
struct NodeContext {
  const Config& config;
  EngineHost& host;
  Shards& shards;
  const PerShard<AwakeClock>& clock;
  Peers& peers;
  Ledger& ledger;
  Reporter& reporter;

  [[nodiscard]] Peer& peer(Rank rank) const { return peers[rank]; }
  [[nodiscard]] Peer& self() const { return peers[config.rank]; }
  [[nodiscard]] bool is_self(const Peer& peer) const { return peer.rank() == config.rank; }
  [[nodiscard]] Rank size() const { return peers.size(); }
  /// The node's own clock, which leaves out its pauses.
  [[nodiscard]] Time now() const { return clock->awake(); }
  [[nodiscard]] Time wall_time() const { return clock->wall(); }
  void tell_health(Function<void(Health&)> command) const {
    host.tell_health(std::move(command), /*is_urgent=*/true);
  }
};

}  // namespace landfall::protocol
