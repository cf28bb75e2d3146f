#pragma once

#include <span>
#include <string>

#include "protocol/base/awake_clock.hpp"
#include "protocol/base/ledger.hpp"
#include "protocol/base/shared_state.hpp"
#include "protocol/messaging/copies.hpp"

namespace landfall::protocol {

/// All that messaging asks of the sessions and their connections. `Links` and `Sessions` describe
/// the calls of the same names.
class SessionLayer {
 public:
  virtual void send(Peer& peer, const wire::Frame& frame) = 0;
  virtual void acknowledge(Peer& peer) = 0;
  virtual void mark_dirty(Peer& peer) = 0;
  virtual void mark_all_dirty() = 0;
  virtual void recall(Peer& peer) = 0;
  virtual void recall_used_lanes() = 0;

  [[nodiscard]] virtual const CauseRef& end_cause() const = 0;
  [[nodiscard]] virtual bool is_closing() const = 0;
  [[nodiscard]] virtual bool are_all_live() const = 0;
  virtual void readmit(Operation& readmit) = 0;
  virtual void give_up(Peer& peer, const std::string& why) = 0;
  virtual void lose(Peer& peer, const std::string& why) = 0;

 protected:
  ~SessionLayer() = default;
};

/// What the engine tells people, on behalf of messaging.
class Reporter {
 public:
  virtual void log(LogLevel level, std::string text) = 0;
  virtual Snapshot snapshot() = 0;
  virtual void note_revoked(ChannelId channel) = 0;

 protected:
  ~Reporter() = default;
};

/// What every part of messaging may use. None of it leads to another part, so each constructor
/// names the parts that its class depends on.
struct Context {
  const Config& config;
  EngineHost& host;
  const AwakeClock& clock;
  const Presence& presence;
  std::span<Peer> peers;
  Ledger& ledger;
  Copies& copies;
  SessionLayer& sessions;
  Reporter& reporter;

  [[nodiscard]] Peer& peer(Rank rank) const { return peers[rank]; }
  [[nodiscard]] Peer& self() const { return peers[config.rank]; }
  [[nodiscard]] bool is_self(const Peer& peer) const { return peer.rank() == config.rank; }
  [[nodiscard]] Rank size() const { return static_cast<Rank>(peers.size()); }
  /// The node's own clock, which leaves out its pauses.
  [[nodiscard]] Time now() const { return clock.awake(); }
  [[nodiscard]] Time wall_time() const { return clock.wall(); }
};

/// Counts of all posts so far. A post that has been seen and not run may be a receive.
struct PostCounts {
  std::uint64_t seen = 0;
  std::uint64_t run = 0;
};

}  // namespace landfall::protocol
