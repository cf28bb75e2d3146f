#include "bootstrap/joiner.hpp"

#include <utility>

namespace landfall::bootstrap {

Letter Joiner::make_message(wire::Purpose purpose, Rank target) const {
  return {{.sender = self, .target_rank = target, .job_size = options.size, .purpose = purpose}};
}

Letter Joiner::answer_joining(const wire::Greeting& greeting) {
  if (greeting.purpose == wire::Purpose::fence && greeting.job_size == options.size) {
    note_replacement(greeting.sender);
  }
  Letter answer = make_message(greeting.purpose, greeting.sender.rank);
  answer.greeting.verdict = wire::Verdict::joining;
  return answer;
}

void Joiner::serve_as_joining() {
  rpc.serve(
      listener, [this](const wire::Greeting& greeting) { return answer_joining(greeting); },
      [](Outcome&) {});
}

void Joiner::note_replacement(const wire::Member& member) {
  if (member.generation == 0 || member.rank >= options.size || member.rank == self.rank) return;
  wire::Member& known = replacements[member.rank];
  if (member.generation > known.generation) known = member;
}

void Joiner::apply_replacements(Roster& roster) const {
  for (const auto& [rank, member] : replacements) {
    if (member.generation > roster[rank].generation) roster[rank] = member;
  }
}

void Joiner::call(Letter message, const CallHandler& handler) {
  Listing listing = directory.look_up(message.greeting.target_rank);
  if (listing.endpoints.empty()) {
    Outcome unlisted{Result::unlisted, listing.problem};
    return handler(unlisted);
  }
  rpc.call(interfaces.foreign_first(std::move(listing.endpoints)), std::move(message), call_timeout,
           handler);
}

std::optional<Roster> Joiner::roster_in(const Letter& message) const {
  Roster roster = message.enclosed<wire::Member>();
  if (roster.size() != options.size) return std::nullopt;
  return roster;
}

void Joiner::learn_own_address(const Outcome& outcome) {
  if (is_verified) return;
  // A connection within this host verifies no address, but the other rank's is verified already.
  const Address& theirs = outcome.message.greeting.sender.endpoint.address;
  if (!interfaces.owns(outcome.remote.address)) {
    self.endpoint.address = outcome.local.address;
  } else if (interfaces.owns(theirs)) {
    self.endpoint.address = theirs;
  }
}

}  // namespace landfall::bootstrap
