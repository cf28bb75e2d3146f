#include "chaos/checker/routes.hpp"

#include <algorithm>

namespace landfall::chaos {

Routes::Routes(const std::vector<Fault>& breaks, const std::vector<Relay>& relays) {
  if (breaks.empty()) return;
  const auto add_changes = [this](Micros start_us, Micros end_us) {
    since_.try_emplace(start_us);
    since_.try_emplace(end_us);
  };
  for (const Fault& fault : breaks) add_changes(fault.start_us, fault.end_us);
  for (const Relay& relay : relays) add_changes(relay.span.start_us, relay.span.end_us);

  for (const auto& [rank, span] : relays) {
    for (auto each = since_.find(span.start_us); each->first < span.end_us; ++each)
      each->second.relays |= only(rank);
  }
  for (const Fault& fault : breaks) {
    for (auto each = since_.find(fault.start_us); each->first < fault.end_us; ++each) {
      for (const Rank rank : ranks_in(fault.ranks)) each->second.broken.at(rank) |= fault.others;
      for (const Rank rank : ranks_in(fault.others)) each->second.broken.at(rank) |= fault.ranks;
    }
  }
}

bool Routes::Network::connects(Rank a, Rank b) const {
  RankSet reached = ~broken.at(a);
  for (RankSet before = 0; reached != before;) {
    before = reached;
    for (const Rank relay : ranks_in(before & relays)) reached |= ~broken.at(relay);
  }
  return has(reached, b);
}

std::vector<Span> Routes::gaps(Rank a, Rank b, Span within) const {
  std::vector<Span> spans;
  auto each = since_.upper_bound(within.start_us);
  if (each != since_.begin()) --each;
  while (each != since_.end() && each->first < within.end_us) {
    const auto& [start_us, network] = *each++;
    if (network.connects(a, b)) continue;
    // Each fault's end has an entry, so a network with a gap is never the last.
    spans.push_back({std::max(start_us, within.start_us), std::min(each->first, within.end_us)});
  }
  return joined(spans);
}

}  // namespace landfall::chaos
