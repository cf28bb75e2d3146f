#include "bootstrap/join/attendance.hpp"

#include <algorithm>

#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {

void Attendance::note_caller(Rank rank) {
  note(rank, came);
  const auto contact = contacts_.find(rank);
  if (contact != contacts_.end() && contact->second.unanswered_since)
    contact->second.has_called_since_failure = true;
}

void Attendance::note_outcome(Rank rank, const Outcome& outcome) {
  if (outcome.is(wire::Verdict::accepted) || outcome.is(wire::Verdict::joining)) {
    note(rank, came);
    const auto theirs = outcome.message.enclosed<std::uint8_t>();
    if (theirs.size() == signs_.size())
      std::ranges::transform(signs_, theirs, signs_.begin(), std::bit_or{});
  }
  Contact& contact = contacts_[rank];
  // Its script may come to this stage yet, so it is like a rank that has not started.
  if (outcome.problem.find(wire::in_another_stage) != std::string::npos) {
    contact = {.problem = outcome.problem};
    return;
  }
  // Keep a report of a mismatched job. Once that rank exits, later calls show only a refusal.
  if (outcome.result == Result::answered || contact.result != Result::foreign) {
    contact.result = outcome.result;
    contact.problem = outcome.problem;
  }
  contact.was_reached |= outcome.result >= Result::silent;
  const auto now = Clock::now();
  if (outcome.result == Result::answered) {
    note(rank, took_a_call);
    contact.unanswered_since.reset();
  } else if (outcome.result != Result::unlisted) {
    if (contact.has_called_since_failure && !contact.was_reached) note(rank, missed_a_call);
    contact.unanswered_since = contact.unanswered_since.value_or(now);
  }
  if (!cannot_come(contact, rank, outcome)) return contact.failing_since.reset();
  const auto since = contact.failing_since.value_or(now);
  contact.failing_since = since;
  if (now - since >= joiner_.options.peer_timeout) give_up("{}", explain(rank, contact));
}

/// A rank that is silent or refuses calls may be cut off for a while, late, or about to restart.
bool Attendance::cannot_come(const Contact& contact, Rank rank, const Outcome& outcome) const {
  // One that has proved the secret to some rank seems foreign only through a damaging link.
  if (outcome.result == Result::foreign) return outcome.is_other_rank || !has_come(rank);
  if (outcome.result != Result::refused || joiner_.directory.assignment(rank)) return false;
  // It was told to use the address that this process has, as on a bridge that every host has.
  const bool is_dead_end = joiner_.is_verified && !contact.was_reached &&
                           !is_loopback(joiner_.self.endpoint.address) &&
                           outcome.refusals.front().address == joiner_.self.endpoint.address;
  return is_dead_end || contact.result == Result::foreign || joiner_.options.exchange;
}

void Attendance::note_call_back(Rank rank, const Outcome& outcome) {
  const bool has_answered = outcome.result == Result::answered;
  note(rank, has_answered ? took_a_call : missed_a_call);
  if (!has_answered) failed_call_backs_[rank] = outcome.problem;
}

std::size_t Attendance::count() const {
  return std::ranges::count_if(signs_, [](std::uint8_t signs) { return (signs & came) != 0; });
}

std::string Attendance::explain(Rank rank, const Contact& contact) const {
  std::string text =
      fmt::format("rank {} cannot reach rank {} ({})", joiner_.self.rank, rank, contact.problem);
  if (joiner_.interfaces.has_only_link_local()) {
    return text + ". This host has only link-local addresses, which are not supported";
  }
  if (contact.result == Result::foreign) return text;
  return text +
         ". It has ended, or a firewall is in the way, or LANDFALL_INTERFACE names a network that "
         "they do not share";
}

/// It may well be why others are missing.
std::string Attendance::name_one_that_went() const {
  const auto long_ago =
      Clock::now() - std::min(joiner_.options.peer_timeout, joiner_.options.join_timeout / 2);
  for (const auto& [rank, contact] : contacts_) {
    if (contact.was_reached && has_come(rank) &&
        contact.unanswered_since.value_or(long_ago) < long_ago)
      return fmt::format("; rank {} came, but has stopped or ended since ({})", rank,
                         contact.problem);
  }
  return {};
}

void Attendance::time_out() const {
  const std::string went = name_one_that_went();
  const std::string start =
      fmt::format("rank {} of {} waited {:g} s to join{}", joiner_.self.rank, signs_.size(),
                  std::chrono::duration<double>(joiner_.options.join_timeout).count(), went);
  std::vector<Rank> missing;
  for (Rank rank = 0; rank < signs_.size(); ++rank) {
    if (!has_come(rank)) missing.push_back(rank);
  }
  for (const Rank rank : missing) {
    const auto found = contacts_.find(rank);
    if (found == contacts_.end() || found->second.problem.empty()) continue;
    const Contact& contact = found->second;
    // A rank listens before it publishes its address, so that one has started.
    if (contact.result != Result::unlisted && !joiner_.directory.assignment(rank))
      give_up("{}; missing: {} ({})", start, name_ranks(missing), explain(rank, contact));
    const auto listed = joiner_.directory.assignment(rank);
    const bool is_misplaced = listed && listed->address && is_loopback(*listed->address) &&
                              !is_loopback(joiner_.self.endpoint.address);
    give_up("{}; missing: {} (rank {}: {}){}", start, name_ranks(missing), rank, contact.problem,
            is_misplaced ? ". It is listed at localhost, which here means this host" : "");
  }
  if (!missing.empty()) give_up("{}; missing: {}", start, name_ranks(missing));

  const auto deaf = std::ranges::find(signs_, came | missed_a_call);
  if (deaf != signs_.end()) {
    const auto rank = static_cast<Rank>(deaf - signs_.begin());
    const auto known = failed_call_backs_.find(rank);
    give_up(
        "{}: rank {} makes calls, but the others cannot reach it{}. A firewall or address "
        "translation is in the way, or LANDFALL_INTERFACE names a network that they do not share",
        start, rank, known != failed_call_backs_.end() ? " (" + known->second + ")" : "");
  }
  if (!went.empty()) give_up("{}", start);
  for (const auto& [rank, contact] : contacts_) {
    if (!contact.was_reached && contact.result != Result::unlisted)
      give_up("{}: every rank came, but {}", start, explain(rank, contact));
  }
  give_up("{}: every rank came, but one has stopped or ended since", start);
}

}  // namespace landfall::bootstrap
