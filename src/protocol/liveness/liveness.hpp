#pragma once

#include <string>

#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Gathers this node's own evidence on each peer, and is alone in declaring one lost for silence.
///
/// A silent peer is pinged, then doubted in public, then redialled, and lost when the first probe
/// has gone unanswered for the whole timeout. Frames that go unacknowledged count as a probe too,
/// so repair that makes no headway ends the same way.
class Liveness {
 public:
  explicit Liveness(Engine& engine) : engine_(engine) {}

  void note_heard(Peer& peer);
  void note_asked(Peer& peer);
  void note_dialled(Peer& peer);
  void note_written(Peer& peer);
  void note_acknowledged(Peer& peer);
  void note_greeted(Peer& peer);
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
  void probe(Peer& peer, bool needed);
  void judge(Peer& peer);
  [[nodiscard]] bool has_timed_out(const Peer& peer) const;
  void acknowledge_in_time(Peer& peer);
  void mark_unacknowledged(Peer& peer);
  void note_trickle(Peer& peer);

  Engine& engine_;
};

}  // namespace landfall::protocol
