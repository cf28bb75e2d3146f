// Whatever the load does must end. But the load posts, accepts and frees from callbacks, so a wait
// for a worker that is behind says nothing about the library.

#include <fmt/format.h>

#include <algorithm>

#include "chaos/checker/waits.hpp"

namespace landfall::chaos {
namespace {

constexpr std::uint32_t large_bytes = 32 << 10;

class HangCheck {
 public:
  explicit HangCheck(Inquiry& inquiry) : inquiry_(inquiry), waits_(inquiry) {
    if (inquiry.slowest_bytes_per_second == 0) return;
    for (const auto& [message, send] : inquiry.sends) {
      if (send->size >= large_bytes) large_sends_.push_back(send.operation);
    }
  }

  void check(Posted posted) {
    const Micros end_us = inquiry_.end_us(posted);
    if (end_us - posted->posted_us <= hang_us) return;
    std::vector<Span> spans = waits_.rivals_troubles(posted);
    for (const Rank peer : ranks_in(awaited_ranks(posted)))
      append(spans, inquiry_.timeline.disturbances(*posted.life, peer));
    const Micros calm_us = time_outside(joined(spans), posted->posted_us, end_us);
    if (calm_us <= hang_us) return;
    const Micros limit_us = hang_us + time_on_the_link_us(posted, end_us);
    if (calm_us <= limit_us) return;

    append(spans, waits_for_workers(posted));
    const Micros own_us = time_outside(joined(spans), posted->posted_us, end_us);
    if (own_us <= limit_us) {
      inquiry_.unjudged.insert(posted.operation);
      return;
    }
    inquiry_.violation("no_hang", posted,
                       fmt::format("it was pending for {:.1f} s in which no fault touched its "
                                   "ranks, and no worker kept it waiting",
                                   in_seconds(own_us)));
  }

 private:
  /// `on_room` names no rank, but waits for copies to any.
  [[nodiscard]] RankSet awaited_ranks(Posted posted) const {
    return posted->kind == Call::on_room ? everyone(inquiry_.history.lives.back().rank + 1)
                                         : posted->peers;
  }

  [[nodiscard]] std::vector<Span> waits_for_workers(Posted posted) const {
    if (is_for_a_service(*posted.operation)) return waits_.turns_awaited(posted);
    // If its other half is cancelled, it waits for its own worker's cancel.
    const Micros met_us = posted->tolerated == ErrorCode::cancelled ? never : waits_.met_us(posted);
    std::vector<Span> spans;
    for (const Life& life : inquiry_.history.lives) {
      if (&life != posted.life && !has(awaited_ranks(posted), life.rank)) continue;
      append(spans, within(inquiry_.timeline.lateness(life), posted->posted_us, met_us));
    }
    return spans;
  }

  /// What the large messages that were under way at its receiving end could have cost an operation.
  [[nodiscard]] Micros time_on_the_link_us(Posted posted, Micros end_us) const {
    if (inquiry_.slowest_bytes_per_second == 0) return 0;
    const RankSet receivers =
        posted->kind == Call::receive ? only(posted.life->rank) : awaited_ranks(posted);
    std::uint64_t bytes = 0;
    for (const Operation* send : large_sends_) {
      const bool overlaps =
          send->posted_us < end_us && (!send->done() || send->ready_us > posted->posted_us);
      if (overlaps && (send->peers & receivers) != 0) bytes += send->size;
    }
    return static_cast<Micros>(bytes * second / inquiry_.slowest_bytes_per_second);
  }

  Inquiry& inquiry_;
  Waits waits_;
  std::vector<const Operation*> large_sends_;
};

}  // namespace

void check_hangs(Inquiry& inquiry) {
  HangCheck hangs(inquiry);
  inquiry.for_each_operation([&](Posted posted) {
    if (posted->kind != Call::refused && (posted->style & standing) == 0) hangs.check(posted);
  });
}

}  // namespace landfall::chaos
