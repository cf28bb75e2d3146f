#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

/// Whether some member closed, was replaced or was apart from another while `part` was pending.
bool group_was_broken(const Inquiry& inquiry, Posted part, Micros began_us) {
  const Micros until_us = part->ready_us + second;
  if (inquiry.timeline.successor_started_us(*part.life) <= until_us) return true;
  return std::ranges::any_of(inquiry.history.lives, [&](const Life& life) {
    const Micros gone_us =
        std::min({life.time_of(Happening::closing), inquiry.timeline.killed_us(life),
                  inquiry.timeline.successor_started_us(life)});
    if (!has(part->peers, life.rank) || inquiry.timeline.fenced_us(life) < began_us - second)
      return false;
    RankSet apart = 0;
    for (const Note& note : life.notes) {
      if (note.at_us > until_us) break;
      if (note.kind == Happening::lost || note.kind == Happening::left) apart |= only(note.peer);
      if (note.kind == Happening::readmitted && note.at_us + inquiry.clock_error_us < began_us) {
        apart &= ~only(note.peer);
      }
    }
    return gone_us <= until_us || (apart & part->peers) != 0;
  });
}

void check_parts(Inquiry& inquiry, const std::vector<Posted>& parts) {
  const Micros began_us =
      std::ranges::min(parts, {}, [](Posted part) { return part->posted_us; })->posted_us;
  for (const Posted part : parts) {
    if (!part->done()) continue;
    RankSet absent = part->peers;
    for (const Posted other : parts) {
      if (other->posted_us <= part->ready_us + inquiry.clock_error_us)
        absent &= ~only(other.life->rank);
    }
    if (part->ok() && part->kind == Call::collective && absent != 0) {
      inquiry.violation("no_false_success", part,
                        fmt::format("ranks {} had not posted", fmt::join(ranks_in(absent), " ")));
    }
    if (!part->ok() && !group_was_broken(inquiry, part, began_us)) {
      inquiry.violation("explained_outcome", part, "no member had lost or left another");
    }
  }
}

}  // namespace

void check_collectives(Inquiry& inquiry) {
  absl::flat_hash_map<MessageId, std::vector<Posted>> collectives;
  inquiry.for_each_operation([&](Posted posted) {
    if (is_collective(*posted.operation)) collectives[posted->message].push_back(posted);
  });
  for (const auto& [id, parts] : collectives) check_parts(inquiry, parts);
}

}  // namespace landfall::chaos
