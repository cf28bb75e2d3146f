#include "membership/last_copies.hpp"

#include <absl/container/flat_hash_set.h>

#include <utility>

#include "membership/arbiter.hpp"

namespace landfall::membership {

bool LastCopies::is_of_the_last(const wire::KeptCopies& copies) const {
  const std::optional<Checkpoint>& last = job_.checkpoint();
  return last && last->view == copies.view && last->number == copies.number;
}

void LastCopies::take(const wire::Member& sender, wire::ViewReport& report, Clock::time_point now,
                      Clock::time_point awake) {
  Holder& holder = holders_[sender.rank];
  const Clock::duration timeout = std::chrono::milliseconds(report.peer_timeout_ms);
  first_report_at_ = first_report_at_.value_or(awake);
  const Clock::duration silence = awake - holder.silent_since.value_or(*first_report_at_);
  if (silence >= longest_silence + time_for_the_crowd(job_.size()))
    holder.counts_from = now + wire::time_to_return(timeout);
  holder.silent_since = awake;
  holder.life = sender.life;
  holder.heard_at = now;
  holder.copies = std::exchange(report.copies, {}).value_or(wire::KeptCopies{});
  if (report.is_over) ended_view_ = std::max(ended_view_, report.view);
  if (!is_of_the_last(holder.copies)) return;
  // Not every rank may have heard that the folder has them.
  if (!is_of_the_last(known_) || holder.copies.all_parts == 0)
    known_ = {holder.copies.view, holder.copies.number, holder.copies.all_parts};
  longest_timeout_ = std::max(longest_timeout_, timeout);
}

bool LastCopies::misses_a_part(Clock::time_point now, const Roster& going) const {
  if (!is_of_the_last(known_)) return false;
  wire::RankSet left_out;
  for (const wire::Member& process : going) left_out.insert(process.rank);
  absl::flat_hash_set<std::uint32_t> kept;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    const Holder& holder = holders_[rank];
    if (job_.holds({.life = holder.life, .rank = rank}) && !left_out.contains(rank) &&
        holder.heard_at > now - longest_silence && now >= holder.counts_from &&
        is_of_the_last(holder.copies))
      kept.insert(holder.copies.parts.begin(), holder.copies.parts.end());
  }
  return kept.size() < known_.all_parts;
}

bool LastCopies::may_miss_a_part(Clock::time_point now) const {
  const bool is_untold = job_.checkpoint() && !job_.is_past_its_work() && job_.is_view_whole() &&
                         ended_view_ < job_.view().number;
  return is_untold || misses_a_part(now);
}

bool LastCopies::hold_back(const Entry& entry, Clock::time_point now) {
  if (entry.kind == Entry::Kind::view) last_due_at_.reset();
  if (entry.kind != Entry::Kind::retire || entry.number != Entry::unknown ||
      !misses_a_part(now, entry.members))
    return false;
  if (!last_due_at_ || now - *last_due_at_ > longest_silence) due_since_ = now;
  last_due_at_ = now;
  return now - due_since_ < longest_outage(longest_timeout_);
}

}  // namespace landfall::membership
