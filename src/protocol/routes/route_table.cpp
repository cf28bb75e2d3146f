#include "protocol/routes/route_table.hpp"

#include <algorithm>
#include <span>

namespace landfall::protocol {
namespace {

RouteTable::Choice unused(const Route& route) { return {route, {std::make_shared<char>()}}; }

}  // namespace

RouteTable::Entry& RouteTable::entry_of(const wire::Member& peer) {
  Entry& entry = entries_[peer.rank];
  if (entry.choices.empty() || entry.life != peer.life) entry = {peer.life, {unused({})}};
  return entry;
}

const RouteTable::Entry* RouteTable::find(Rank rank, std::uint64_t life) const {
  const auto found = entries_.find(rank);
  return found != entries_.end() && found->second.life == life ? &found->second : nullptr;
}

void RouteTable::set_route(const wire::Member& peer, const Route& route) {
  entry_of(peer).choices.front() = unused(route);
}

void RouteTable::add_stripe(const wire::Member& peer, const Route& route) {
  std::vector<Choice>& choices = entry_of(peer).choices;
  if (std::ranges::find(choices.begin() + 1, choices.end(), route, &Choice::route) == choices.end())
    choices.push_back(unused(route));
}

void RouteTable::drop_stripes(Rank rank) {
  if (const auto found = entries_.find(rank); found != entries_.end())
    found->second.choices.resize(1);
}

Route RouteTable::route_to(Rank rank, std::uint64_t life) const {
  const Entry* const entry = find(rank, life);
  return entry == nullptr ? Route{} : entry->choices.front().route;
}

/// Senders are served in the order of their distance. So a peer's first connection goes by that,
/// and two that are served together take different links.
RouteTable::Choice RouteTable::choose_for_tiles(Rank rank, std::uint64_t life) {
  // A dial from before the first stripe must count too, or the next could take the same link.
  std::span<const Choice> choices = entry_of({.life = life, .rank = rank}).choices;
  // Once the first link has failed, the route may be one of the stripes.
  if (std::ranges::count(choices, choices.front().route, &Choice::route) > 1)
    choices = choices.subspan(1);
  const std::size_t first = Rank(self_ - rank) % choices.size();
  const Choice* best = &choices[first];
  for (std::size_t step = 1; step < choices.size(); ++step) {
    const Choice& choice = choices[(first + step) % choices.size()];
    if (choice.link.users.use_count() < best->link.users.use_count()) best = &choice;
  }
  return {best->route, {best->link.users, static_cast<unsigned>(choices.size())}};
}

}  // namespace landfall::protocol
