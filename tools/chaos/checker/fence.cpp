#include "chaos/checker/fence.hpp"

#include <algorithm>

namespace landfall::chaos {
namespace {

/// A process is in reach when it has run, on a sound link, for long enough to be asked and answer.
constexpr Micros time_to_ask_us = second;
/// A proof that the old process ran is good for this long.
constexpr Micros lease_us = 4 * second;

/// When `life` first heard of a newer process than `old`.
Micros heard_of_successor_us(const Life& life, const Life& old) {
  const Note* joined = old.first(Happening::joined);
  if (joined == nullptr) return never;
  if (life.rank == old.rank)
    return life.number > old.number ? life.time_of(Happening::joined) : never;
  const auto note = std::ranges::find_if(life.notes, [&](const Note& each) {
    return each.peer == old.rank && each.generation > joined->generation;
  });
  return note == life.notes.end() ? never : note->at_us;
}

/// When `other` could not answer `observer`, while it existed.
std::vector<Span> out_of_reach(const Timeline& timeline, const Life& observer, const Life& other) {
  std::vector<Span> spans = timeline.link_troubles(observer.rank, other.rank);
  std::ranges::copy(timeline.pauses(other), std::back_inserter(spans));
  return joined(spans);
}

}  // namespace

Fence::Fence(const Inquiry& inquiry, const Life& observer, const Life& old)
    : inquiry_(inquiry), observer_(observer), old_(old), heard_us_(never) {
  if (observer.rank == old.rank) {
    if (&observer != &old) heard_us_ = 0;
    return;
  }
  const Micros fenced_us = inquiry.timeline.fenced_us(old);
  if (fenced_us == never) return;
  heard_us_ = heard_of_successor_us(observer, old);
  // An observer that has itself been replaced is no longer the rank that the promise is about.
  if (inquiry.timeline.successor_started_us(observer) > fenced_us) {
    joined_us_ = fenced_us + inquiry.clock_error_us;
  }
}

bool Fence::rejects_at(Micros at_us) const {
  if (at_us > heard_us_) return true;
  return at_us > joined_us_ &&
         (!lately_reached_old_process(at_us) || reaches_an_informed_process_at(at_us));
}

bool Fence::lately_reached_old_process(Micros at_us) const {
  const Timeline& timeline = inquiry_.timeline;
  const Micros from_us =
      std::max(timeline.successor_started_us(old_), at_us - lease_us - inquiry_.clock_error_us);
  std::vector<Span> spans = timeline.pauses(old_);
  for (const Outage& outage : timeline.cuts(observer_.rank, old_.rank)) {
    spans.push_back({outage.start_us, outage.end_us});
  }
  return time_outside(joined(spans), from_us, std::min(at_us, timeline.killed_us(old_))) > 0;
}

bool Fence::reaches_an_informed_process_at(Micros at_us) const {
  const Timeline& timeline = inquiry_.timeline;
  const Micros from_us = at_us - time_to_ask_us;
  return std::ranges::any_of(inquiry_.history.lives, [&](const Life& other) {
    return other.rank != observer_.rank && heard_of_successor_us(other, old_) <= joined_us_ &&
           timeline.last_heard_us(other) >= at_us && other.time_of(Happening::closing) > at_us &&
           timeline.successor_started_us(other) > at_us &&
           !overlaps(out_of_reach(timeline, observer_, other), from_us, at_us);
  });
}

}  // namespace landfall::chaos
