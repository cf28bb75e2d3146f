#pragma once

#include <array>
#include <vector>

#include "protocol/base/shared_state.hpp"

namespace landfall::protocol {

/// Turns proofs that a process runs into leases, under which its messages may be delivered.
///
/// A replacement's `join` waits out the lease of every rank that it could not tell. But the old
/// process may still run, and its proofs must not renew a lease at a rank that is about to hear the
/// news. So a proof counts only as far as this node has had the news of the whole job, or once it
/// has *settled*: this node has run for a second since, and had time to hear from whoever it can.
class Leases {
 public:
  /// Nobody in `members` had been replaced at `joined_since`.
  Leases(LeaseTable& table, std::span<const wire::Member> members, Time joined_since);

  void note_running(Rank rank, Time at) {
    proofs_[rank].newest = std::max(proofs_[rank].newest, at);
  }
  void note_replaced(const wire::Member& member);

  /// Call it for every half second that this process runs.
  void settle();
  /// This node has heard all that the other ranks knew at `informed_at`.
  void renew(Time informed_at);

 private:
  struct Proofs {
    Time newest{};
    std::array<Time, 2> settling{};
  };

  LeaseTable& table_;
  std::vector<Proofs> proofs_;
};

}  // namespace landfall::protocol
