#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/base/awake_clock.hpp"
#include "protocol/base/config.hpp"
#include "protocol/health/proofs.hpp"

namespace landfall::protocol {

/// Decides who is lost. It takes evidence and returns verdicts, and asks no questions itself.
///
/// It keeps the newest proof that each peer was running. A proof is dated from the question that it
/// answers, so it predates any fault. An awaited peer is lost when its proof is `lose_after` old,
/// counted from no earlier than the start of the wait. Paths are judged only by what is sent on
/// them.
class FailureDetector {
 public:
  /// Names one wait for a peer, so that a late verdict cannot end a later session.
  using Epoch = std::uint32_t;
  static constexpr Epoch not_awaited = 0;

  struct Loss {
    Rank rank;
    Epoch epoch;
    std::string why;
  };

  /// The ranks that have not provably run since `ask_about_all` was called with that round.
  struct Unproven {
    std::uint64_t round = 0;
    std::vector<Rank> ranks{};  ///< In rising order.
  };

  struct Findings {
    std::vector<Loss> losses;
    /// The ranks that have become unheard, or have been heard again. Those whose proofs are merely
    /// late are left out: among busy hosts that is all of them at each tick, which would add load.
    std::vector<Rank> suspicion_changed;
    std::optional<Unproven> unproven;  ///< If they have become fewer.

    [[nodiscard]] bool empty() const {
      return losses.empty() && suspicion_changed.empty() && !unproven;
    }
  };

  FailureDetector(const Config& config, const AwakeClock& clock, Rank size);

  // Evidence. Times are on the host's clock.
  void set_awaited(Rank rank, Epoch epoch, Time since);
  /// The proof may be up to `doubt` older than `at`. Only verdicts allow for that.
  void note_running(Rank rank, Time at, Duration doubt = {});
  /// All the proofs that heartbeats have brought.
  void note_heartbeats(const Proofs& proofs);
  /// Bytes have moved to or from it. That keeps a peer alive on a link whose queue holds up the
  /// heartbeats, but its kernel could have done it alone, so it is only worth an older proof.
  void note_progress(Rank rank, Time at, bool shows_both_ways = false);
  /// To any peer.
  void note_round_trip(Duration took);
  /// It `was_unprovoked` if no packet from this end was on its way. A firewall's reset answers
  /// one that it has not passed.
  void note_broken_connection(Rank rank, bool was_unprovoked = true);
  /// Returns true if that proves a crash. A firewall refuses too, so that takes longer than a
  /// hiccup, unless it `is_certain` that the process no longer listens.
  bool note_refused(Rank rank, bool is_certain);
  void note_replaced(Rank rank);

  /// Until the next call, the findings say who has not run since now. A round of 0 ends that.
  void ask_about_all(std::uint64_t round);
  /// What has changed since the last call. Each wait gets one verdict at most. No proof counts as
  /// much newer than `leased_since`, which is on the awake clock.
  Findings poll(Time leased_since = never);
  /// In rising order. As of the last `poll`, no other rank was worth asking.
  [[nodiscard]] std::span<const Rank> doubtful() const { return doubtful_; }

  /// What this host's own link adds to every round trip, as far as heartbeats show. Each proof is
  /// that old when it arrives, so verdicts wait that much longer.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] bool is_awaited(Rank rank) const { return peers_[rank].epoch != not_awaited; }
  [[nodiscard]] Duration awaited_for(Rank rank) const {
    return is_awaited(rank) ? clock_.awake() - peers_[rank].awaited_since : Duration::zero();
  }
  /// How long this process has run since the peer was last known to.
  [[nodiscard]] Duration silence_of(Rank rank) const {
    return clock_.awake() - std::max(peers_[rank].running_at, proofs_.of(rank));
  }
  /// The newest that did not come by heartbeat, on the host's clock.
  [[nodiscard]] Time direct_proof_of(Rank rank) const { return peers_[rank].proved_at; }
  /// Suspicion fails nothing. It only makes the peer worth asking directly.
  [[nodiscard]] bool is_suspected(Rank rank) const {
    return silence_of(rank) >= config_.suspect_after();
  }
  /// It is suspected, or would be but for bytes that its kernel alone could have sent.
  [[nodiscard]] bool is_worth_asking(Rank rank) const {
    return clock_.awake() - std::max(peers_[rank].spoke_at, proofs_.of(rank)) >=
           config_.suspect_after();
  }
  /// A suspect whose proofs are not merely late, as they are among busy hosts, but have stopped.
  [[nodiscard]] bool is_unheard(Rank rank) const {
    return is_suspected(rank) && clock_.awake() - peers_[rank].heard_at >= 15 * config_.pace();
  }
  [[nodiscard]] bool is_long_gone(Rank rank) const {
    return silence_of(rank) >= config_.lose_after();
  }
  /// Whether a connection to it has broken, and it has not been known to run since.
  [[nodiscard]] bool may_have_crashed(Rank rank) const { return peers_[rank].broken_at != never; }

 private:
  struct Peer {
    // On the awake clock.
    Time running_at;
    Time surely_running_at;
    Time heard_at{};  ///< When that proof came.
    Time spoke_at{};  ///< The newest proof that was more than moving bytes.
    Time awaited_since{};

    // On the host's clock.
    Duration flowed_for{};  ///< Not counting the gaps in the flow.
    Time moved_at{};
    Time proved_at{};
    Time broken_at = never;
    Epoch epoch = not_awaited;
    std::uint8_t refusals = 0;
    bool looks_like_a_crash = false;
    bool was_suspected = false;
    bool was_heard = false;  ///< Since the last `poll`.
  };

  /// Brings it up to date with `proofs_`.
  Peer& peer_at(Rank rank);
  void take_proof(Peer& peer, Time at, Duration doubt = {});
  void lose_the_awaited(Findings& findings, Time awaited_by);
  [[nodiscard]] std::string case_against(const Peer& peer) const;

  const Config& config_;
  const AwakeClock& clock_;
  /// From heartbeats, on the awake clock, and labelled with when they came. Nearly all are fresh,
  /// and then nothing else about their ranks needs a look.
  Proofs proofs_;
  std::vector<Peer> peers_;
  std::vector<Rank> doubtful_;
  Unproven unproven_;
  Time asked_at_{};
  Duration round_trip_{};
  Time slow_since_{};  ///< No round trip has been quick since.
  Time sampled_at_{};
};

}  // namespace landfall::protocol
