// A fault of the network may doom nothing, so no error can be demanded. But a message that its
// receiver is ready for must move or fail, and where there is a detour it must move.

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "chaos/checker/waits.hpp"

namespace landfall::chaos {
namespace {

/// Larger than any record of the workload.
constexpr std::uint32_t tile_bytes = 256 << 10;
/// For the round trips between the end of a fault and the first bytes that the records can show.
constexpr Micros time_to_finish_us = second;

/// A message has arrived, or more of one has.
struct Progress {
  Micros at_us = 0;
  std::uint32_t size = 0;
  const Operation* arrival = nullptr;

  /// Records can go on passing beside a tile that is stuck, so they are no progress for it.
  [[nodiscard]] bool counts_for(const Operation& send) const {
    const std::uint32_t least = send.size <= tile_bytes ? surely_a_record_bytes : tile_bytes;
    return send.size <= surely_a_record_bytes || size > least ||
           (arrival != nullptr && arrival->tag == send.tag && arrival->channel == send.channel);
  }
};

class StallCheck {
 public:
  explicit StallCheck(Inquiry& inquiry)
      : inquiry_(inquiry), timeline_(inquiry.timeline), waits_(inquiry) {
    for (const Life& life : inquiry.history.lives) {
      for (const Operation& each : life.operations) {
        if (each.kind == Call::receive && each.ok())
          progress_[{&life, each.peer}].push_back({each.ready_us, each.size, &each});
      }
      for (const Growth& growth : life.growths)
        progress_[{&life, growth.source}].push_back({growth.at_us, growth.size});
    }
    for (auto& [pair, steps] : progress_) std::ranges::sort(steps, {}, &Progress::at_us);
  }

  void check(Posted send) {
    if (inquiry_.end_us(send) - send->posted_us <= longest_search_us) return;
    const Posted receive = waits_.other_half(send);
    const Life* const receiver = receive.life != nullptr ? receive.life : receiver_of(send);
    if (receiver == nullptr) return;
    const Micros until_us =
        std::min(inquiry_.end_us(send), receive.life != nullptr && !receive->ok()
                                            ? inquiry_.end_us(receive)
                                            : timeline_.recorded_us(*receiver));
    const Micros met_us = waits_.met_us(send);
    if (met_us != never) check_wait({send, receiver, {met_us, until_us}});
    if (!is_for_a_service(*send.operation)) return;
    const std::vector<Span>& rivals = waits_.rivals_troubles(send);
    std::vector<Span> unready = waits_.turns_awaited(send);
    append(unready, rivals);
    check_wait(
        {send, receiver, {send->posted_us, std::min(met_us, until_us)}, joined(unready), rivals});
  }

 private:
  struct Wait {
    Posted send;
    const Life* receiver = nullptr;
    Span span;
    std::vector<Span> unready{};  ///< When a service may have had no place for the message.
    std::vector<Span> rivals{};   ///< The part of that which needs no late worker to explain it.
  };

  /// The process that held the rank when `send` was posted.
  [[nodiscard]] const Life* receiver_of(Posted send) const {
    const auto life = std::ranges::find_if(inquiry_.history.lives, [&](const Life& each) {
      return has(send->peers, each.rank) && each.time_of(Happening::joined) <= send->posted_us &&
             send->posted_us < timeline_.fenced_us(each);
    });
    return life == inquiry_.history.lives.end() ? nullptr : &*life;
  }

  void check_wait(const Wait& wait) {
    if (wait.span.end_us - wait.span.start_us <= longest_search_us) return;
    for (const Fault& fault : inquiry_.history.faults) {
      if (!fault.may_stall() || !fault.lies_between(wait.send.life->rank, wait.receiver->rank))
        continue;
      Micros quiet_since_us = std::max(wait.span.start_us, fault.start_us + fault.ramp_us);
      if (quiet_since_us > std::min(fault.end_us, wait.span.end_us)) continue;
      for (const Span& span : interruptions(wait)) {
        if (quiet_since_us > fault.end_us) break;
        if (span.start_us - quiet_since_us > longest_search_us &&
            reports(wait, fault, {quiet_since_us, span.start_us})) {
          return;
        }
        quiet_since_us = std::max(quiet_since_us, span.end_us);
      }
    }
  }

  bool reports(const Wait& wait, const Fault& fault, Span quiet) {
    const Micros quiet_us = time_outside(wait.unready, quiet.start_us, quiet.end_us);
    const Micros finish_us = quiet.end_us > fault.end_us
                                 ? std::min(time_to_finish_us, fault.end_us - quiet.start_us)
                                 : 0;
    const Micros allowed_us = finish_us + time_on_the_link_us(wait.send) + inquiry_.clock_error_us;
    const bool is_stall = quiet_us > timeline_.deadline_us() + allowed_us;
    const Micros limit_us =
        std::min(timeline_.deadline_us(), time_for_a_detour_us(wait, fault, quiet)) + allowed_us;
    if (quiet_us <= limit_us) {
      if (time_outside(wait.rivals, quiet.start_us, quiet.end_us) > limit_us)
        inquiry_.unjudged.insert(wait.send.operation);
      return false;
    }
    inquiry_.violation(
        is_stall ? "no_stall" : "takes_a_detour", wait.send,
        fmt::format("its receiver was ready, but it neither moved nor failed for {:.1f} s from {}, "
                    "after a {}{}",
                    in_seconds(quiet_us), inquiry_.describe(quiet.start_us), name_of(fault.kind),
                    fault.detail.empty() ? "" : " (" + fault.detail + ")"));
    return true;
  }

