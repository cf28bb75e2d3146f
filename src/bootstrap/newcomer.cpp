#include "bootstrap/newcomer.hpp"

#include <utility>

namespace landfall::bootstrap {

Letter Newcomer::letter(wire::Purpose purpose, Rank target) const {
  return {{.sender = self, .target_rank = target, .job_size = options.size, .purpose = purpose}};
}

Letter Newcomer::put_off(const wire::Greeting& greeting) {
  if (greeting.purpose == wire::Purpose::fence && greeting.job_size == options.size) {
    note_replacement(greeting.sender);
  }
  Letter answer = letter(greeting.purpose, greeting.sender.rank);
  answer.greeting.verdict = wire::Verdict::joining;
  return answer;
}

void Newcomer::put_off_everyone() {
  switchboard.serve(
      listener, [this](const wire::Greeting& greeting) { return put_off(greeting); },
      [](Outcome&) {});
}

void Newcomer::note_replacement(const wire::Member& member) {
  if (member.generation == 0 || member.rank >= options.size || member.rank == self.rank) return;
  wire::Member& known = replacements[member.rank];
  if (member.generation > known.generation) known = member;
}

void Newcomer::apply_replacements(Roster& roster) const {
  for (const auto& [rank, member] : replacements) {
    if (member.generation > roster[rank].generation) roster[rank] = member;
  }
}

void Newcomer::call(Letter letter, const CallHandler& handler) {
  Listing listing = directory.look_up(letter.greeting.target_rank);
  if (listing.endpoints.empty()) {
    Outcome unlisted{Result::unlisted, listing.problem};
    return handler(unlisted);
  }
  switchboard.call(interfaces.foreign_first(std::move(listing.endpoints)), std::move(letter),
                   call_timeout, handler);
}

std::optional<Roster> Newcomer::roster_in(const Letter& letter) const {
  Roster roster = letter.enclosed<wire::Member>();
  if (roster.size() != options.size) return std::nullopt;
  return roster;
}

void Newcomer::settle_by(const Outcome& outcome) {
  if (is_settled) return;
  // A connection within this host proves nothing, but that rank's address is proven already.
  const Address& theirs = outcome.letter.greeting.sender.endpoint.address;
  if (!interfaces.owns(outcome.remote.address)) {
    self.endpoint.address = outcome.local.address;
  } else if (interfaces.owns(theirs)) {
    self.endpoint.address = theirs;
  }
}

}  // namespace landfall::bootstrap
