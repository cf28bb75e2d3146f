#include <fmt/format.h>

#include <algorithm>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

/// A fault between the process and the rank `other`, in the session that the loss ends.
bool follows_a_fault(const Inquiry& inquiry, const Life& life, const Note& loss, Rank other) {
  const std::vector<Span>& spans = inquiry.timeline.disturbances(life, other);
  return std::ranges::any_of(spans, [&](const Span& span) {
    return loss.at_us + inquiry.clock_error_us >= span.excuses_from_us &&
           time_outside(spans, span.end_us, loss.at_us) <= inquiry.timeline.deadline_us() &&
           readmitted_us(life, loss.peer, span.end_us + inquiry.clock_error_us) >= loss.at_us;
  });
}

/// Only a majority goes on, so the rest lose each other too, but for that reason alone.
bool follows_the_loss_of_a_majority(const Inquiry& inquiry, const Life& life, const Note& loss) {
  if (std::string_view(loss.cause.data()).find("hears no majority") == std::string_view::npos)
    return false;
  const Rank size = inquiry.history.lives.back().rank + 1;
  Rank apart = 0;
  for (Rank other = 0; other < size; ++other)
    apart += other != life.rank && follows_a_fault(inquiry, life, loss, other) ? 1 : 0;
  return 2 * apart >= size;
}

/// Two processes' first losses of each other are of one session, even if one of them only learns
/// that it began after the other has given it up.
bool ends_first_session_with(const Life& life, const Life& other, const Note& loss) {
  const Note* joined = other.first(Happening::joined);
  const auto first = std::ranges::find_if(life.notes, [&](const Note& note) {
    return note.kind == Happening::lost && note.peer == loss.peer &&
           note.generation == loss.generation;
  });
  return joined != nullptr && joined->generation == loss.generation && &*first == &loss &&
         readmitted_us(other, life.rank, 0) >= loss.at_us;
}

/// A session that one end has given up is over at the other too. The first loss is judged alone.
bool follows_the_peers_loss(const Inquiry& inquiry, const Life& life, const Note& loss) {
  const Note* joined = life.first(Happening::joined);
  for (const Life& other : inquiry.history.lives) {
    if (other.rank != loss.peer || joined == nullptr) continue;
    for (const Note& note : other.notes) {
      if (note.kind == Happening::lost && note.peer == life.rank &&
          note.generation == joined->generation && note.at_us < loss.at_us &&
          (readmitted_us(life, loss.peer, note.at_us + inquiry.clock_error_us) >= loss.at_us ||
           ends_first_session_with(life, other, loss))) {
        return true;
      }
    }
  }
  return false;
}

void check_cause(Inquiry& inquiry, const Life& life, const Note& loss) {
  if (loss.at_us >= inquiry.timeline.successor_started_us(life) ||
      follows_a_fault(inquiry, life, loss, loss.peer) ||
      follows_the_loss_of_a_majority(inquiry, life, loss) ||
      follows_the_peers_loss(inquiry, life, loss)) {
    return;
  }
  if (inquiry.was_starved(life.rank, loss.peer, loss.at_us)) {
    ++inquiry.verdict.unjudged_waits;
    return;
  }
  inquiry.violation(
      "healthy_pair", loss.at_us,
      fmt::format("{} lost rank {} at {} (\"{}\"), with nothing worse than a hiccup between them",
                  Inquiry::describe(life), loss.peer, inquiry.describe(loss.at_us),
                  loss.cause.data()));
}

void check_departure(Inquiry& inquiry, const Life& life, const Note& left) {
  const bool did_close = std::ranges::any_of(inquiry.history.lives, [&](const Life& other) {
    const Note* joined = other.first(Happening::joined);
    return other.rank == left.peer && joined != nullptr && joined->generation == left.generation &&
           other.time_of(Happening::closing) <= left.at_us + inquiry.clock_error_us;
  });
  if (did_close) return;
  inquiry.violation(
      "healthy_pair", left.at_us,
      fmt::format("{} heard at {} that rank {} (generation {}) had left, but it had not",
                  Inquiry::describe(life), inquiry.describe(left.at_us), left.peer,
                  left.generation));
}

/// The workload readmits every peer that it can, so a pair that stays apart is stuck.
void check_reunion(Inquiry& inquiry, const Life& life, const Note& parting) {
  const Timeline& timeline = inquiry.timeline;
  const Micros until_us = std::min({readmitted_us(life, parting.peer, parting.at_us),
                                    timeline.recorded_us(life), timeline.fenced_us(life)});
  if (until_us - parting.at_us <= hang_us) return;
  for (const Life& other : inquiry.history.lives) {
    if (other.rank != parting.peer) continue;
    const Micros start_us = std::max(parting.at_us, other.time_of(Happening::joined));
    const Micros end_us =
        std::min({until_us, timeline.last_heard_us(other), timeline.fenced_us(other)});
    std::vector<Span> spans = timeline.disturbances(life, parting.peer);
    if (time_outside(spans, start_us, end_us) <= hang_us) continue;
    // Each end asks from its worker.
    append(spans, timeline.lateness(life));
    append(spans, timeline.lateness(other));
    const Micros calm_us = time_outside(joined(spans), start_us, end_us);
    if (calm_us <= hang_us) {
      ++inquiry.verdict.unjudged_waits;
      continue;
    }
    inquiry.violation(
        "readmission", parting.at_us,
        fmt::format("{} parted from rank {} at {}, and was still apart from {} after "
                    "{:.1f} s without a fault",
                    Inquiry::describe(life), parting.peer, inquiry.describe(parting.at_us),
                    Inquiry::describe(other), in_seconds(calm_us)));
  }
}

}  // namespace

void check_losses(Inquiry& inquiry) {
  for (const Life& life : inquiry.history.lives) {
    for (const Note& note : life.notes) {
      if (note.kind != Happening::lost && note.kind != Happening::left) continue;
      (note.kind == Happening::lost ? check_cause : check_departure)(inquiry, life, note);
      check_reunion(inquiry, life, note);
    }
  }
}

}  // namespace landfall::chaos
