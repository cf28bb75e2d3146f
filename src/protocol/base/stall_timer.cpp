#include "protocol/base/stall_timer.hpp"

namespace landfall::protocol {
namespace {

/// The path may have healed since an older sign, while the pair waited for a socket.
bool is_recent(Time sign, Time now, const Config& config) {
  return sign >= now - (StallTimer::repair_ends - StallTimer::hiccup_ends + 1) * config.tick();
}

}  // namespace

void StallTimer::note_fault(const Fault& fault, Time now) {
  started_at_ = std::min(started_at_, std::max(fault.happened_at, rerouted_at_));
  if (fault.attempts == 0) return;
  if (fault.round_trip > Duration::zero()) {
    note_unanswered(fault);
    replaced_at_ = std::min(replaced_at_, now);
  }
  last_attempt_ = fault.attempt_began;
  last_fault_at_ = now;
  faults_ += fault.attempts;
  next_step_by_ = {};
}

void StallTimer::note_unanswered(const Fault& overdue) {
  if (overdue.attempt_began < replaced_at_) return;
  failed_again_at_ = std::max(failed_again_at_, overdue.attempt_began);
  round_trip_ = std::max(round_trip_, overdue.round_trip);
}

void StallTimer::note_trial(Time now, Duration round_trip, bool has_reached_peer,
                            const Config& config) {
  if (!is_running() || rerouted_at_ != Time::min()) return;
  // If it fails after all, the peer must still hear of the verdict in time.
  const Time last_moment = started_at_ + 96 * config.tick() - round_trip;
  next_trial_step_by_ = std::max(next_trial_step_by_, std::min(now + 5 * round_trip, last_moment));
  if (!has_reached_peer || round_trip < 5 * config.long_round_trip()) return;
  // The peer is not cut off, but the move takes more time than the clock has left.
  *this = {};
  started_at_ = rerouted_at_ = now;
}

void StallTimer::note_step(Time now, Duration took, const Config& config) {
  if (is_running() && last_attempt_ < started_at_ + config.longest_hiccup())
    next_step_by_ = std::max(next_step_by_, now + 3 * std::min(took, config.longest_turn()));
}

bool StallTimer::review(Time now, Time silent_since, const Config& config, Time owed_since) {
  if (!is_running()) return false;
  if (keeps_failing() && last_attempt_ >= telling_from(config))
    lasting_at_ = std::max(lasting_at_, last_fault_at_);
  if (silent_since <= now - 66 * config.tick() && now >= telling_from(config)) lasting_at_ = now;

  const Duration age = now - started_at_;
  if (awaits_a_trial(now) && age < repair_ends * config.tick()) return false;
  if (now < next_step_by_ && age < repair_ends * config.tick()) return false;
  if (has_failed_twice(now, owed_since, config)) return true;
  if (age < verdict_is_due * config.tick()) {
    // The time that is left for bad luck after a hiccup has been spent on waiting before it.
    return owed_since <= now - verdict_is_due * config.tick() && keeps_failing() &&
           last_attempt_ >= started_at_ + config.longest_hiccup();
  }
  const bool is_silent = silent_since <= now - 25 * config.tick();
  // Among busy hosts, short silences come and go. So with no fault, one must follow a long one.
  if (faults_ == 0)
    return is_silent && next_step_by_ == Time{} && silent_since >= telling_from(config) &&
           is_recent(lasting_at_, now, config);
  // No attempt can decide while the peer is silent.
  return (is_silent && is_recent(last_fault_at_, silent_since, config)) ||
         is_recent(lasting_at_, now, config);
}

/// A long path leaves no time for three attempts. So a replacement that fails too must do, if it
/// was opened after any hiccup would have ended.
bool StallTimer::has_failed_twice(Time now, Time owed_since, const Config& config) const {
  if (round_trip_ < config.long_round_trip() || failed_again_at_ < telling_from(config) ||
      !is_recent(failed_again_at_, now - 4 * round_trip_, config))
    return false;
  // The peer's own records, or the first dial, may have hidden the start of the trouble.
  const Duration spent =
      now - std::clamp(owed_since, started_at_ - 20 * config.pace(), started_at_);
  if (spent < verdict_is_due * config.tick()) return false;
  return keeps_failing() || spent + round_trip_ >= repair_ends * config.tick();
}

bool StallTimer::outlasts_the_default(Time now, const Config& config) const {
  return keeps_failing() && last_attempt_ - started_at_ >= hiccup_ends * config.pace() &&
         now - started_at_ >= verdict_is_due * config.pace() && now >= next_step_by_ &&
         !awaits_a_trial(now) && is_recent(last_fault_at_, now, config);
}

}  // namespace landfall::protocol
