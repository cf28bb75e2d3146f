#include "chaos/checker/inquiry.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace landfall::chaos {
namespace {

std::string_view name_of(Call call) {
  constexpr std::array names{"send",       "receive",           "refused send_copy", "readmit",
                             "collective", "receive_multicast", "on_room",           "publish",
                             "get",        "contribute"};
  return names.at(static_cast<std::size_t>(call) - 1);
}

std::string describe_style(std::uint8_t style) {
  constexpr std::array names{"standing",  "offered",   "copied",
                             "in pieces", "through C", "subscribed"};
  std::string text;
  for (std::size_t bit = 0; bit < names.size(); ++bit) {
    if ((style >> bit & 1) != 0) text += fmt::format(", {}", names.at(bit));
  }
  return text;
}

std::string describe_outcome(const Operation& operation) {
  constexpr std::array deliveries{"delivered", "not_delivered", "unknown"};
  return fmt::format("{} ({}, peer {})", name_of(operation.code),
                     deliveries.at(static_cast<std::size_t>(operation.delivery)), operation.peer);
}

}  // namespace

Micros readmitted_us(const Life& life, Rank peer, Micros after_us) {
  const auto note = std::ranges::find_if(life.notes, [&](const Note& note) {
    return note.kind == Happening::readmitted && note.peer == peer && note.at_us >= after_us;
  });
  return note == life.notes.end() ? never : note->at_us;
}

Inquiry::Inquiry(const History& evidence, Leeway leeway)
    : history(evidence),
      timeline(evidence),
      clock_error_us(leeway.clock_error_us),
      slowest_bytes_per_second(leeway.slowest_bytes_per_second),
      start_us_(evidence.start_us()) {
  for_each_operation([&](Posted posted) {
    if (posted->kind == Call::send) sends.emplace(posted->message, posted);
  });
}

bool Inquiry::was_starved(Rank one, Rank other, Micros at_us) const {
  return std::ranges::any_of(history.lives, [&](const Life& life) {
    if (life.rank != one && life.rank != other) return false;
    std::vector<Span> waits;
    waits.reserve(life.starvations.size());
    for (const Starvation& wait : life.starvations) waits.push_back({wait.start_us, wait.end_us});
    const Micros deadline_us = timeline.deadline_us();
    return time_outside(joined(waits), at_us - deadline_us, at_us) < deadline_us * 6 / 10;
  });
}

void Inquiry::violation(std::string_view rule, Micros at_us, std::string account) {
  verdict.breaches[std::string(rule)].add(at_us, std::move(account));
}

void Inquiry::violation(std::string_view rule, Posted posted, std::string_view account) {
  violation(rule, posted->posted_us, fmt::format("{}: {}", describe(posted), account));
}

std::string Inquiry::describe(Micros time_us) const {
  return fmt::format("{:.4f} s", in_seconds(time_us - start_us_));
}

std::string Inquiry::describe(const Life& life) {
  return fmt::format("process {}.{}", life.rank, life.number);
}

std::string Inquiry::describe(Posted posted) const {
  const Operation& operation = *posted.operation;
  return fmt::format(
      "{}'s {} #{} (ranks {}, channel {}, tag {:#x}, message {:#x}, {} bytes{}), posted at {}, {}",
      describe(*posted.life), name_of(operation.kind), &operation - posted.life->operations.data(),
      fmt::join(ranks_in(operation.peers), " "), operation.channel, operation.tag,
      operation.message, operation.size, describe_style(operation.style),
      describe(operation.posted_us),
      operation.done()
          ? fmt::format("{} at {}", describe_outcome(operation), describe(operation.ready_us))
          : "never completed");
}

}  // namespace landfall::chaos