  /// `never` unless there surely was one. Any other fault may take away the relay that the pair
  /// had chosen, and a search on busy hosts may pass it over, so these allow for a second search.
  [[nodiscard]] Micros time_for_a_detour_us(const Wait& wait, const Fault& fault,
                                            Span quiet) const {
    if (fault.harms_some_connections() ||
        !timeline_.surely_had_a_route(wait.send.life->rank, wait.receiver->rank, quiet)) {
      return never;
    }
    const bool may_search_again =
        overlaps(timeline_.lateness(*wait.send.life), quiet.start_us, quiet.end_us) ||
        overlaps(timeline_.lateness(*wait.receiver), quiet.start_us, quiet.end_us) ||
        std::ranges::any_of(inquiry_.history.faults, [&](const Fault& other) {
          return quiet.start_us < other.start_us && other.start_us < quiet.end_us;
        });
    return longest_search_us + (may_search_again ? usual_search_us : 0);
  }

  [[nodiscard]] Micros time_on_the_link_us(Posted send) const {
    const std::uint64_t rate = inquiry_.slowest_bytes_per_second;
    return rate == 0 ? 0 : static_cast<Micros>(std::uint64_t{send->size} * second / rate);
  }

  /// What starts the count again: progress, and what `error_deadline` judges. And the wait's end.
  std::vector<Span> interruptions(const Wait& wait) {
    const Life* const sender = wait.send.life;
    std::vector<Span> spans{{wait.span.end_us, never}};
    const std::vector<Progress>& steps = progress_[{wait.receiver, sender->rank}];
    for (auto step = std::ranges::lower_bound(steps, wait.span.start_us, {}, &Progress::at_us);
         step != steps.end() && step->at_us < wait.span.end_us; ++step) {
      if (step->counts_for(*wait.send.operation)) spans.push_back({step->at_us, step->at_us});
    }
    for (const auto& [one, other] :
         {std::pair(sender, wait.receiver), std::pair(wait.receiver, sender)}) {
      for (const Outage& outage : timeline_.outages(*one, other->rank)) {
        // The loss of the last route is a new fault, but the route's return starts nothing again.
        const Micros end_us = std::min(outage.end_us, outage.replaced_us);
        const Micros within_us =
            std::min(end_us, wait.span.end_us) - std::max(outage.start_us, wait.span.start_us);
        const bool counts =
            outage.is_cut && within_us <= timeline_.deadline_us() + inquiry_.clock_error_us;
        spans.push_back({outage.start_us, counts ? outage.start_us : end_us});
      }
      spans.push_back({timeline_.successor_started_us(*other), never});
    }
    return joined(spans);
  }

  Inquiry& inquiry_;
  const Timeline& timeline_;
  Waits waits_;
  /// By the receiving process and the sending rank, in order of time.
  std::map<std::pair<const Life*, Rank>, std::vector<Progress>> progress_;
};

/// It waits for the peer to ask too, so only the time in which both had asked counts.
void check_readmit(Inquiry& inquiry, Posted readmit, const std::vector<Posted>& answers) {
  const Timeline& timeline = inquiry.timeline;
  Micros waited_us = 0;
  for (const Posted answer : answers) {
    const Micros start_us = std::max(readmit->posted_us, answer->posted_us);
    const Micros end_us = std::min(inquiry.end_us(readmit), inquiry.end_us(answer));
    if (start_us >= end_us) continue;
    std::vector<Span> pauses = timeline.pauses(*readmit.life);
    append(pauses, timeline.pauses(*answer.life));
    waited_us += time_outside(joined(pauses), start_us, end_us);
  }
  if (waited_us <= timeline.deadline_us() + inquiry.clock_error_us) return;
  inquiry.violation(
      "no_stall", readmit,
      fmt::format("the peer had asked too, but it neither succeeded nor failed for {:.1f} s",
                  in_seconds(waited_us)));
}

}  // namespace

void check_stalls(Inquiry& inquiry) {
  if (std::ranges::none_of(inquiry.history.faults, &Fault::may_stall)) return;
  StallCheck stalls(inquiry);
  std::map<std::pair<RankSet, RankSet>, std::vector<Posted>> readmits;
  inquiry.for_each_operation([&](Posted posted) {
    if (posted->kind == Call::send) stalls.check(posted);
    if (posted->kind == Call::readmit)
      readmits[{only(posted.life->rank), posted->peers}].push_back(posted);
  });
  inquiry.for_each_operation([&](Posted posted) {
    if (posted->kind == Call::readmit)
      check_readmit(inquiry, posted, readmits[{posted->peers, only(posted.life->rank)}]);
  });
}

}  // namespace landfall::chaos
