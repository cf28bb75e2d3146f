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

bool StreamStall::note_fault(Time happened_at, Time attempt_began, const std::string& why,
                             const Config& config) {
  last_fault_ = make_cause(ErrorCode::peer_lost, why);
  // A pause too short for suspicion may have hidden the start of this.
  if (owed_since_ < happened_at - 20 * config.tick())
    timer_.note_trouble(happened_at - 5 * config.tick());
  const bool keeps_failing = timer_.note_fault(happened_at, attempt_began, config.longest_hiccup());
  // Attempts that fail at once leave time to spare, in case a hiccup was followed by bad luck.
  return keeps_failing && happened_at - std::min(owed_since_, started_at()) >= 66 * config.tick();
}

bool StreamStall::review(Time now, bool is_peer_suspected, const Config& config) {
  if (timer_.faults() == 0 && progress_at_ < now - 5 * config.tick()) clear();
  note_owed(now);
  if (is_peer_suspected) timer_.note_trouble(std::max(owed_since_, now - 10 * config.tick()));
  return timer_.review(now, is_peer_suspected, config);
}

std::string StreamStall::describe(Time now) const {
  return fmt::format("no headway for {:.1f} s ({})",
                     std::chrono::duration<double>(now - started_at()).count(), last_fault_->text);
}

}  // namespace landfall::protocol
