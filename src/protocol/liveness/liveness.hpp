#pragma once

#include <string>

#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Gathers this node's own evidence on each peer, and is alone in declaring one lost for silence.
///
/// A silent peer is pinged, then doubted in public, then redialled, and lost when the first probe
/// has gone unanswered for the whole timeout. Frames that go unacknowledged count as a probe too,
/// so repair that makes no headway ends the same way. Only a round trip answers a probe, and only
/// the probes that went before it. Any other sign of life buys a moment at most.
class Liveness {
 public:
  explicit Liveness(Engine& engine) : engine_(engine) {}

  /// Has the ticks look after `peer` for as long as it needs that. They pass over all others.
  void attend(Peer& peer);
  void note_heard(Peer& peer);
  void note_dialled(Peer& peer);
  void note_written(Peer& peer);
  void note_acknowledged(Peer& peer);
  static void note_bulk_moved(Peer& peer);
  void note_greeted(Peer& peer);
  static void note_synced(Peer& peer);
  void note_unheard(Peer& peer);
  void note_pong(Peer& peer, std::uint64_t ping_id);
  void note_busy(Peer& peer);
  void note_dial_failed(Peer& peer, int error, const std::string& why);
  void handle_tick();

  /// How long the oldest probe has gone unanswered.
  [[nodiscard]] Duration unanswered_for(const Peer& peer) const;
  /// Whether the connection has yet to show that it will last.
  [[nodiscard]] bool is_young(const Link& link) const;
  /// Whether its connection has been quiet for so long that a new one is worth trying.
  [[nodiscard]] bool is_overdue(const Peer& peer) const;

 private:
  [[nodiscard]] bool is_needed(const Peer& peer) const;
  [[nodiscard]] bool needs_attention(const Peer& peer) const;
  [[nodiscard]] static Time unproven_since(const Peer& peer);
  void spot_check();
  void examine(Peer& peer);
  void give_time(Peer& peer);
  void choose_whether_to_probe(Peer& peer, bool needed);
  void probe(Peer& peer, bool needed);
  void judge(Peer& peer);
  void acknowledge_in_time(Peer& peer);
  void mark_unacknowledged(Peer& peer);
  void note_trickle(Peer& peer);

  Engine& engine_;
  List<Peer, &Peer::attended> attended_;
  Rank spot_distance_ = 0;  ///< How far ahead of this rank the last spot check was.
  Time next_spot_check_{};
  Time last_tick_{};
};

}  // namespace landfall::protocol
