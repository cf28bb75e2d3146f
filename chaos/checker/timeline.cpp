#include "chaos/checker/timeline.hpp"

#include <algorithm>

namespace landfall::chaos {
namespace {

/// Two hiccups closer than this count as one, since the first may not have been repaired yet.
constexpr Micros repair_us = 500 * millisecond;

/// TCP doubles its retransmission timer, so a cut can be felt for twice as long as it lasted.
Micros felt_until_us(const Fault& cut) {
  return cut.end_us + std::min(cut.end_us - cut.start_us, longest_hiccup_us / 2);
}

bool is_cut(const Fault& fault) {
  return fault.kind == Fault::Kind::cut || fault.kind == Fault::Kind::mute;
}

}  // namespace

std::vector<Span> joined(std::vector<Span> spans, Micros gap_us) {
  std::ranges::sort(spans, {}, &Span::start_us);
  std::vector<Span> result;
  for (const Span& span : spans) {
    if (result.empty() || span.start_us > result.back().end_us + gap_us) {
      result.push_back(span);
      continue;
    }
    Span& last = result.back();
    last.end_us = std::max(last.end_us, span.end_us);
    last.mended_us = std::max(last.mended_us, span.mended_us);
    last.excuses_from_us = std::min(last.excuses_from_us, span.excuses_from_us);
  }
  return result;
}

Micros time_outside(const std::vector<Span>& spans, Micros start_us, Micros end_us) {
  Micros outside_us = end_us - start_us;
  for (const Span& span : spans) {
    outside_us -=
        std::max<Micros>(0, std::min(end_us, span.end_us) - std::max(start_us, span.start_us));
  }
  return outside_us;
}

Timeline::Timeline(const History& history) : history_(history) {
  for (const Life& life : history.lives) {
    Micros last_us = 0;
    for (const Note& note : life.notes) last_us = std::max(last_us, note.at_us);
    for (const Sample& sample : life.samples) last_us = std::max(last_us, sample.at_us);
    for (const Operation& operation : life.operations) {
      last_us = std::max(last_us, operation.done() ? operation.ready_us : operation.posted_us);
    }
    last_heard_us_.push_back(last_us);
  }
}

const Life* Timeline::successor(const Life& life) const {
  const std::size_t next = index_of(life) + 1;
  const bool same_rank = next < history_.lives.size() && history_.lives[next].rank == life.rank;
  return same_rank ? &history_.lives[next] : nullptr;
}

Micros Timeline::successor_started_us(const Life& life) const {
  const Life* next = successor(life);
  return next == nullptr ? never : next->time_of(Happening::started);
}

Micros Timeline::fenced_us(const Life& life) const {
  const Life* next = successor(life);
  if (next == nullptr) return never;
  return std::min(next->time_of(Happening::joined), fenced_us(*next));
}

Micros Timeline::last_heard_us(const Life& life) const { return last_heard_us_[index_of(life)]; }

bool Timeline::strikes(const Fault& fault, Fault::Kind kind, const Life& life) const {
  return fault.kind == kind && has(fault.ranks, life.rank) &&
         life.time_of(Happening::started) <= fault.start_us &&
         fault.start_us < successor_started_us(life);
}

Micros Timeline::killed_us(const Life& life) const {
  Micros killed_us = never;
  for (const Fault& fault : history_.faults) {
    if (strikes(fault, Fault::Kind::kill, life)) killed_us = std::min(killed_us, fault.start_us);
  }
  return killed_us;
}

std::vector<Span> Timeline::pauses(const Life& life) const {
  std::vector<Span> spans;
  for (const Fault& fault : history_.faults) {
    if (strikes(fault, Fault::Kind::stop, life)) spans.push_back({fault.start_us, fault.end_us});
  }
  return joined(spans);
}

std::vector<Span> Timeline::link_troubles(Rank a, Rank b) const {
  std::vector<Span> spans;
  for (const Fault& fault : history_.faults) {
    if (!fault.lies_between(a, b)) continue;
    if (is_cut(fault)) spans.push_back({fault.start_us, felt_until_us(fault), never, fault.end_us});
    if (fault.kind == Fault::Kind::reset || fault.kind == Fault::Kind::corrupt) {
      spans.push_back({fault.start_us, fault.end_us});
    }
  }
  return joined(spans);
}

std::vector<Span> Timeline::disturbances(const Life& observer, Rank peer) const {
  std::vector<Span> spans = link_troubles(observer.rank, peer);
  std::ranges::copy(pauses(observer), std::back_inserter(spans));
  if (peer == observer.rank) return joined(spans);
  for (const Life& life : history_.lives) {
    if (life.rank != peer) continue;
    for (const Span& pause : pauses(life)) {
      spans.push_back({pause.start_us, std::min(pause.end_us, fenced_us(life))});
    }
    Micros gone_us = std::min(killed_us(life), successor_started_us(life));
    // A clean close is no excuse for a loss, unless the farewell could not get through.
    const Micros closing_us = life.time_of(Happening::closing);
    const Micros closed_us = std::min(life.time_of(Happening::closed), killed_us(life));
    if (closing_us < gone_us && (overlaps(joined(spans), closing_us - repair_us, closed_us) ||
                                 observer.time_of(Happening::joined) > closing_us)) {
      gone_us = closing_us;
    }
    if (gone_us != never) spans.push_back({gone_us, fenced_us(life), gone_us});
  }
  spans = joined(spans, repair_us);
  for (Span& span : spans) {
    if (span.end_us - span.start_us < longest_hiccup_us) continue;
    span.excuses_from_us = std::min(span.excuses_from_us, span.start_us + longest_hiccup_us);
  }
  return spans;
}

std::vector<Outage> Timeline::outages(const Life& observer, Rank peer) const {
  std::vector<Outage> outages;
  if (peer == observer.rank) return outages;
  for (const Fault& fault : history_.faults) {
    if (is_cut(fault) && fault.lies_between(observer.rank, peer)) {
      outages.push_back({fault.start_us, fault.end_us});
    }
  }
  for (const Life& life : history_.lives) {
    if (life.rank != peer) continue;
    const Micros replaced_us = successor_started_us(life);
    for (const Span& pause : pauses(life)) {
      outages.push_back({pause.start_us, pause.end_us, replaced_us});
    }
    if (killed_us(life) != never) {
      outages.push_back({killed_us(life), never, replaced_us});
    } else if (const Micros closed_us = life.time_of(Happening::closed); closed_us != never) {
      outages.push_back({closed_us, never, replaced_us, true});
    }
  }
  return outages;
}

}  // namespace landfall::chaos
