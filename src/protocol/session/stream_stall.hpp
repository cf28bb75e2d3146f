#pragma once

#include <string>

#include "protocol/base/config.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/base/stall_timer.hpp"

namespace landfall::protocol {

/// Decides when a session's frames no longer get through.
///
/// It adds to `StallTimer` what keeps one fault from hiding another. A pause of the peer shows no
/// faults, and when it ends the peer acknowledges what had reached it before.
class StreamStall {
 public:
  /// Nothing is owed, or the wait is for the other application.
  void clear() { *this = {}; }
  void note_owed(Time now) { owed_since_ = std::min(owed_since_, now); }
  void note_progress(Time now);
  /// Both return whether the peer is to be given up.
  bool note_fault(Time happened_at, Time attempt_began, const std::string& why,
                  const Config& config);
  /// For each tick with something owed.
  bool review(Time now, bool is_peer_suspected, const Config& config);

  [[nodiscard]] bool is_idle() const { return owed_since_ == never && !timer_.is_running(); }
  [[nodiscard]] Time started_at() const { return timer_.started_at(); }
  [[nodiscard]] std::string describe(Time now) const;

 private:
  StallTimer timer_;
  Time owed_since_ = never;
  Time progress_at_ = never;  ///< The one that has not yet stopped the timer.
  CauseRef last_fault_;
};

}  // namespace landfall::protocol
