#include "protocol/bulk/stall_judge.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace landfall::protocol {
namespace {

using Kind = BulkFault::Kind;

/// A longer gap between two ticks is a pause.
constexpr int most_ticks_in_a_gap = 5;

std::string describe(const BulkFault& fault) {
  constexpr std::string_view hint =
      "; if small messages pass, the path may be dropping large packets: check the MTU";
  switch (fault.kind) {
    case Kind::failed_dial:
      return fmt::format("a failed dial{}{}", fault.detail.empty() ? "" : ": ", fault.detail);
    case Kind::reset:
      return "a reset connection";
    case Kind::reset_before_any_byte:
      return fmt::format("a connection reset before any data came{}", hint);
    case Kind::corrupt_chunk:
      return "corrupt data";
    case Kind::stuck_grants:
      return "unacknowledged requests for data";
    case Kind::stuck_chunks:
      return fmt::format("unacknowledged data{}", hint);
  }
  return {};
}

}  // namespace

Time StallJudge::now() const {
  return last_tick_ + std::min(host_.clock() - ticked_at_, most_ticks_in_a_gap * config_.tick());
}

void StallJudge::handle_tick() {
  last_tick_ = now();
  ticked_at_ = host_.clock();
}

void StallJudge::note_fault(const Transfer& transfer, StallTimer& timer, const BulkFault& fault) {
  // A timeout shows late. The margin in the longest hiccup covers dating it back by this much.
  const Duration unseen = std::min(stuck_after, config_.peer_timeout / 10);
  Time happened_at = now();
  if (fault.stuck_ticks > 0) {
    happened_at -= unseen + (fault.stuck_ticks - 1) * config_.tick();
  } else if (fault.kind == Kind::failed_dial) {
    happened_at = std::max(fault.attempt_began, happened_at - unseen);
  }
  if (timer.note_fault(happened_at, fault.attempt_began, config_.longest_hiccup())) {
    condemn(transfer, timer, describe(fault));
  }
}

void StallJudge::review(const Transfer& transfer, StallTimer& timer, Time last_fault_at) {
  // A silence that began well after the last fault is a hiccup of its own.
  const auto suspect = suspects_.find(transfer.peer);
  const bool fell_silent_meanwhile =
      suspect != suspects_.end() &&
      suspect->second - last_fault_at <= ticks_to_prove_a_stream * config_.tick();
  if (timer.review(now(), fell_silent_meanwhile, config_)) {
    condemn(transfer, timer, "followed by silence");
  }
}

void StallJudge::set_suspected(Rank peer, bool is_suspected) {
  if (is_suspected) {
    suspects_.emplace(peer, now() - config_.suspect_after());
  } else {
    suspects_.erase(peer);
  }
}

void StallJudge::condemn(const Transfer& transfer, const StallTimer& timer,
                         std::string_view last_fault) {
  std::string why = fmt::format(
      "a large message has made no progress for {:.1f} s, through {} faults (the last was {})",
      std::chrono::duration<double>(now() - timer.started_at()).count(), timer.faults(),
      last_fault);
  // The operation lives until a later notice releases it. If it has been decided meanwhile, its
  // session may have ended, and the verdict must not fall on the next.
  host_.tell_engine([operation = transfer.operation, peer = transfer.peer,
                     why = std::move(why)](BulkClient& engine) {
    if (operation->stage != Operation::Stage::decided) engine.handle_stall(peer, why);
  });
}

}  // namespace landfall::protocol
