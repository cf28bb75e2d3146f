#pragma once

#include <map>

#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Follows the peers that call again and again to repair a session, while none of their frames
/// arrive.
///
/// Such a peer gives the verdict itself. But its handshakes prove that it runs, so if they stop
/// too, its notice never comes and the failure detector starts only then.
class PeerRepairs {
 public:
  explicit PeerRepairs(const Config& config) : config_(config) {}

  void note_call(const Peer& peer, Time now) {
    Calls& calls = calls_[peer.rank()];
    if (calls.count == 0 || has_ended(calls, peer, now))
      calls = {.first = now, .session = peer.session, .received = peer.stream.received};
    calls.last = now;
    ++calls.count;
  }

  /// For each tick while it `contains` the peer. Returns whether the peer is to be given up.
  bool review(const Peer& peer, bool is_awaited, Time now) {
    const Calls calls = calls_.at(peer.rank());
    if (!is_awaited || has_ended(calls, peer, now)) {
      calls_.erase(peer.rank());
      return false;
    }
    return calls.count >= StallTimer::fewest_faults && !(peer.link && peer.link->synced) &&
           peer.suspected_since <= now - 25 * config_.tick() &&
           now - calls.first >= StallTimer::verdict_is_due * config_.tick();
  }
  [[nodiscard]] bool contains(Rank rank) const { return calls_.contains(rank); }

 private:
  struct Calls {
    Time first{};
    Time last{};
    std::uint64_t session = 0;
    std::uint64_t received = 0;
    unsigned count = 0;
  };

  /// A peer that runs and has stopped calling has got what it wanted.
  [[nodiscard]] bool has_ended(const Calls& calls, const Peer& peer, Time now) const {
    return calls.session != peer.session || calls.received != peer.stream.received ||
           std::min(now, peer.suspected_since) - calls.last > 30 * config_.pace() ||
           (peer.is_suspected() && peer.suspected_since - calls.last > 8 * config_.pace());
  }

  const Config& config_;
  std::map<Rank, Calls> calls_;
};

}  // namespace landfall::protocol
