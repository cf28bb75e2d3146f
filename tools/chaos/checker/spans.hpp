#pragma once

#include <vector>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

struct Span {
  Micros start_us = 0;
  Micros end_us = 0;
  Micros excuses_from_us = never;  ///< From when on it is reason enough to lose the peer.
};

void append(std::vector<Span>& spans, const std::vector<Span>& more);

/// Sorts the spans, and makes one of any that lie within `gap_us` of each other.
std::vector<Span> joined(std::vector<Span> spans, Micros gap_us = 0);

/// The part of the time from `start_us` to `end_us` that lies in none of the disjoint `spans`.
Micros time_outside(const std::vector<Span>& spans, Micros start_us, Micros end_us);

/// The parts of `spans` that lie between `start_us` and `end_us`.
std::vector<Span> within(const std::vector<Span>& spans, Micros start_us, Micros end_us);

bool overlaps(const std::vector<Span>& spans, Micros start_us, Micros end_us);

}  // namespace landfall::chaos
