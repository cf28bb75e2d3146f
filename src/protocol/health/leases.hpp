#pragma once

#include <array>
#include <vector>

#include "protocol/base/config.hpp"
#include "protocol/base/shared_state.hpp"

namespace landfall::protocol {

/// Turns proofs that a process runs into leases, under which its messages may be delivered.
///
/// A replacement's `join` waits out the lease of every rank that it could not tell. But the old
/// process may still run, and its proofs must not renew a lease at a rank that is about to hear the
/// news. So a proof counts only as far as this node has had the news of the whole job, or once it
/// has *settled*: this node has run for a second since, and had time to hear from whoever it can.
///
/// A process that only runs in short bursts would see every proof go stale first. It waits for half
/// of a burst instead. One pause changes nothing, so only a run of them shortens the wait.
class Leases {
 public:
  /// Nobody in `members` had been replaced at `joined_since`.
  Leases(LeaseTable& table, std::span<const wire::Member> members, Time joined_since);

  void note_running(Rank rank, Time at) {
    proofs_[rank].newest = std::max(proofs_[rank].newest, at);
  }
  void note_replaced(const wire::Member& member);

  /// For each turn. Returns whether it is time to `settle`.
  [[nodiscard]] bool advance(Time now);
  void settle();
  /// When `advance` will say so, if the process goes on running.
  [[nodiscard]] Time deadline() const;
  /// How long this process runs between two calls of `settle`.
  [[nodiscard]] Duration step() const {
    return std::min(std::max(usual_burst_, burst_), 2 * settling_time) / 4;
  }
  /// This node has heard all that the other ranks knew at `informed_at`.
  void renew(Time informed_at);

 private:
  static constexpr Duration settling_time = 1s;

  struct Proofs {
    Time newest{};
    std::array<Time, 2> settling{};
  };

  LeaseTable& table_;
  std::vector<Proofs> proofs_;
  Time now_;
  Time missed_at_{};
  Duration ran_{};                             ///< Since the last `settle`.
  Duration burst_{};                           ///< Since the last pause.
  Duration usual_burst_ = 32 * settling_time;  ///< The join counts as a first pause.
};

}  // namespace landfall::protocol
