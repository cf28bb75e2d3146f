#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// An attempt to move bytes has failed: by a reset, a corrupt frame or a failed dial, or because a
/// fresh connection answered while the bytes on the old one had still not arrived.
struct Fault {
  Time happened_at;
  Time attempt_began;
  unsigned attempts = 1;
  Duration round_trip{};  ///< TCP's, if the attempt had got through its handshake.

  static Fault at(Time time) { return {time, time}; }
};

/// Gives the one verdict on a path, for records and for tiles.
///
/// Its clock runs from the start of a trouble until message bytes arrive. Waiting alone is never
/// evidence, so the verdict also needs a recent sign that the trouble has outlasted any hiccup.
class StallTimer {
 public:
  /// Two faults can be bad luck, however far apart they are.
  static constexpr unsigned fewest_faults = 3;

  // On its clock, in ticks.
  static constexpr int hiccup_ends = 50;
  static constexpr int verdict_is_due = 75;
  /// A repair that is getting somewhere holds the verdict until then at most.
  static constexpr int repair_ends = 90;
  static_assert(hiccup_ends < verdict_is_due && verdict_is_due < repair_ends);

  void note_progress() { *this = {}; }

  /// Starts the clock if it is not running. Counts no fault.
  void note_trouble(Time since) {
    if (!is_running()) started_at_ = since;
  }

  void note_fault(const Fault& fault, Time now);
  /// A connection has left bytes unanswered for well over its round trip.
  void note_unanswered(const Fault& overdue);
  /// A trial of another route has got one step further, on a path with that round trip.
  void note_trial(Time now, Duration round_trip, bool has_reached_peer, const Config& config);
  /// A new attempt has got one step further, and that step `took` so long. On a long path or a busy
  /// host the next will take about as long.
  void note_step(Time now, Duration took, const Config& config);

  /// For each tick. `silent_since` is `never` unless the peer is suspected, and the bytes may have
  /// been `owed_since` before the trouble showed. Returns whether the peer is to be given up.
  [[nodiscard]] bool review(Time now, Time silent_since, const Config& config,
                            Time owed_since = never);

  /// Whether a peer with the default timeout would have been given up, and so must be told.
  [[nodiscard]] bool outlasts_the_default(Time now, const Config& config) const;
  /// While it runs. If an attempt begins from then on and fails, the trouble is no hiccup.
  [[nodiscard]] Time telling_from(const Config& config) const {
    return started_at_ + hiccup_ends * config.tick();
  }
  /// How long bytes may go unanswered before they are tried on a second connection.
  [[nodiscard]] Duration patience(const Config& config) const {
    return faults_ > 0 || is_lasting() ? config.retry_after() : config.redial_after();
  }
  [[nodiscard]] bool awaits_a_trial(Time now) const { return now < next_trial_step_by_; }
  [[nodiscard]] bool is_running() const { return started_at_ != never; }
  [[nodiscard]] bool is_lasting() const { return lasting_at_ != Time::min(); }
  [[nodiscard]] bool keeps_failing() const { return faults_ >= fewest_faults; }
  /// `never` while it is not running.
  [[nodiscard]] Time started_at() const { return started_at_; }
  [[nodiscard]] Time last_fault_at() const { return last_fault_at_; }
  [[nodiscard]] unsigned faults() const { return faults_; }

 private:
  [[nodiscard]] bool has_failed_twice(Time now, Time owed_since, const Config& config) const;

  Time started_at_ = never;
  Time last_attempt_{};  ///< When the last one that failed began.
  Time last_fault_at_{};
  Time lasting_at_ = Time::min();  ///< The last sign that the trouble is no hiccup.
  Time next_step_by_{};
  Time next_trial_step_by_{};
  Time rerouted_at_ = Time::min();
  Time replaced_at_ = never;            ///< When the first connection failed.
  Time failed_again_at_ = Time::min();  ///< When the last one that did no better was opened.
  Duration round_trip_{};
  unsigned faults_ = 0;
};

/// What to say when a fresh connection has overtaken the bytes on an old one.
inline constexpr std::string_view overtaken =
    "handshakes get through, but data does not; if only large packets are dropped, check the MTU "
    "along the path";

inline std::string describe_tile_stall(Duration age, std::string_view last_fault) {
  return fmt::format("a large message has made no progress for {:.1f} s ({})",
                     std::chrono::duration<double>(age).count(), last_fault);
}

}  // namespace landfall::protocol
