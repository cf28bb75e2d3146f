#include "chaos/checker/waits.hpp"

#include <algorithm>

#include "chaos/record/tags.hpp"

namespace landfall::chaos {

Waits::Waits(const Inquiry& inquiry) : inquiry_(inquiry) {
  inquiry.for_each_operation([&](Posted posted) {
    if (posted->kind == Call::receive) receives_.emplace(posted->message, posted);
  });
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
