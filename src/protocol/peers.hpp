#pragma once

#include <atomic>
#include <iterator>
#include <memory_resource>
#include <span>
#include <vector>

#include "protocol/base/shards.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

/// The engine's peers. Most ranks of a large job never deal with each other, so a `Peer` is made
/// when it is first changed. It then keeps its address for good.
class Peers {
  /// For a loop over the peers in use, or with `const` over all.
  template <typename Each>
  class Walk {
   public:
    Walk(Peers& peers, Rank first) : peers_(peers), rank_(first) {}

    [[nodiscard]] Walk begin() const { return *this; }
    static std::default_sentinel_t end() { return {}; }
    bool operator==(std::default_sentinel_t) const { return rank_ == peers_.size(); }
    void operator++() { rank_ = std::is_const_v<Each> ? rank_ + 1 : peers_.next_in_use(rank_); }
    Each& operator*() const {
      if constexpr (std::is_const_v<Each>) return peers_.look_at(rank_);
      return *peers_.find(rank_);
    }

   private:
    Peers& peers_;
    Rank rank_;
  };

 public:
  explicit Peers(std::span<const wire::Member> roster)
      : roster_(roster.begin(), roster.end()), slots_(roster.size()) {}
  Peers(const Peers&) = delete;
  Peers& operator=(const Peers&) = delete;
  ~Peers();

  // Any thread may use these.
  [[nodiscard]] Rank size() const { return static_cast<Rank>(slots_.size()); }
  /// Null if the peer is unused.
  [[nodiscard]] Peer* find(Rank rank) const { return slots_[rank].load(std::memory_order_acquire); }
  [[nodiscard]] std::uint32_t epoch_of(Rank rank) const {
    const Peer* const peer = rank < size() ? find(rank) : nullptr;
    return peer != nullptr ? peer->in.epoch.load() : 0;
  }

  // For a turn of the node or of a shard.
  Peer& operator[](Rank rank) {
    Peer* const peer = find(rank);
    return peer != nullptr ? *peer : make(rank);
  }
  [[nodiscard]] const wire::Member& member_of(Rank rank) const {
    const Peer* const peer = find(rank);
    return peer != nullptr ? peer->member : roster_[rank];
  }
  [[nodiscard]] bool is_live(Rank rank) const {
    const Peer* const peer = find(rank);
    return (peer != nullptr ? *peer : unused_).is_live();
  }
  /// Whether the peer is known to have taken this process for the holder of its rank.
  [[nodiscard]] bool has_admitted(const wire::Member& self, const Peer& peer) const {
    return self.generation == 0 || peer.has_synced || have_all_admitted_;
  }
  /// In the order of their ranks.
  [[nodiscard]] auto in_use() { return Walk<Peer>(*this, next_in_use(no_peer)); }
  /// After `rank`, which may be `no_peer`. If there is none, `size()`.
  [[nodiscard]] Rank next_in_use(Rank rank) const;

  // For the node.
  /// Makes nothing. What it gives for an unused peer lasts only until the next look.
  const Peer& look_at(Rank rank);
  /// Looks at each rank in turn.
  auto look_at_all() { return Walk<const Peer>(*this, 0); }
  /// A view has begun, which waited for that.
  void note_admission_by_all() { have_all_admitted_ = true; }
  /// Ends the sessions with all unused peers, and returns how many those are.
  Rank end_unused(PeerState state, CauseRef cause);

 private:
  Peer& make(Rank rank);

  std::vector<wire::Member> roster_;  ///< As it was at the start.
  std::vector<std::atomic<Peer*>> slots_;
  Peer unused_;
  bool have_all_admitted_ = false;
  BriefMutex making_;  ///< Two shards may ask at once.
  /// The allocator would make a system call for every few peers, as its heap for this thread grew.
  std::pmr::monotonic_buffer_resource memory_;
};

}  // namespace landfall::protocol
