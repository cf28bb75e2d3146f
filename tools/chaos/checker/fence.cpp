#include "chaos/checker/fence.hpp"

#include <algorithm>

namespace landfall::chaos {
namespace {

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

}  // namespace

Fence::Fence(const Inquiry& inquiry, const Life& observer, const Life& old) : heard_us_(never) {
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

}  // namespace landfall::chaos
