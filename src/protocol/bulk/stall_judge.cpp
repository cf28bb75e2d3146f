#include "protocol/bulk/stall_judge.hpp"

#include <fmt/format.h>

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

void StallJudge::review(const Transfer& transfer, StallTimer& timer, std::string_view last_fault) {
  const auto suspect = suspects_.find(transfer.peer);
  const bool is_due =
      timer.review(now(), suspect == suspects_.end() ? never : suspect->second, config_);
  if (!is_due && !timer.outlasts_the_default(now(), config_)) return;
  std::string why =
      fmt::format("a large message has made no progress for {:.1f} s ({})",
                  std::chrono::duration<double>(now() - timer.started_at()).count(), last_fault);
  // The operation lives until a later notice releases it. If it has been decided meanwhile, its
  // session may have ended, and the verdict must not fall on the next.
  host_.tell_engine([operation = transfer.operation, peer = transfer.peer, is_due,
                     why = std::move(why)](BulkClient& engine) {
    if (operation->stage == Operation::Stage::decided) return;
    is_due ? engine.handle_stall(peer, why) : engine.report_stall(peer, why);
  });
}

}  // namespace landfall::protocol
