// A fault of single connections may doom nothing, so no error can be demanded. But a message whose
// two ends are posted must move or fail.

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

/// A larger message may have to be pulled.
constexpr std::uint32_t surely_a_record_bytes = 128 << 10;
/// Larger than any record of the workload.
constexpr std::uint32_t tile_bytes = 256 << 10;
/// No process of the workload announces a message of this size before it sends it.
constexpr std::uint32_t one_step_bytes = 1 << 10;
/// For the round trips that follow progress, when a full budget has made it announce one after all.
constexpr Micros time_to_finish_us = second;

/// The receives that one process has had from one rank.
using Arrivals = std::vector<const Operation*>;

/// Records can go on passing beside a tile that is stuck, so they are no progress for it.
bool shows_progress(const Operation& arrival, const Operation& send) {
  const std::uint32_t least = send.size <= tile_bytes ? surely_a_record_bytes : tile_bytes;
  return send.size <= surely_a_record_bytes || arrival.size > least ||
         (arrival.tag == send.tag && arrival.channel == send.channel);
}

class StallCheck {
 public:
  explicit StallCheck(Inquiry& inquiry) : inquiry_(inquiry) {
    inquiry.for_each_operation([&](Posted posted) {
      if (posted->kind == Call::receive && posted->ok())
        arrivals_[{posted.life, posted->peer}].push_back(posted.operation);
    });
  }

  void check(Posted send, Posted receive) {
    const Micros from_us = std::max(send->posted_us, receive->posted_us);
    const Micros until_us = receive->ok() ? end_of(send) : std::min(end_of(send), end_of(receive));
    if (until_us - from_us <= limit_us()) return;
    for (const Fault& fault : inquiry_.history.faults) {
      if (!fault.may_stall() || !fault.lies_between(send.life->rank, receive.life->rank)) {
        continue;
      }
      Micros quiet_since_us = std::max(from_us, fault.start_us);
      std::vector<Span> spans = interruptions(send, receive, until_us);
      // The fault's end lets announcements and chunks through, which the records cannot show.
      if (!goes_in_one_step(send, fault.end_us)) spans.push_back({fault.end_us, fault.end_us});
      for (const Span& span : joined(spans)) {
        if (quiet_since_us > fault.end_us || quiet_since_us >= until_us) break;
        const Micros quiet_us = span.start_us - quiet_since_us;
        const Micros finish_us = span.start_us > fault.end_us
                                     ? std::min(time_to_finish_us, fault.end_us - quiet_since_us)
                                     : 0;
        if (quiet_us > limit_us() + time_on_the_link_us(send) + finish_us) {
          return inquiry_.violation(
              "no_stall", send,
              fmt::format("its receive was posted, but it neither moved nor failed for {:.1f} s "
                          "from {}, after a {} ({})",
                          in_seconds(quiet_us), inquiry_.describe(quiet_since_us),
                          name_of(fault.kind), fault.detail));
        }
        quiet_since_us = std::max(quiet_since_us, span.end_us);
      }
    }
  }

 private:
  [[nodiscard]] Micros limit_us() const {
    return inquiry_.timeline.deadline_us() + inquiry_.clock_error_us;
  }

  [[nodiscard]] Micros end_of(Posted posted) const {
    return posted->done() ? posted->ready_us : inquiry_.timeline.last_heard_us(*posted.life);
  }

  [[nodiscard]] Micros time_on_the_link_us(Posted send) const {
    const std::uint64_t rate = inquiry_.slowest_bytes_per_second;
    return rate == 0 ? 0 : static_cast<Micros>(std::uint64_t{send->size} * second / rate);
  }

  /// Whether that holds for the message, and for all that it waits behind at that time.
  [[nodiscard]] bool goes_in_one_step(Posted send, Micros at_us) const {
    return std::ranges::none_of(send.life->operations, [&](const Operation& other) {
      return other.size > one_step_bytes && other.peer == send->peer && other.tag == send->tag &&
             other.channel == send->channel && other.posted_us <= send->posted_us &&
             end_of({send.life, &other}) > at_us;
    });
  }

  /// What starts the count again: progress, and what other rules judge. And the end of the wait.
  std::vector<Span> interruptions(Posted send, Posted receive, Micros until_us) {
    std::vector<Span> spans{{until_us, never}};
    for (const Operation* arrival : arrivals_[{receive.life, send.life->rank}]) {
      if (shows_progress(*arrival, *send.operation))
        spans.push_back({arrival->ready_us, arrival->ready_us});
    }
    for (const auto& [one, other] : {std::pair(send, receive), std::pair(receive, send)}) {
      for (const Outage& outage : inquiry_.timeline.outages(*one.life, other.life->rank))
        spans.push_back({outage.start_us, std::min(outage.end_us, outage.replaced_us)});
    }
    return spans;
  }

  Inquiry& inquiry_;
  std::map<std::pair<const Life*, Rank>, Arrivals> arrivals_;
};

}  // namespace

void check_stalls(Inquiry& inquiry) {
  if (std::ranges::none_of(inquiry.history.faults, &Fault::may_stall)) return;
  StallCheck stalls(inquiry);
  inquiry.for_each_operation([&](Posted receive) {
    // Those may have been busy with other messages, or have been accepted late.
    if (receive->kind != Call::receive || (receive->style & (standing | offered | subscribed)) != 0)
      return;
    if (const auto send = inquiry.sends.find(receive->message); send != inquiry.sends.end())
      stalls.check(send->second, receive);
  });
}

}  // namespace landfall::chaos
