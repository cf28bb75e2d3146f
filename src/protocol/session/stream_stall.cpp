#include "protocol/session/stream_stall.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace landfall::protocol {

/// The first progress may be from before the trouble, unless a `sync` has told of all that since.
/// It takes a second one, or a quiet spell.
void StreamStall::note_progress(Time now) {
  if (!trouble_ || trouble_->progress_at != never || trouble_->has_synced) return clear();
  owed_since_ = now;
  const StallTimer before = trouble_->timer;
  *trouble_ = {};
  trouble_->timer.note_trouble(before.started_at());
  trouble_->progress_at = now;
  trouble_->was_lasting = before.is_lasting();
}

void StreamStall::note_flow(Time heard_at, const Config& config) {
  if (has_faults()) return;
  // The last of the wait counts, since it takes that long to learn that nothing has arrived.
  if (!awaits_arrival()) owed_since_ = std::max(owed_since_, heard_at - 15 * config.pace());
  if (!trouble_) return;
  trouble_->timer = {};
  trouble_->was_lasting = false;
  trouble_->flowed_at = heard_at;
}

void StreamStall::note_fault(const Fault& fault, std::string_view why, Time now,
                             const Config& config) {
  StallTimer& timer = trouble().timer;
  // The resets that follow an overtaking would hide its cause.
  if (trouble_->last_fault != overtaken) trouble_->last_fault = why;
  // A pause too short for suspicion may have hidden the start of this.
  if (owed_since_ < fault.happened_at - 20 * config.pace())
    timer.note_trouble(fault.happened_at - 5 * config.pace());
  const bool decides = trouble_->was_lasting && fault.attempts > 0;
  timer.note_fault({fault.happened_at, fault.attempt_began,
                    decides ? StallTimer::fewest_faults : fault.attempts, fault.round_trip},
                   now);
  trouble_->overdue.reset();
  trouble_->has_rested = false;
}

void StreamStall::set_overdue(std::optional<Fault> fault) {
  // Only an overtaking shows that the wait during a flow was trouble too.
  if (fault) trouble().timer.note_trouble(std::max(fault->happened_at, trouble().flowed_at));
  if (trouble_) trouble_->overdue = fault;
}

void StreamStall::note_new_connection(Time asked_at, Duration round_trip, Time now,
                                      const Config& config) {
  if (!trouble_) return;
  const std::optional<Fault> overdue = std::exchange(trouble_->overdue, std::nullopt);
  if (overdue && overdue->happened_at < asked_at - (now - asked_at))
    note_fault({overdue->happened_at, overdue->attempt_began, 1, round_trip}, overtaken, now,
               config);
}

bool StreamStall::review(Time now, Time silent_since, const Config& config) {
  if (trouble_ && !has_faults() && trouble_->progress_at < now - 5 * config.pace() &&
      !trouble_->overdue) {
    clear();
  }
  note_owed(now);
  if (silent_since != never)
    trouble().timer.note_trouble(std::max(owed_since_, now - config.suspect_after()));
  return trouble_ && trouble_->timer.review(now, silent_since, config, owed_since_) &&
         (!trouble_->has_rested || silent_since != never);
}

void StreamStall::note_awaited(bool is_awaited, bool is_due, Time now) {
  if (!trouble_) return;
  if (!is_awaited) trouble_->unawaited_at = now;
  trouble_->was_tolerated = is_due && !is_awaited;
}

std::string StreamStall::describe(Time now) const {
  return fmt::format("no progress for {:.1f} s ({})",
                     std::chrono::duration<double>(now - started_at()).count(),
                     trouble_->last_fault);
}

}  // namespace landfall::protocol
