#include "chaos/checker/spans.hpp"

#include <algorithm>

namespace landfall::chaos {

void append(std::vector<Span>& spans, const std::vector<Span>& more) {
  spans.insert(spans.end(), more.begin(), more.end());
}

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

std::vector<Span> within(const std::vector<Span>& spans, Micros start_us, Micros end_us) {
  std::vector<Span> parts;
  for (const Span& span : spans) {
    const Span part{std::max(start_us, span.start_us), std::min(end_us, span.end_us)};
    if (part.start_us < part.end_us) parts.push_back(part);
  }
  return parts;
}

bool overlaps(const std::vector<Span>& spans, Micros start_us, Micros end_us) {
  return std::ranges::any_of(
      spans, [&](const Span& span) { return span.start_us < end_us && start_us < span.end_us; });
}

}  // namespace landfall::chaos
