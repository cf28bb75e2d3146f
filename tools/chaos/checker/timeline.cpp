#include "chaos/checker/timeline.hpp"

#include <algorithm>

namespace landfall::chaos {
namespace {

/// Two hiccups closer than this count as one, since the first may not have been repaired yet.
constexpr Micros repair_us = 500 * millisecond;

Micros last_time_in(const Life& life) {
  Micros last_us = 0;
  for (const Note& note : life.notes) last_us = std::max(last_us, note.at_us);
  for (const Sample& sample : life.samples) last_us = std::max(last_us, sample.at_us);
  for (const Operation& operation : life.operations) {
    last_us = std::max(last_us, operation.done() ? operation.ready_us : operation.posted_us);
  }
  return last_us;
}

/// One of the contract's figures, as it grows with the process's `peer_timeout`.
Micros scaled(Micros figure_us, const Life& life) {
  constexpr Micros default_timeout_ms = 6'000;
  const Note* started = life.first(Happening::started);
  const Micros timeout_ms = started == nullptr ? 0 : started->generation;
  return figure_us * std::max(timeout_ms, default_timeout_ms) / default_timeout_ms;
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

bool overlaps(const std::vector<Span>& spans, Micros start_us, Micros end_us) {
  return std::ranges::any_of(
      spans, [&](const Span& span) { return span.start_us < end_us && start_us < span.end_us; });
}

// From the last, because a process's fate depends on its successor's.
Timeline::Timeline(const History& history) : history_(history), fates_(history.lives.size()) {
  for (std::size_t index = fates_.size(); index-- > 0;)
    fates_[index] = find_fate(history.lives[index]);
  for (const Life& life : history.lives) {
    deadline_us_ = std::max(deadline_us_, scaled(error_deadline_us, life));
    hiccup_us_ = std::min(hiccup_us_, scaled(longest_hiccup_us, life));
  }
}

Timeline::Fate Timeline::find_fate(const Life& life) const {
  Fate fate{.closing_us = life.time_of(Happening::closing),
            .closed_us = life.time_of(Happening::closed),
            .last_heard_us = last_time_in(life)};
  if (const Life* next = successor(life)) {
    fate.successor_started_us = next->time_of(Happening::started);
    fate.fenced_us = std::min(next->time_of(Happening::joined), fenced_us(*next));
  }
  const Micros started_us = life.time_of(Happening::started);
  for (const Fault& fault : history_.faults) {
    if (!has(fault.ranks, life.rank) || fault.start_us < started_us ||
        fault.start_us >= fate.successor_started_us)
      continue;
    if (fault.kind == Fault::Kind::kill) fate.killed_us = std::min(fate.killed_us, fault.start_us);
    if (fault.kind == Fault::Kind::stop) fate.pauses.push_back({fault.start_us, fault.end_us});
  }
  fate.pauses = joined(fate.pauses);
  return fate;
}

const Life* Timeline::successor(const Life& life) const {
  const std::size_t next = index_of(life) + 1;
  const bool same_rank = next < history_.lives.size() && history_.lives[next].rank == life.rank;
  return same_rank ? &history_.lives[next] : nullptr;
}

std::vector<Span> Timeline::link_troubles(Rank a, Rank b) const {
  std::vector<Span> spans;
  for (const Fault& fault : history_.faults) {
    if (!fault.lies_between(a, b)) continue;
    if (fault.is_cut() || fault.harms_some_connections() || fault.kind == Fault::Kind::reset ||
        fault.kind == Fault::Kind::corrupt) {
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
    const Micros closing_us = fate_of(life).closing_us;
    const Micros closed_us = std::min(fate_of(life).closed_us, killed_us(life));
    if (closing_us < gone_us && (overlaps(spans, closing_us - repair_us, closed_us) ||
                                 observer.time_of(Happening::joined) > closing_us)) {
      gone_us = closing_us;
    }
    if (gone_us != never) spans.push_back({gone_us, fenced_us(life), gone_us});
  }
  spans = joined(spans, repair_us);
  for (Span& span : spans) {
    if (span.end_us - span.start_us < hiccup_us_) continue;
    span.excuses_from_us = std::min(span.excuses_from_us, span.start_us + hiccup_us_);
  }
  return spans;
}

std::vector<Outage> Timeline::cuts(Rank a, Rank b) const {
  std::vector<Outage> cuts;
  for (const Fault& fault : history_.faults) {
    if (!fault.is_cut() || !fault.lies_between(a, b)) continue;
    const bool spares_a_rank = std::ranges::any_of(history_.lives, [&](const Life& life) {
      return !has(fault.ranks | fault.others, life.rank);
    });
    cuts.push_back(
        {.start_us = fault.start_us, .end_us = fault.end_us, .is_of_a_link = spares_a_rank});
  }
  return cuts;
}

std::vector<Outage> Timeline::outages(const Life& observer, Rank peer) const {
  if (peer == observer.rank) return {};
  std::vector<Outage> outages = cuts(observer.rank, peer);
  for (const Life& life : history_.lives) {
    if (life.rank != peer) continue;
    const Micros replaced_us = successor_started_us(life);
    for (const Span& pause : pauses(life)) {
      outages.push_back({pause.start_us, pause.end_us, replaced_us});
    }
    if (killed_us(life) != never) {
      outages.push_back({killed_us(life), never, replaced_us});
    } else if (const Micros closed_us = fate_of(life).closed_us; closed_us != never) {
      outages.push_back({closed_us, never, replaced_us, true});
    }
  }
  return outages;
}

}  // namespace landfall::chaos
