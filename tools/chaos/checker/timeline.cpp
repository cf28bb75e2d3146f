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
  if (!life.turns.empty()) last_us = std::max(last_us, life.turns.back().end_us);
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

bool harms_link(const Fault& fault, Rank a, Rank b) {
  return fault.lies_between(a, b) &&
         (fault.is_cut() || fault.harms_some_connections() || fault.kind == Fault::Kind::reset ||
          fault.kind == Fault::Kind::corrupt);
}

void add_relay(std::vector<Routes::Relay>& relays, Rank rank, Span runs,
               const std::vector<Span>& pauses) {
  for (const Span& pause : pauses) {
    relays.push_back({rank, {runs.start_us, std::min(runs.end_us, pause.start_us)}});
    runs.start_us = std::max(runs.start_us, pause.end_us);
  }
  relays.push_back({rank, runs});
}

}  // namespace

// From the last, because a process's fate depends on its successor's.
Timeline::Timeline(const History& history) : history_(history), fates_(history.lives.size()) {
  for (std::size_t index = fates_.size(); index-- > 0;)
    fates_[index] = find_fate(history.lives[index]);
  for (const Life& life : history.lives) {
    deadline_us_ = std::max(deadline_us_, scaled(error_deadline_us, life));
    hiccup_us_ = std::min(hiccup_us_, scaled(longest_hiccup_us, life));
  }
  find_routes();
}

void Timeline::find_routes() {
  std::vector<Routes::Relay> sure_relays;
  std::vector<Routes::Relay> possible_relays;
  for (const Life& life : history_.lives) {
    const Fate& fate = fate_of(life);
    add_relay(sure_relays, life.rank,
              {life.time_of(Happening::joined),
               std::min({fate.closing_us, fate.killed_us, fate.successor_started_us})},
              fate.pauses);
    add_relay(possible_relays, life.rank,
              {life.time_of(Happening::started), std::min(fate.closed_us, fate.killed_us)},
              fate.pauses);
  }
  std::vector<Fault> possible_breaks;
  std::vector<Fault> sure_breaks;
  for (Fault fault : history_.faults) {
    if (fault.may_stall() || fault.kind == Fault::Kind::corrupt) possible_breaks.push_back(fault);
    fault.start_us += fault.ramp_us;
    fault.end_us -= fault.ramp_us;
    if (fault.is_cut()) sure_breaks.push_back(fault);
  }
  sure_routes_ = Routes(possible_breaks, sure_relays);
  possible_routes_ = Routes(sure_breaks, possible_relays);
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
  for (const Turn& turn : life.turns) {
    if (turn.is_late()) fate.lateness.push_back({turn.start_us, turn.end_us});
  }
  fate.lateness = joined(fate.lateness);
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
    if (harms_link(fault, a, b)) spans.push_back({fault.start_us, fault.end_us});
  }
  return joined(spans);
}

std::vector<Span> Timeline::absences(const Life& observer, Rank peer) const {
  const std::vector<Span> troubles = link_troubles(observer.rank, peer);
  std::vector<Span> spans = pauses(observer);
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
                                 overlaps(troubles, closing_us - repair_us, closed_us) ||
                                 observer.time_of(Happening::joined) > closing_us)) {
      gone_us = closing_us;
    }
    if (gone_us != never) spans.push_back({gone_us, fenced_us(life), gone_us});
  }
  return spans;
}

const std::vector<Span>& Timeline::disturbances(const Life& observer, Rank peer) const {
  const auto [known, is_new] = disturbances_.try_emplace({&observer, peer});
  if (is_new) known->second = find_disturbances(observer, peer);
  return known->second;
}

std::vector<Span> Timeline::find_disturbances(const Life& observer, Rank peer) const {
  if (peer == observer.rank) return pauses(observer);
  std::vector<Span> spans = absences(observer, peer);
  std::vector<Span> cuts;
  std::vector<Span> searches;
  for (const Fault& fault : history_.faults) {
    if (!harms_link(fault, observer.rank, peer)) continue;
    (fault.is_cut() ? cuts : spans).push_back({fault.start_us, fault.end_us});
    searches.push_back({fault.start_us, std::min(fault.end_us, fault.start_us + fault.ramp_us +
                                                                   longest_search_us)});
  }
  for (const Span& cut : cuts) append(spans, sure_routes_.gaps(observer.rank, peer, cut));
  // After anything else that stood between them, the two may have to search again.
  for (const Span& cut : cuts) {
    for (const Span& span : spans) {
      if (cut.start_us < span.end_us && span.end_us < cut.end_us)
        searches.push_back({span.end_us, std::min(cut.end_us, span.end_us + longest_search_us)});
    }
  }
  append(searches, spans);
  std::vector<Span> all = joined(searches, repair_us);
  for (Span& span : all) {
    // A search alone is no reason for a loss.
    if (span.end_us - span.start_us < hiccup_us_ || !overlaps(spans, span.start_us, span.end_us))
      continue;
    span.excuses_from_us = std::min(span.excuses_from_us, span.start_us + hiccup_us_);
  }
  return all;
}

std::vector<Outage> Timeline::outages(const Life& observer, Rank peer) const {
  if (peer == observer.rank) return {};
  std::vector<Outage> outages;
  for (const Span& trouble : link_troubles(observer.rank, peer)) {
    for (const Span& gap : possible_routes_.gaps(observer.rank, peer, trouble))
      outages.push_back({.start_us = gap.start_us, .end_us = gap.end_us, .is_cut = true});
  }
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
