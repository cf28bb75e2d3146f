#include "protocol/bulk/stall_judge.hpp"

#include <algorithm>

namespace landfall::protocol {
namespace {

/// A longer gap between two ticks is a pause.
constexpr int most_ticks_in_a_gap = 5;

}  // namespace

Time StallJudge::now() const {
  return last_tick_ + std::min(host_.clock() - ticked_at_, most_ticks_in_a_gap * config_.pace());
}

void StallJudge::handle_tick() {
  last_tick_ = now();
  ticked_at_ = host_.clock();
}

void StallJudge::set_suspected(Rank peer, bool is_suspected) {
  if (is_suspected) {
    suspects_.emplace(peer, now() - config_.suspect_after());
  } else {
    suspects_.erase(peer);
  }
}

void StallJudge::note_held_up(Rank peer, Duration age, bool was_trouble) {
  const Time since = now() - age;
  const Span* const earlier = hold_up_before(peer, since);
  held_up_[peer] = {earlier != nullptr ? std::min(earlier->since, since) : since, now(),
                    was_trouble ? since : never};
}

const StallJudge::Span* StallJudge::hold_up_before(Rank peer, Time time) const {
  const auto found = held_up_.find(peer);
  const bool is_near = found != held_up_.end() && time <= found->second.until + 5 * config_.pace();
  return is_near ? &found->second : nullptr;
}

void StallJudge::note_fault(Rank peer, StallTimer& timer, const Fault& fault, Time served_at,
                            std::string_view why) {
  timer.note_fault(fault, now());
  if (const Span* const hold_up = hold_up_before(peer, timer.started_at()))
    timer.note_fault({std::max(hold_up->troubled_since, served_at), {}, 0}, now());
  // A dial that has only made way for a better one must not pass there for a failed attempt.
  if (fault.attempts == 0 || !timer.keeps_failing() || timer.awaits_a_trial(now()) ||
      peer == config_.rank)
    return;
  const auto ms_since = [this](Time time) {
    return static_cast<std::uint32_t>(std::max(now() - time, Duration::zero()) / 1ms);
  };
  const wire::TileTrouble trouble{ms_since(timer.started_at()), ms_since(fault.attempt_began)};
  host_.tell_engine([peer, trouble, why = std::string(why)](BulkClient& engine) {
    engine.report_tile_trouble(peer, trouble, why);
  });
}

void StallJudge::review(const Transfer& transfer, StallTimer& timer, Time owed_since,
                        Time served_at, std::string_view last_fault) {
  if (const Span* const hold_up = hold_up_before(transfer.peer, owed_since))
    owed_since = std::min(owed_since, std::max(hold_up->since, served_at));
  const auto suspect = suspects_.find(transfer.peer);
  const bool is_due = timer.review(now(), suspect == suspects_.end() ? never : suspect->second,
                                   config_, owed_since);
  if (!is_due && !timer.outlasts_the_default(now(), config_)) return;
  std::string why = describe_tile_stall(now() - timer.started_at(), last_fault);
  // The operation lives until a later notice releases it. If it has been decided meanwhile, its
  // session may have ended, and the verdict must not fall on the next.
  host_.tell_engine([operation = transfer.operation, peer = transfer.peer, is_due,
                     why = std::move(why)](BulkClient& engine) {
    if (operation->stage == Operation::Stage::decided) return;
    is_due ? engine.handle_stall(peer, why) : engine.report_stall(peer, why);
  });
}

}  // namespace landfall::protocol
