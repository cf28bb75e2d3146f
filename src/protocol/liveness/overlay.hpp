#pragma once

#include <array>
#include <vector>

#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Spares a node from watching every rank that it waits for.
///
/// Each rank keeps connections to a few fixed neighbours, and news floods over them: who is
/// doubted, who has left, who has restarted. A rank is *vouched for* if a chain of undoubted
/// neighbours leads to it. Were it dead, the first dead rank on that chain would have a live
/// watcher, whose doubt would arrive. So only the unvouched need probing, however many go at once.
///
/// Any other rank that gets no answer only *complains*, and on that the accused alone acts. It may
/// just be swamped with calls, and a probe from everyone would finish it.
///
/// The nearest undoubted rank on either side is a neighbour too, so news gets past any gap.
class Overlay {
 public:
  explicit Overlay(Engine& engine);

  [[nodiscard]] bool is_neighbour(const Peer& peer) const;
  [[nodiscard]] bool has_ring_neighbour() const { return ring_[0] != nullptr; }

  /// Tells the job that `peer` does not answer this node.
  void accuse(Peer& peer);
  /// Withdraws this node's accusation, now that `peer` owes it no answer.
  void acquit(Peer& peer);
  void note_departure(Peer& peer);
  void note_restart(Peer& peer);
  void note_change() { ring_is_stale_ = vouching_is_stale_ = true; }

  bool handle_news(const wire::Frame& frame, std::span<const std::byte> payload);
  [[nodiscard]] bool has_news_for(const Peer& peer) const;
  /// Returns false if there was no room for all of it.
  bool tell_news(Peer& peer, wire::FrameWriter& writer);

  /// Mends the ring, and has neighbours flushed if there is news.
  void handle_turn();
  void handle_tick();

 private:
  void publish(Peer& peer);
  void revisit_a_doubt();
  void find_the_vouched();
  [[nodiscard]] static bool is_sound(const Peer& peer);

  Engine& engine_;
  std::vector<Rank> steps_;  ///< Neighbours are at these distances ahead, modulo the job's size.
  std::array<Peer*, 2> ring_{};
  Peer* revisited_ = nullptr;  ///< A doubted rank that this node calls, each in turn.
  Time next_revisit_{};
  List<Peer, &Peer::in_the_news> news_;  ///< Least recently changed first.
  std::uint64_t stamp_ = 1;
  bool ring_is_stale_ = true;
  bool vouching_is_stale_ = true;
};

}  // namespace landfall::protocol
