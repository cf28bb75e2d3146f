#include <fmt/format.h>

#include <algorithm>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

/// Beyond its budgets, a process needs stacks, tables and read buffers.
constexpr std::int64_t memory_allowance_bytes = 16 << 20;

void report(Inquiry& inquiry, std::string_view rule, const Life& life, Micros at_us,
            std::string_view account) {
  inquiry.violation(
      rule, at_us,
      fmt::format("{}, at {}: {}", Inquiry::describe(life), inquiry.describe(at_us), account));
}

void check_ending(Inquiry& inquiry, const Life& life) {
  const Timeline& timeline = inquiry.timeline;
  const Micros closed_us = life.time_of(Happening::closed);
  const Micros last_us = timeline.last_heard_us(life);
  // A process notes a sample every second, so a long silence before its kill is a crash too.
  const bool ran_until_killed =
      timeline.killed_us(life) != never &&
      (life.first(Happening::joined) == nullptr || life.first(Happening::closing) != nullptr ||
       time_outside(timeline.pauses(life), last_us, timeline.killed_us(life)) < longest_hiccup_us);
  if (closed_us == never && !ran_until_killed) {
    report(inquiry, "no_crash", life, last_us,
           life.first(Happening::joined) == nullptr ? "it never joined; see its log"
                                                    : "it crashed or hung; see its log");
  }
  const Micros closing_us = life.time_of(Happening::closing);
  if (closed_us != never &&
      time_outside(timeline.pauses(life), closing_us, closed_us) > timeline.deadline_us()) {
    report(inquiry, "no_hang", life, closing_us,
           fmt::format("close took until {}", inquiry.describe(closed_us)));
  }
}

/// The time for which `life` ran after `fenced_us`, in reach of one rank that knew better.
Micros time_to_be_told_us(const Inquiry& inquiry, const Life& life, Micros fenced_us) {
  const Timeline& timeline = inquiry.timeline;
  const Micros until_us = std::min(life.time_of(Happening::replaced), timeline.recorded_us(life));
  if (until_us <= fenced_us) return 0;
  Micros longest_us = 0;
  for (const Life& other : inquiry.history.lives) {
    if (other.rank == life.rank || other.time_of(Happening::joined) > fenced_us) continue;
    longest_us =
        std::max(longest_us, time_outside(timeline.disturbances(life, other.rank), fenced_us,
                                          std::min(until_us, timeline.last_heard_us(other))));
  }
  return longest_us;
}

void check_succession(Inquiry& inquiry, const Life& life) {
  const Timeline& timeline = inquiry.timeline;
  const Micros told_us = life.time_of(Happening::replaced);
  if (told_us + inquiry.clock_error_us < timeline.successor_started_us(life) && told_us != never) {
    report(inquiry, "told_when_replaced", life, told_us, "it was told so, but had no replacement");
  }
  const Micros fenced_us = timeline.fenced_us(life);
  if (fenced_us == never) return;
  if (time_to_be_told_us(inquiry, life, fenced_us) > error_deadline_us) {
    report(inquiry, "told_when_replaced", life, fenced_us, "it was replaced, and ran on untold");
  }
  const Note* older = life.first(Happening::joined);
  const Note* newer = timeline.successor(life)->first(Happening::joined);
  if (older != nullptr && newer != nullptr && newer->generation <= older->generation) {
    report(inquiry, "old_incarnation", life, fenced_us,
           fmt::format("its generation is {}, and its replacement's {}", older->generation,
                       newer->generation));
  }
}

void check_memory(Inquiry& inquiry, const Life& life) {
  const auto over = std::ranges::find_if(life.samples, [](const Sample& sample) {
    return sample.early_peak_bytes > sample.early_budget_bytes ||
           sample.memory_bytes > sample.allowed_bytes + memory_allowance_bytes;
  });
  if (over == life.samples.end()) return;
  report(inquiry, "memory_budget", life, over->at_us,
         fmt::format("early arrivals peaked at {} of {} bytes, and the process held {} of {} + {}",
                     over->early_peak_bytes, over->early_budget_bytes, over->memory_bytes,
                     over->allowed_bytes, memory_allowance_bytes));
}

}  // namespace

void check_lives(Inquiry& inquiry) {
  for (const Life& life : inquiry.history.lives) {
    check_ending(inquiry, life);
    check_succession(inquiry, life);
    check_memory(inquiry, life);
  }
}

}  // namespace landfall::chaos
