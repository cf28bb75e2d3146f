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

  void note_fault(const Fault& fault, Time now) {
    started_at_ = std::min(started_at_, fault.happened_at);
    if (fault.attempts == 0) return;
    last_attempt_ = fault.attempt_began;
    last_fault_at_ = now;
    faults_ += fault.attempts;
    next_step_by_ = {};
  }

  /// A new attempt has got one step further, and that step `took` so long. On a long path or a busy
  /// host the next will take about as long.
  void note_step(Time now, Duration took, const Config& config) {
    if (is_running() && last_attempt_ < started_at_ + config.longest_hiccup())
      next_step_by_ = std::max(next_step_by_, now + 3 * std::min(took, config.longest_turn()));
  }

  /// For each tick. `silent_since` is `never` unless the peer is suspected, and the bytes may have
  /// been `owed_since` before the trouble showed. Returns whether the peer is to be given up.
  [[nodiscard]] bool review(Time now, Time silent_since, const Config& config,
                            Time owed_since = never) {
    if (!is_running()) return false;
    if (keeps_failing() && last_attempt_ >= telling_from(config))
      lasting_at_ = std::max(lasting_at_, last_fault_at_);
    if (silent_since <= now - 66 * config.tick() && now >= telling_from(config)) lasting_at_ = now;

    const Duration age = now - started_at_;
    if (now < next_step_by_ && age < repair_ends * config.tick()) return false;
    if (age < verdict_is_due * config.tick()) {
      // The time that is left for bad luck after a hiccup has been spent on waiting before it.
      return owed_since <= now - verdict_is_due * config.tick() && keeps_failing() &&
             last_attempt_ >= started_at_ + config.longest_hiccup();
    }
    // Among busy hosts, silences come and go while a dial waits in line or slowly gets further.
    if (faults_ == 0 && next_step_by_ != Time{}) return false;
    // No attempt can decide while the peer is silent. Silence alone is for the failure detector.
    if (silent_since <= now - 25 * config.tick()) {
      if (faults_ == 0) return silent_since > started_at_ + config.redial_after();
      if (is_recent(last_fault_at_, silent_since, config)) return true;
    }
    return is_recent(lasting_at_, now, config);
  }

  /// Whether a peer with the default timeout would have been given up, and so must be told.
  [[nodiscard]] bool outlasts_the_default(Time now, const Config& config) const {
    return keeps_failing() && last_attempt_ - started_at_ >= hiccup_ends * config.pace() &&
           now - started_at_ >= verdict_is_due * config.pace() && now >= next_step_by_ &&
           is_recent(last_fault_at_, now, config);
  }
  /// While it runs. If an attempt begins from then on and fails, the trouble is no hiccup.
  [[nodiscard]] Time telling_from(const Config& config) const {
    return started_at_ + hiccup_ends * config.tick();
  }
  /// How long bytes may go unanswered before they are tried on a second connection.
  [[nodiscard]] Duration patience(const Config& config) const {
    return faults_ > 0 || is_lasting() ? config.retry_after() : config.redial_after();
  }
  [[nodiscard]] bool is_running() const { return started_at_ != never; }
  [[nodiscard]] bool is_lasting() const { return lasting_at_ != Time::min(); }
  [[nodiscard]] bool keeps_failing() const { return faults_ >= fewest_faults; }
  /// `never` while it is not running.
  [[nodiscard]] Time started_at() const { return started_at_; }
  [[nodiscard]] Time last_fault_at() const { return last_fault_at_; }
  [[nodiscard]] unsigned faults() const { return faults_; }

 private:
  /// The path may have healed since an older sign, while the pair waited for a socket.
  static bool is_recent(Time sign, Time now, const Config& config) {
    return sign >= now - (repair_ends - hiccup_ends + 1) * config.tick();
  }

  Time started_at_ = never;
  Time last_attempt_{};  ///< When the last one that failed began.
  Time last_fault_at_{};
  Time lasting_at_ = Time::min();  ///< The last sign that the trouble is no hiccup.
  Time next_step_by_{};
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
