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

  static Fault at(Time time) { return {time, time}; }
};

/// Decides when data no longer gets through to a peer, for records and for tiles.
///
/// Waiting is never evidence, so only faults can give the verdict. The last failed attempt must
/// have begun after any hiccup would have ended, unless the peer fell silent straight after it.
class StallTimer {
 public:
  /// Two faults can be bad luck, however far apart they are.
  static constexpr unsigned fewest_faults = 3;

  void note_progress() { *this = {}; }

  /// Starts the timer if it is not running. Counts no fault.
  void note_trouble(Time since) {
    if (!is_running()) started_at_ = since;
  }

  void note_fault(const Fault& fault, Time now) {
    started_at_ = std::min(started_at_, fault.happened_at);
    last_attempt_ = fault.attempt_began;
    last_fault_at_ = now;
    faults_ += fault.attempts;
  }

  /// For each tick. `silent_since` is `never` unless the peer is suspected, and the bytes may have
  /// been `owed_since` before the first fault. Returns whether the peer is to be given up.
  [[nodiscard]] bool review(Time now, Time silent_since, const Config& config,
                            Time owed_since = never) {
    if (!is_running()) return false;
    const Duration age = now - started_at_;
    const bool keeps_failing = faults_ >= fewest_faults;
    // Attempts that fail at once leave time to spare, in case a hiccup was followed by bad luck.
    if (keeps_failing && last_attempt_ - started_at_ >= config.longest_hiccup() &&
        now - std::min(owed_since, started_at_) >= 66 * config.tick()) {
      return true;
    }
    // The attempt that would decide may be waiting. It is then enough to have outlasted a hiccup,
    // with a silence that began just after the last fault as part of it.
    const bool fell_silent = keeps_failing && silent_since <= last_fault_at_ + 10 * config.tick();
    const bool is_long_silent =
        silent_since <= now - 66 * config.tick() && now >= telling_from(config);
    if ((fell_silent && age >= 66 * config.tick()) || is_long_silent ||
        (keeps_failing && last_attempt_ >= telling_from(config))) {
      is_lasting_ = true;
    }
    return is_lasting_ && faults_ > 0 && age >= 75 * config.tick();
  }

  /// Whether a peer with the default timeout would have been given up, and so must be told.
  [[nodiscard]] bool outlasts_the_default(Time now, const Config& config) const {
    return faults_ >= fewest_faults && last_attempt_ - started_at_ >= 50 * config.pace() &&
           now - started_at_ >= 75 * config.pace();
  }
  /// While it runs. If an attempt begins from then on and fails, the trouble is no hiccup.
  [[nodiscard]] Time telling_from(const Config& config) const {
    return started_at_ + 50 * config.tick();
  }
  /// How long bytes may go unanswered before they are tried on a second connection.
  [[nodiscard]] Duration patience(const Config& config) const {
    return faults_ > 0 || is_lasting_ ? config.retry_after() : config.redial_after();
  }
  [[nodiscard]] bool is_running() const { return started_at_ != never; }
  [[nodiscard]] bool is_lasting() const { return is_lasting_; }
  /// `never` while it is not running.
  [[nodiscard]] Time started_at() const { return started_at_; }
  [[nodiscard]] Time last_fault_at() const { return last_fault_at_; }
  [[nodiscard]] unsigned faults() const { return faults_; }

 private:
  Time started_at_ = never;
  Time last_attempt_{};  ///< When the last one that failed began.
  Time last_fault_at_{};
  unsigned faults_ = 0;
  bool is_lasting_ = false;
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
