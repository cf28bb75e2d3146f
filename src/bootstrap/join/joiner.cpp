#include "bootstrap/join/joiner.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "bootstrap/failure.hpp"
#include "bootstrap/rpc/listener.hpp"

namespace landfall::bootstrap {
namespace {

constexpr std::chrono::milliseconds wait_for_a_name{500};

}  // namespace

Letter Joiner::make_message(wire::Purpose purpose, Rank target) const {
  return {{.sender = self, .target_rank = target, .job_size = options.size, .purpose = purpose}};
}

Letter Joiner::answer_joining(const wire::Greeting& greeting) {
  const wire::Member& sender = greeting.sender;
  // A process that has a run may be a leftover of an earlier one, which must capture nobody.
  if (!options.interface.empty() && greeting.purpose == wire::Purpose::join &&
      greeting.job_size == options.size && sender.run == wire::Run{} &&
      tree.is_parent_of(sender.rank, self.rank)) {
    parent_endpoint = sender.endpoint;
  }
  Letter answer = make_message(greeting.purpose, greeting.sender.rank);
  answer.greeting.verdict = wire::Verdict::joining;
  return answer;
}

void Joiner::serve_as_joining() {
  rpc.serve(
      listeners, [this](const wire::Greeting& greeting) { return answer_joining(greeting); },
      [](Outcome&) {});
}

bool Joiner::follows_names() const {
  const auto assignment = directory.assignment(self.rank);
  return assignment && !options.interface.empty() &&
         !(assignment->address && interfaces.owns(*assignment->address));
}

void Joiner::listen_for(const Endpoints& listed) {
  if (!follows_names()) return;
  // Its own name may have been unknown so far.
  Endpoints places = directory.look_up(self.rank).endpoints;
  // Another host's name may give an address that every host has, as on a Docker bridge.
  std::ranges::copy_if(listed, std::back_inserter(places), [this](const wire::Endpoint& at) {
    return !interfaces.owns(at.address) && !is_loopback(self.endpoint.address);
  });
  for (const wire::Endpoint& place : places) {
    const auto address = interfaces.facing(place);
    if (!address) continue;
    const wire::Endpoint endpoint{*address, self.endpoint.port};
    if (std::ranges::count(listeners, endpoint, local_endpoint) > 0) continue;
    if (os::Descriptor socket = try_listen(endpoint))
      rpc.add_listener(listeners.emplace_back(std::move(socket)));
  }
}

void Joiner::listen_for_another_host(const Roster& roster) {
  if (!follows_names()) return;
  const auto other = std::ranges::find_if(roster, [this](const wire::Member& member) {
    return !member.is_vacancy() && !interfaces.owns(member.endpoint.address);
  });
  if (other == roster.end()) return;
  listen_for(directory.await_listing(other->rank, Clock::now() + wait_for_a_name).endpoints);
}

void Joiner::call(Letter message, const CallHandler& handler) {
  const Rank rank = message.greeting.target_rank;
  Listing listing = directory.look_up(rank);
  const auto is_here = [this](const wire::Endpoint& at) { return interfaces.owns(at.address); };
  if (is_verified && is_loopback(self.endpoint.address) && !listing.endpoints.empty() &&
      std::ranges::none_of(listing.endpoints, is_here)) {
    refuse(
        "rank {} has a loopback address, such as localhost, but rank {} is on another host ({}): "
        "give it a name or an interface that the other hosts can reach",
        self.rank, rank, to_string(listing.endpoints.front()));
  }
  listen_for(listing.endpoints);
  if (const auto listed = directory.assignment(rank); listed && rank < last_roster.size()) {
    const wire::Endpoint& last = last_roster[rank].endpoint;
    // A rank that has moved keeps its last port.
    if (std::ranges::count(listing.endpoints, last.address, &wire::Endpoint::address) == 0)
      listing.endpoints.push_back(last);
    const wire::Endpoint as_listed{last.address, listed->port};
    if (std::ranges::count(listing.endpoints, as_listed) == 0)
      listing.endpoints.push_back(as_listed);
  }
  // The parent may have guessed wrongly where this host knows it.
  if (parent_endpoint && tree.is_parent_of(rank, self.rank) && !listing.endpoints.empty() &&
      listing.endpoints.front().port == parent_endpoint->port &&
      std::ranges::count(listing.endpoints, *parent_endpoint) == 0) {
    listing.endpoints.push_back(*parent_endpoint);
  }
  const Endpoints endpoints = interfaces.foreign_first(std::move(listing.endpoints));
  if (endpoints.empty()) {
    Outcome unlisted{Result::unlisted, listing.problem};
    return handler(unlisted);
  }
  const auto take = [=, this](Outcome& outcome) {
    // What this host does says nothing about another that has the same address, as on a bridge.
    if (outcome.result == Result::foreign && !is_here(endpoints.front()) &&
        std::ranges::all_of(outcome.strangers, is_here)) {
      outcome.result = Result::unreachable;
    }
    const bool is_refused = outcome.refusals.size() == endpoints.size() ||
                            !std::ranges::all_of(outcome.refusals, is_here);
    if (outcome.result == Result::unreachable && is_refused) outcome.result = Result::refused;
    handler(outcome);
  };
  rpc.call(endpoints, std::move(message), call_timeout, take);
}

std::optional<Roster> Joiner::roster_in(const Letter& message) const {
  Roster roster = message.enclosed<wire::Member>();
  if (roster.size() != options.size) return std::nullopt;
  for (Rank rank = 0; rank < options.size; ++rank) {
    if (roster[rank].rank != rank) return std::nullopt;
  }
  return roster;
}

bool Joiner::is_founder_in(const Roster& roster) const {
  return roster[self.rank].life == self.life && roster[self.rank].generation == 0;
}

}  // namespace landfall::bootstrap
