#pragma once

#include <atomic>
#include <vector>

#include "protocol/base/copy_watch.hpp"
#include "protocol/base/host.hpp"
#include "protocol/base/presence.hpp"

namespace landfall::protocol {

/// Until when receives from each rank may complete. Health writes it, and the Engine reads it.
class LeaseTable {
 public:
  explicit LeaseTable(Rank size) : leases_(size) {}

  [[nodiscard]] bool holds(const wire::Member& member, Time now) {
    // The time comes first, so that one incarnation can never use its successor's.
    Lease& lease = leases_[member.rank];
    if (now < lease.until.load() && lease.life.load() == member.life) return true;
    was_missed_ = lease.is_wanted = true;
    return false;
  }
  /// Whether `holds` has said no for this rank, and its lease has not been renewed since.
  [[nodiscard]] bool holds_back(Rank rank, Time now) {
    Lease& lease = leases_[rank];
    if (lease.is_wanted && now < lease.until.load()) lease.is_wanted = false;
    return lease.is_wanted;
  }

  /// Ends the lease of the rank's last incarnation.
  void transfer(const wire::Member& member) {
    leases_[member.rank].until = Time{};
    leases_[member.rank].life = member.life;
    leases_[member.rank].is_wanted = false;
  }
  void extend(Rank rank, Time until) {
    std::atomic<Time>& current = leases_[rank].until;
    if (until > current.load(std::memory_order_relaxed))
      current.store(until, std::memory_order_release);
  }
  /// Whether `holds` has said no since the last `clear_miss`.
  [[nodiscard]] bool was_missed() const { return was_missed_; }
  void clear_miss() { was_missed_ = false; }

 private:
  struct Lease {
    std::atomic<Time> until{};
    std::atomic<std::uint64_t> life{0};
    std::atomic<bool> is_wanted{false};
  };

  std::vector<Lease> leases_;
  std::atomic<bool> was_missed_{false};
};

/// All that the control loop and the health loop share. For the rest they pass each other commands.
struct SharedState {
  explicit SharedState(Rank size) : leases(size), has_health_link(size) {}

  CopyWatch copy_watch;
  LeaseTable leases;
  SocketBudget data_sockets;
  Presence presence;
  std::vector<std::atomic<bool>> has_health_link;
  /// Something has accepted a connection in a peer's place, so a TCP handshake proves nothing.
  std::atomic<bool> is_proxied{false};
  /// What this host's own link adds to every round trip, as far as heartbeats show.
  std::atomic<Duration> round_trip{};
  /// When the Engine's turn began, or `never` between turns. A process counts as running only up to
  /// then, so one whose control thread is stuck for good is lost, and its peers do not hang.
  std::atomic<Time> turn_began{never};
  /// When the Engine last dialled or served a handshake. On a crowded core a turn of those can take
  /// seconds, and a thread that gets on with them is not stuck.
  std::atomic<Time> stepped_at{};
  /// The Engine's ticks. They stop too if its thread is stuck between two turns.
  std::atomic<std::uint32_t> ticks{0};
};

}  // namespace landfall::protocol
