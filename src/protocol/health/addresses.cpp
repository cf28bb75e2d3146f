#include "protocol/health/addresses.hpp"

#include <algorithm>

namespace landfall::protocol {
namespace {

/// All zeros if the member lists no such card.
wire::Card card_at(const wire::Endpoint& endpoint, const wire::Member& member) {
  const auto found = std::ranges::find_if(member.cards, [&](const wire::Card& card) {
    return std::ranges::equal(card.address, std::span(endpoint.address).subspan(wire::ipv4_offset));
  });
  return found == member.cards.end() ? wire::Card{} : *found;
}

}  // namespace

Addresses::Choice Addresses::of(Rank rank) const {
  const auto found = numbers_.find(rank);
  if (found == numbers_.end()) return {0, roster_[rank].endpoint};
  const std::vector<wire::Endpoint> endpoints = endpoints_of(roster_[rank], roster_.self());
  const std::uint32_t number = found->second % endpoints.size();
  return {number, endpoints[number]};
}

void Addresses::choose(Rank rank, std::uint32_t number) {
  numbers_[rank] = number;
  if (of(rank).number == 0) numbers_.erase(rank);
}

void Addresses::note_call_from(Rank rank, std::uint32_t own_number) {
  const std::vector<wire::Endpoint> own = endpoints_of(roster_.self(), roster_[rank]);
  const wire::Card called = card_at(own[own_number % own.size()], roster_.self());
  const std::vector<wire::Endpoint> theirs = endpoints_of(roster_[rank], roster_.self());
  const auto facing = std::ranges::find_if(theirs, [&](const wire::Endpoint& endpoint) {
    return card_at(endpoint, roster_[rank]).is_in_subnet_of(called);
  });
  choose(rank, facing - theirs.begin());
}

}  // namespace landfall::protocol
