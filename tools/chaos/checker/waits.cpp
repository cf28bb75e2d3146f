#include "chaos/checker/waits.hpp"

#include <algorithm>

#include "chaos/record/tags.hpp"

namespace landfall::chaos {
namespace {

/// A message is queued during one turn and handled in the next. The third frees or accepts it.
constexpr int turns_for_a_step = 3;

Tag service_of(const Operation& operation) { return std::min(operation.tag, first_offered_tag); }

/// The turn that was under way at `time_us`. One that is not in the record was timely.
Span turn_at(const Life& life, Micros time_us) {
  const auto turn = std::ranges::lower_bound(life.turns, time_us, {}, &Turn::end_us);
  if (turn != life.turns.end() && turn->start_us <= time_us) return {turn->start_us, turn->end_us};
  return {time_us - timely_turn_us, time_us + timely_turn_us};
}

Span turns_around(const Life& life, Micros step_us) {
  Span span{step_us, step_us};
  for (int turn = 1; turn <= turns_for_a_step; ++turn) {
    const Micros gap_us = turn == turns_for_a_step ? longest_hesitation_us : 1;
    span = {turn_at(life, span.start_us - gap_us).start_us,
            turn_at(life, span.end_us + gap_us).end_us};
  }
  return span;
}

}  // namespace

bool is_for_a_service(const Operation& operation) {
  return operation.kind == Call::send && (operation.tag == plan_tag || is_service(operation.tag));
}

Waits::Waits(const Inquiry& inquiry) : inquiry_(inquiry) {
  inquiry.for_each_operation([&](Posted posted) {
    if (posted->kind != Call::receive) return;
    receives_.emplace(posted->message, posted);
    if (posted->done() && posted->peer != no_peer &&
        (posted->tag == plan_tag || is_service(posted->tag)))
      served_[{posted.life, service_of(*posted.operation)}].push_back(posted.operation);
  });
  for (auto& [service, receives] : served_) std::ranges::sort(receives, {}, &Operation::order);
}

std::vector<Micros> Waits::steps_towards(Posted send, const Life& receiver) const {
  const Micros end_us = inquiry_.end_us(send);
  std::vector<Micros> steps{send->posted_us,
                            std::min(end_us, inquiry_.timeline.recorded_us(receiver))};
  for (const Span& span : inquiry_.timeline.disturbances(*send.life, receiver.rank))
    steps.push_back(span.end_us);
  const auto served = served_.find({&receiver, service_of(*send.operation)});
  if (served == served_.end()) return steps;

  // A service takes its senders in turn. So ahead of this message are its sender's earlier ones,
  // and one of each rival's before each of those.
  RankSet had_their_turn = 0;
  for (const Operation* receive : served->second) {
    if (receive->ready_us < send->posted_us || receive->ready_us > end_us) continue;
    const auto sent = inquiry_.sends.find(receive->message);
    const bool is_own_turn = sent != inquiry_.sends.end() && sent->second.life == send.life &&
                             sent->second->posted_us <= send->posted_us;
    if (is_own_turn || !has(had_their_turn, receive->peer)) steps.push_back(receive->ready_us);
    had_their_turn = is_own_turn ? 0 : had_their_turn | only(receive->peer);
  }
  return steps;
}

std::vector<Span> Waits::turns_awaited(Posted send) const {
  const Micros until_us = std::min(met_us(send), inquiry_.end_us(send));
  std::vector<Span> awaited;
  for (const Life& receiver : inquiry_.history.lives) {
    if (!has(send->peers, receiver.rank)) continue;
    std::vector<Span> needed;
    for (const Micros step_us : steps_towards(send, receiver))
      needed.push_back(turns_around(receiver, step_us));
    for (const Span& span : joined(needed)) {
      append(awaited, within(inquiry_.timeline.lateness(receiver), span.start_us,
                             std::min(span.end_us, until_us)));
    }
  }
  return awaited;
}

Posted Waits::other_half(Posted posted) const {
  if (posted->kind != Call::send && posted->kind != Call::receive) return {};
  const auto& halves = posted->kind == Call::send ? receives_ : inquiry_.sends;
  const auto half = halves.find(posted->message);
  return half == halves.end() ? Posted{} : half->second;
}

Micros Waits::met_us(Posted posted) const {
  const Posted other = other_half(posted);
  if (other.life == nullptr || ((posted->style | other->style) & (offered | subscribed)) != 0)
    return never;
  return std::max(posted->posted_us, other->posted_us);
}

const std::vector<Span>& Waits::rivals_troubles(Posted send) {
  static const std::vector<Span> none;
  const bool has_rivals = (send->style & subscribed) != 0 || send->tag == any_source_tag;
  if (send->kind != Call::send || !has_rivals) return none;
  const auto [known, is_new] = rivals_troubles_.try_emplace({send.life->rank, send->peers});
  if (!is_new) return known->second;
  const Timeline& timeline = inquiry_.timeline;
  std::vector<Span>& spans = known->second;
  for (const Life& receiver : inquiry_.history.lives) {
    if (!has(send->peers, receiver.rank)) continue;
    for (Rank rival = 0; rival <= inquiry_.history.lives.back().rank; ++rival) {
      if (rival == send.life->rank) continue;
      append(spans, timeline.disturbances(receiver, rival));
      for (const Outage& outage : timeline.outages(receiver, rival)) {
        if (!outage.clean) spans.push_back({outage.start_us, outage.end_us});
      }
    }
  }
  for (Span& span : spans)
    span.end_us = std::min(span.end_us, span.start_us + timeline.deadline_us());
  return spans = joined(spans);
}

}  // namespace landfall::chaos
