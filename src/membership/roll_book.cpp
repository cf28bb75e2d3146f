#include "membership/roll_book.hpp"

#include <algorithm>

namespace landfall::membership {
namespace {

/// A replacement asks ten times a second.
constexpr std::chrono::milliseconds longest_silence_of_a_joiner{1500};

}  // namespace

void RollBook::take(const wire::Member& sender, const wire::ViewReport& report) {
  Line& line = lines_[sender.rank];
  if (line.life != sender.life) line = {sender.life};
  if (report.acknowledgement) line = {sender.life, report.changes, report.acknowledgement};
  questions_.erase(sender.rank);
}

void RollBook::review(Clock::time_point now) {
  std::erase_if(questions_, [&](const auto& each) {
    const auto& [rank, question] = each;
    return now - question.at > longest_silence_of_a_joiner ||
           !job_.holds({.life = question.life, .rank = rank});
  });
  joiners_ = {};
  for (const auto& each : questions_) joiners_.insert(each.first);
}

reply::Roll RollBook::answer(const request::Roll& question, Clock::time_point now) {
  questions_[question.sender.rank] = {question.sender.life, question.changes, now};
  review(now);
  // A holder that the asker has yet to hear of cannot speak for its predecessor.
  reply::Roll roll{.expected = joiners_};
  for (const auto& [rank, each] : questions_) {
    if (each.changes >= question.changes && job_.is_held_since(rank, question.changes))
      roll.joining.insert(rank);
  }
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    const auto& [life, changes, acknowledgement] = lines_[rank];
    if (!job_.is_held_since(rank, question.changes) || job_.roster()[rank].life != life) continue;
    roll.expected.insert(rank);
    if (!acknowledgement || changes < question.changes) continue;
    roll.running.insert(rank);
    if (acknowledgement->are_leases_over) roll.past_all_leases.insert(rank);
    if (acknowledgement->are_silent_leases_over) roll.past_silent_leases.insert(rank);
    roll.revoked_channels = std::max(roll.revoked_channels, acknowledgement->revoked_channels);
  }
  return roll;
}

}  // namespace landfall::membership
