#include "protocol/session/tile_troubles.hpp"

#include <algorithm>

namespace landfall::protocol {

void TileTroubles::note_retry(Rank receiver, Duration silence, Time now) {
  StallTimer& timer = troubles_[receiver].timer;
  // A longer silence may have been a wait for this very process.
  silence = std::clamp(silence, config_.retry_after(), config_.redial_after());
  timer.note_fault({now - silence, timer.last_fault_at()}, now);
}

void TileTroubles::note_report(Rank receiver, const wire::TileTrouble& report, std::string why,
                               Time now) {
  Trouble& trouble = troubles_[receiver];
  trouble.why = std::move(why);
  trouble.timer.note_fault(
      {now - 1ms * report.age_ms, now - 1ms * report.attempt_age_ms, StallTimer::fewest_faults},
      now);
}

void TileTroubles::note_step(Rank receiver, Duration took, Time now) {
  if (contains(receiver)) troubles_.at(receiver).timer.note_step(now, took, config_);
}

std::optional<std::string> TileTroubles::review(Rank receiver, Time now, Time silent_since) {
  Trouble& trouble = troubles_.at(receiver);
  if (trouble.timer.review(now, silent_since, config_))
    return describe_tile_stall(now - trouble.timer.started_at(), trouble.why);
  if (silent_since != never) trouble.silent_until = now;
  // Word of a fault can come after the bytes that mended it, and must not add to a later one.
  if (now - std::max(trouble.timer.last_fault_at(), trouble.silent_until) > 40 * config_.pace())
    forget(receiver);
  return std::nullopt;
}

Time TileTroubles::failing_since(Rank receiver) const {
  const auto found = troubles_.find(receiver);
  const bool keeps_failing =
      found != troubles_.end() && found->second.timer.faults() >= StallTimer::fewest_faults;
  return keeps_failing ? found->second.timer.started_at() : never;
}

}  // namespace landfall::protocol
