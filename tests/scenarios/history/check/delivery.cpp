// Pairs each successful receive with its send, and checks what each end was told.
#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "history/check/rules.hpp"

namespace landfall::scenario::history {
namespace {

bool may_have_arrived(Request send) {
  return !send->failed() || send->delivery == Delivery::unknown;
}

/// A send succeeds once its receive's callback is queued, and a kill loses the callbacks that have
/// not run. Each of those explains one send whose receive left no record.
class LostCallbacks {
 public:
  explicit LostCallbacks(const Run& run) {
    for (const auto& [id, process] : run.incarnations) {
      if (!process.was_killed()) continue;
      left_.emplace_back(&process, process.header->jobs_pushed - process.header->jobs_run);
    }
  }

  bool explain(Request send) {
    for (auto& [process, left] : left_) {
      if (left > 0 && process->rank == send->peer &&
          send->called_at < process->killed_at + 500 * millisecond &&
          send->queued_at > process->header->joined_at) {
        --left;
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool rank_was_killed(u32 rank) const {
    return std::ranges::any_of(left_, [&](const auto& entry) { return entry.first->rank == rank; });
  }

 private:
  std::vector<std::pair<const Incarnation*, i64>> left_;
};

class StreamCheck {
 public:
  StreamCheck(const Run& run, const Stream& stream, LostCallbacks& lost, Pairs& pairs)
      : run_(run), stream_(stream), sends_(run.sends.of(stream)), lost_(lost), pairs_(pairs) {
    for (std::size_t place = 0; place < sends_.size(); ++place) {
      places_[sends_[place]->payload_id] = place;
    }
  }

  void check() {
    for (const Request arrival : run_.arrivals.of(stream_)) check_arrival(arrival);
    for (const Request send : sends_) check_outcome(send);
    check_order_of_sends();
  }

 private:
  /// A message of under 8 bytes cannot name its send. This takes the next one that fits, and
  /// prefers one that succeeded.
  [[nodiscard]] std::optional<std::size_t> guess_place(Request arrival) const {
    const u64 known_bits = (1ULL << 8 * arrival->size_got) - 1;
    std::optional<std::size_t> found;
    for (std::size_t place = next_place_; place < sends_.size(); ++place) {
      const Request send = sends_[place];
      const bool succeeded_later = send->succeeded() && send->queued_at >= arrival->queued_at;
      const bool fits = may_have_arrived(send) && send->size == arrival->size_got &&
                        (send->payload_id & known_bits) == arrival->payload_id &&
                        send->called_at < arrival->queued_at &&
                        (!send->succeeded() || succeeded_later);
      if (fits && (!found || send->succeeded())) found = place;
      if (succeeded_later) break;
      if (send->called_at > arrival->queued_at && send.owner == sends_.back().owner) break;
    }
    return found;
  }

  [[nodiscard]] std::optional<std::size_t> find_place(Request arrival) const {
    if (arrival->size_got < 8) return guess_place(arrival);
    const auto found = places_.find(arrival->payload_id);
    return found == places_.end() ? std::nullopt : std::optional(found->second);
  }

  void check_arrival(Request arrival) {
    if (arrival->failed()) {
      ++refusals_[{arrival->code, arrival->size_got}];
      if (arrival->code != ErrorCode::too_large) return;
      rule("too_large only for a buffer that is too small", arrival->size_got > arrival->size,
           {arrival});
      return;
    }
    const auto place = find_place(arrival);
    const bool is_genuine = place && sends_[*place]->size == arrival->size_got &&
                            (arrival->names(stream_.from) || arrival->kind == Kind::message);
    if (!rule("a receive holds a send of its source, channel and tag", is_genuine, {arrival})) {
      return;
    }
    const Request send = pairs_[arrival.record] = sends_[*place];
    if (!rule("nothing is delivered twice", taken_.insert(send.record).second, {send, arrival})) {
      return;
    }
    rule("receives enter the queue in the order of sending", *place >= next_place_,
         {arrival, send, previous_});
    next_place_ = std::max(next_place_, *place + 1);
    previous_ = arrival;
    check_pair(send, arrival);
  }

  void check_pair(Request send, Request arrival) const {
    rule("not_delivered is never received", may_have_arrived(send), {send, arrival});
    if (send->ended_with(ErrorCode::peer_lost)) {
      const auto lies_between = [&](const Record* event) {
        return event->event == Event::readmitted && event->peer == stream_.from &&
               event->queued_at > send->queued_at && event->queue_place < arrival->queue_place;
      };
      rule("a new session has nothing left of the old",
           std::ranges::none_of(arrival.owner->events, lies_between), {send, arrival});
    }
    const bool is_to_self = send.owner == arrival.owner;
    if (send->succeeded()) {
      rule("a send succeeds only after its receive is queued",
           is_to_self ? arrival->queue_place < send->queue_place
                      : arrival->queued_at <= send->queued_at,
           {send, arrival});
    }
    for (const auto& [id, other] : run_.incarnations) {
      if (is_to_self || other.rank != stream_.from || other.header->joined_at == 0) continue;
      if (other.header->generation <= send.owner->header->generation) continue;
      rule("nothing from an old incarnation after its successor joined",
           arrival->queued_at < other.header->joined_at, {send, arrival});
    }
  }

  void check_outcome(Request send) {
    if (send->succeeded()) {
      rule("a successful send was received", taken_.contains(send.record) || lost_.explain(send),
           {send});
    }
    if (!send->ended_with(ErrorCode::too_large, ErrorCode::rejected)) return;
    // A subscription is not told of a message that is over its limit.
    const auto is_too_small = [&](Request handler) {
      return send->code == ErrorCode::too_large && handler->kind == Kind::subscription &&
             handler->tag == stream_.tag && handler->size < send->size &&
             handler->called_at < send->queued_at;
    };
    rule("too_large and rejected reach both ends",
         std::ranges::any_of(run_.handlers.of({stream_.to, stream_.channel}), is_too_small) ||
             refusals_[{send->code, send->size}]-- > 0 || lost_.explain(send) ||
             lost_.rank_was_killed(stream_.to),
         {send});
  }

  void check_order_of_sends() const {
    Request previous;
    Request final_failure;
    for (const Request send : sends_) {
      if (!send->completed() || send->code == ErrorCode::cancelled) continue;
      if (previous.owner == send.owner) {
        rule("sends enter the queue in the order of sending",
             previous->queue_place < send->queue_place, {previous, send});
      }
      previous = send;
      if (send->ended_with(ErrorCode::revoked, ErrorCode::closed, ErrorCode::replaced)) {
        final_failure = send;
      } else if (send->succeeded()) {
        rule("no success behind a send that ended with its channel or node",
             final_failure.owner != send.owner, {final_failure, send});
      }
    }
  }

  const Run& run_;
  const Stream stream_;
  const std::span<const Request> sends_;
  LostCallbacks& lost_;
  Pairs& pairs_;
  std::map<u64, std::size_t> places_;  ///< Of each payload among the sends.
  std::size_t next_place_ = 0;
  Request previous_;
  std::set<const Record*> taken_;
  std::map<std::pair<ErrorCode, u64>, i64> refusals_;  ///< That receivers saw, by code and size.
};

}  // namespace

Pairs check_delivery(const Run& run) {
  LostCallbacks lost(run);
  Pairs pairs;
  for (const auto& [stream, sends] : run.sends) StreamCheck(run, stream, lost, pairs).check();
  return pairs;
}

}  // namespace landfall::scenario::history
