#include <fmt/format.h>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

/// An error and the event that explains it need not enter the ready queue together.
constexpr Micros event_lag_us = second;

void check_count(Inquiry& inquiry, Posted posted, const Note* closed) {
  const int most = posted->kind == Call::refused ? 0 : 1;
  const bool follows_a_callback = is_collective(*posted.operation) || posted->kind == Call::on_room;
  if (closed != nullptr && posted->done() && posted->order > closed->order && !follows_a_callback) {
    inquiry.violation("one_completion", posted, "close had returned by then");
  }
  if (posted->completions > most || (posted->completions < most && closed != nullptr)) {
    inquiry.violation("one_completion", posted,
                      fmt::format("its callback ran {} times", posted->completions));
  }
}

void check_flaws(Inquiry& inquiry, Posted posted) {
  struct Meaning {
    Flaw flaw;
    std::string_view rule;
    std::string_view account;
  };
  static constexpr std::array<Meaning, 6> meanings{{
      {wrong_bytes, "right_bytes", "the buffer does not hold this message"},
      {wrong_size, "right_bytes", "the completion gave another size"},
      {wrong_tag, "right_bytes", "the completion gave another tag"},
      {wrote_outside, "buffer_untouched", "bytes that are not the message's were written"},
      {touched_afterwards, "buffer_untouched", "the buffer changed after the completion"},
      {vague_error, "clear_error", "the error's text lacks what it should name"},
  }};
  for (const Meaning& meaning : meanings) {
    if ((posted->flaws & meaning.flaw) != 0)
      inquiry.violation(meaning.rule, posted, meaning.account);
  }
}

/// Whether the process was told of `kind` about a peer of the operation, in the operation's time.
bool was_told(const Inquiry& inquiry, Posted posted, Happening kind) {
  const Life& life = *posted.life;
  const auto in_time = [&](Micros at_us) {
    return at_us <= posted->ready_us + event_lag_us ||
           time_outside(inquiry.timeline.pauses(life), posted->ready_us, at_us) <= event_lag_us;
  };
  RankSet suspects = only(posted->peer % most_ranks);
  if (kind == Happening::replaced) suspects = ~RankSet{0};
  RankSet told = 0;
  for (const Note& note : life.notes) {
    if (note.kind == kind && in_time(note.at_us)) told |= only(note.peer);
    if (note.kind == Happening::readmitted && note.at_us < posted->posted_us)
      told &= ~only(note.peer);
  }
  const bool died_first =
      life.first(Happening::closing) == nullptr && in_time(inquiry.timeline.recorded_us(life));
  const bool closed_first = in_time(life.time_of(Happening::closing));
  return (told & suspects) != 0 || died_first || closed_first;
}

bool is_explained(const Inquiry& inquiry, Posted posted) {
  if (is_collective(*posted.operation) && blames_peer(*posted.operation))
    return true;  // It has its own check.
  switch (posted->code) {
    case ErrorCode::peer_lost:
      // A rank that left and came back is `ready`, and counts as lost until it is readmitted.
      return was_told(inquiry, posted, Happening::lost) ||
             was_told(inquiry, posted, Happening::ready) ||
             (posted->kind == Call::readmit && was_told(inquiry, posted, Happening::left));
    case ErrorCode::peer_left:
      return was_told(inquiry, posted, Happening::left);
    case ErrorCode::replaced:
      return was_told(inquiry, posted, Happening::replaced);
    case ErrorCode::closed:
      return posted->ready_us >= posted.life->time_of(Happening::closing);
    default:
      return posted->code == posted->expected ||
             (posted->code == posted->tolerated && posted->code != ErrorCode::ok);
  }
}

void check_outcome(Inquiry& inquiry, Posted posted) {
  if (!is_explained(inquiry, posted)) {
    inquiry.violation("explained_outcome", posted,
                      fmt::format("expected {}, and nothing accounts for the difference",
                                  name_of(posted->expected)));
  }
  const bool is_transfer = posted->kind == Call::send || posted->kind == Call::receive;
  if (is_transfer && (posted->ok() || blames_peer(*posted.operation)) &&
      (posted->peer >= most_ranks || !has(posted->peers, posted->peer))) {
    inquiry.violation("explained_outcome", posted, "it names a rank that it did not involve");
  }
  if (posted->kind == Call::send && posted->ok() != (posted->delivery == Delivery::delivered)) {
    inquiry.violation("explained_outcome", posted, "its error and its delivery disagree");
  }
}

}  // namespace

void check_completions(Inquiry& inquiry) {
  for (const Life& life : inquiry.history.lives) {
    const Note* closed = life.first(Happening::closed);
    for (const Operation& operation : life.operations) {
      const Posted posted{&life, &operation};
      check_count(inquiry, posted, closed);
      check_flaws(inquiry, posted);
      if (operation.done()) check_outcome(inquiry, posted);
    }
  }
}

}  // namespace landfall::chaos
