#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "protocol/base/awake_clock.hpp"
#include "protocol/base/config.hpp"
#include "protocol/health/roster.hpp"

namespace landfall::protocol {

/// When this process last heard most of its job, or a keeper that most of the job answers. Until
/// then, it had not been replaced or retired: a proof of a rank brings all that the rank knew.
///
/// The lease lasts for `Config::lose_after` from then, pauses included. Without it no receive
/// succeeds, and the peers that are awaited are soon lost. tests/model/lease.pml checks the rules.
class Lease {
 public:
  /// Of the process that holds a rank, on the host's clock.
  using NewestProof = absl::FunctionRef<Time(Rank)>;

  Lease(const Config& config, const AwakeClock& clock, const Roster& roster)
      : config_(config), clock_(clock), roster_(roster) {}

  // Evidence. Times are on the host's clock.
  /// A replacement is inside its `join`, and has last called at that time. Its rank counts from now
  /// on.
  void note_newcomer(const wire::Member& member, Time at);
  /// This host's kernel says that the process is gone, which last ran at `proof`.
  void note_crash(const wire::Member& member, Time proof);
  void note_keepers_word(Time answered_since) { extend_to(answered_since); }

  /// Counts the ranks again, if that is due. Returns whether a keeper should be asked.
  bool renew(NewestProof proof_of);

  /// On the host's clock.
  [[nodiscard]] Time ends_at() const { return since_.wall + config_.lose_after(); }
  /// On the awake clock. Proofs that always come too late for any receive do not advance it.
  [[nodiscard]] Time held_since() const { return std::min(since_.awake, usable_at_); }

 private:
  struct Newcomer {
    std::uint32_t generation = 0;
    Time heard_at{};
  };

  [[nodiscard]] Time count(NewestProof proof_of) const;
  void extend_to(Time since);

  const Config& config_;
  const AwakeClock& clock_;
  const Roster& roster_;
  /// After a long `join`, the first receives wait for the first heartbeats. No verdict is hastened.
  Instant since_{std::min(clock_.wall(), config_.join_began), clock_.awake()};
  Time usable_at_ = clock_.awake();  ///< When the lease last had time left for the Engine's tick.
  Time ranks_heard_since_ = since_.wall;
  Time next_question_ = clock_.wall() + 35 * config_.pace();
  absl::flat_hash_map<Rank, Newcomer> newcomers_;
  absl::flat_hash_map<Rank, std::uint64_t> crashed_lives_;
};

}  // namespace landfall::protocol
