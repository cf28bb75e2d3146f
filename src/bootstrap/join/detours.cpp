#include "bootstrap/join/detours.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace landfall::bootstrap {
namespace {

/// Where each host has a subnet of its own, trying them all would be a full mesh.
constexpr std::size_t most_trials = 8;

/// A guess at the network of an address: its /24, or its /64 in IPv6.
Address network_of(Address address) {
  std::fill(address.begin() + (is_ipv4(address) ? 15 : 8), address.end(), 0);
  return address;
}

/// The ranks in each network that is not one of this host's, from the one after this rank.
std::vector<std::vector<Rank>> distant_ranks(const Joiner& joiner, const Roster& roster) {
  std::map<Address, std::size_t> indices;
  std::vector<std::vector<Rank>> networks;
  for (Rank step = 1; step < roster.size(); ++step) {
    const Rank rank = (joiner.self.rank + step) % roster.size();
    const Address& address = roster[rank].endpoint.address;
    if (roster[rank].is_vacancy() || joiner.interfaces.is_neighbour(address)) continue;
    const auto [index, is_new] = indices.emplace(network_of(address), networks.size());
    if (is_new) networks.emplace_back();
    networks[index->second].push_back(rank);
  }
  return networks;
}

/// The addresses at which the rank is listed, besides the one that it advertises.
Endpoints other_endpoints(const Joiner& joiner, const wire::Member& member) {
  Endpoints endpoints = joiner.directory.look_up(member.rank).endpoints;
  std::erase_if(endpoints, [&](const wire::Endpoint& at) {
    return at.address == member.endpoint.address || joiner.interfaces.owns(at.address);
  });
  for (wire::Endpoint& endpoint : endpoints) endpoint.port = member.endpoint.port;
  return endpoints;
}

/// It needs no roster in return, and changes nothing in its callee.
Letter trial(const Joiner& joiner, Rank rank) {
  return joiner.make_message(wire::Purpose::roster, rank);
}

}  // namespace

void take_detours(Joiner& joiner, const Roster& roster) {
  if (!joiner.options.interface.empty()) return;
  const std::vector<std::vector<Rank>> networks = distant_ranks(joiner, roster);
  std::set<Address> tried;
  const auto look_for_detour = [&](const wire::Member& member) {
    const Endpoints others = other_endpoints(joiner, member);
    if (others.empty() || !tried.insert(member.endpoint.address).second) return;
    joiner.rpc.call(others, trial(joiner, member.rank), call_timeout, [&](const Outcome& outcome) {
      if (outcome.result == Result::answered && outcome.message.greeting.sender.life == member.life)
        joiner.rpc.detours().add(member.endpoint.address, outcome.remote.address);
    });
  };
  for (std::size_t i = 0; i < std::min(networks.size(), most_trials); ++i) {
    const wire::Member& sample = roster[networks[i].front()];
    const auto has_others = [&](Rank rank) {
      return !other_endpoints(joiner, roster[rank]).empty();
    };
    if (std::ranges::none_of(
            std::span(networks[i]).first(std::min(networks[i].size(), most_trials)), has_others))
      continue;
    joiner.rpc.call({sample.endpoint}, trial(joiner, sample.rank), call_timeout,
                    [&, i](const Outcome& outcome) {
                      if (outcome.result != Result::unreachable) return;
                      for (const Rank rank : networks[i]) look_for_detour(roster[rank]);
                    });
  }
  joiner.rpc.finish_calls();
}

}  // namespace landfall::bootstrap
