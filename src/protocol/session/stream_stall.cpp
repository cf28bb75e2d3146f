#include "protocol/session/stream_stall.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace landfall::protocol {

/// The first progress may be from before the trouble. It takes a second one, or a quiet spell.
void StreamStall::note_progress(Time now) {
  const Time started_at = timer_.started_at();
  const Time owed_since = owed_since_;
  const bool is_first = timer_.is_running() && progress_at_ == never;
  if (!is_idle()) clear();
  if (!is_first) return;
  timer_.note_trouble(started_at);
  owed_since_ = owed_since;
  progress_at_ = now;
}

void StreamStall::note_fault(const Fault& fault, std::string_view why, Time now,
                             const Config& config) {
  // The resets that follow an overtaking would hide its cause.
  if (!last_fault_ || last_fault_->text != overtaken)
    last_fault_ = make_cause(ErrorCode::peer_lost, std::string(why));
  // A pause too short for suspicion may have hidden the start of this.
  if (owed_since_ < fault.happened_at - 20 * config.tick())
    timer_.note_trouble(fault.happened_at - 5 * config.tick());
  timer_.note_fault(fault, now);
  overdue_.reset();
}

bool StreamStall::review(Time now, Time silent_since, const Config& config) {
  if (timer_.faults() == 0 && progress_at_ < now - 5 * config.tick() && !overdue_) clear();
  note_owed(now);
  if (silent_since != never) timer_.note_trouble(std::max(owed_since_, now - 10 * config.tick()));
  return timer_.review(now, silent_since, config, owed_since_);
}

std::string StreamStall::describe(Time now) const {
  return fmt::format("no progress for {:.1f} s ({})",
                     std::chrono::duration<double>(now - started_at()).count(), last_fault_->text);
}

}  // namespace landfall::protocol
