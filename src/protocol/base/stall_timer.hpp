#pragma once

#include "protocol/base/config.hpp"
#include "protocol/base/host.hpp"

namespace landfall::protocol {

/// Decides when data no longer gets through to a peer.
///
/// Waiting is never evidence, so only a fault can give the verdict: a reset, a corrupt frame, a
/// failed dial or a stuck socket. The failed attempt must have begun after any hiccup would have
/// ended, since one that began earlier may have failed because of the hiccup.
class StallTimer {
 public:
  /// Two faults can be bad luck, however far apart they are.
  static constexpr unsigned fewest_faults = 3;

  void note_progress() { *this = {}; }

  /// Starts the timer if it is not running. Counts no fault.
  void note_trouble(Time since) {
    if (!is_running()) started_at_ = since;
  }

  /// Starts the timer likewise, and counts a fault. Returns whether the peer is to be given up.
  [[nodiscard]] bool note_fault(Time happened_at, Time attempt_began, Duration longest_hiccup) {
    note_trouble(happened_at);
    last_attempt_ = attempt_began;
    return ++faults_ >= fewest_faults && attempt_began - started_at_ >= longest_hiccup;
  }

  /// For each tick. Returns whether the peer is to be given up. The attempt that would decide may
  /// be waiting for a peer that has fallen silent. Then it is enough that the trouble has been seen
  /// to outlast a hiccup.
  [[nodiscard]] bool review(Time now, bool is_peer_suspected, const Config& config) {
    if (faults_ == 0) return false;
    const Duration age = now - started_at_;
    if (is_peer_suspected && age >= 66 * config.tick()) is_lasting_ = true;
    if (faults_ >= fewest_faults && last_attempt_ >= telling_from(config)) is_lasting_ = true;
    return is_lasting_ && age >= 76 * config.tick();
  }

  /// While it runs. If an attempt begins from then on and fails, the trouble is no hiccup.
  [[nodiscard]] Time telling_from(const Config& config) const {
    return started_at_ + 50 * config.tick();
  }
  [[nodiscard]] bool is_running() const { return started_at_ != never; }
  /// `never` while it is not running.
  [[nodiscard]] Time started_at() const { return started_at_; }
  [[nodiscard]] unsigned faults() const { return faults_; }

 private:
  Time started_at_ = never;
  Time last_attempt_{};  ///< When the last one that failed began.
  unsigned faults_ = 0;
  bool is_lasting_ = false;
};

}  // namespace landfall::protocol
