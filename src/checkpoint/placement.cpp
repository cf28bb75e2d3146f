#include "checkpoint/placement.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <set>
#include <tuple>

namespace landfall::checkpoint {

namespace {

/// `hosts` names each seat's host by its first seat, and so does the result. In that, hosts are
/// one if two of their members have the same mark.
std::vector<Seat> join(std::vector<Seat> hosts, std::span<const Site> sites,
                       std::uint64_t Site::*mark) {
  const auto first_of = [&](Seat seat) {
    while (hosts[seat] != seat) seat = hosts[seat] = hosts[hosts[seat]];
    return seat;
  };
  absl::flat_hash_map<std::uint64_t, Seat> first_marked;
  for (Seat seat = 0; seat < sites.size(); ++seat) {
    const Seat one = first_of(first_marked.try_emplace(sites[seat].*mark, seat).first->second);
    const Seat other = first_of(seat);
    hosts[std::max(one, other)] = std::min(one, other);
  }
  for (Seat seat = 0; seat < sites.size(); ++seat) hosts[seat] = first_of(seat);
  return hosts;
}

}  // namespace

Hosts::Hosts(std::span<const Site> sites) : host_(sites.size()), partner_(sites.size()) {
  const auto count = static_cast<Seat>(sites.size());
  std::vector<Seat> order(count);
  std::iota(order.begin(), order.end(), 0);
  host_ = order;
  for (const auto mark : {&Site::kernel, &Site::address, &Site::rack}) {
    std::vector<Seat> joined = join(host_, sites, mark);
    std::vector<Seat> sizes(count);
    for (const Seat host : joined) ++sizes[host];
    const Seat largest = count > 0 ? std::ranges::max(sizes) : 0;
    if (mark == &Site::rack ? largest <= 2 * (count - largest) : largest < count)
      host_ = std::move(joined);
  }

  // Neighbouring hosts tend to fail together, so a partner is half the job away.
  const auto host_of = [this](Seat seat) { return host_[seat]; };
  std::ranges::stable_sort(order, {}, host_of);
  for (Seat place = 0; place < count; ++place) {
    const Seat seat = order[place];
    partner_[seat] = order[(place + count / 2) % count];
    if (count == 1 || are_apart(seat, partner_[seat])) continue;
    // This host has most of the members, which share the others in turn.
    const auto begin = std::ranges::lower_bound(order, host_[seat], {}, host_of) - order.begin();
    const auto end = std::ranges::upper_bound(order, host_[seat], {}, host_of) - order.begin();
    partner_[seat] = order[(end + place % (count - (end - begin))) % count];
  }
}

Stayers::Stayers(std::span<const Site> sites, const std::vector<bool>& is_leaving) {
  std::vector<Site> remaining;
  for (Seat seat = 0; seat < sites.size(); ++seat) {
    places_.push_back(is_leaving[seat] ? UINT32_MAX : static_cast<Seat>(seats_.size()));
    if (is_leaving[seat]) continue;
    seats_.push_back(seat);
    remaining.push_back(sites[seat]);
  }
  if (!seats_.empty() && seats_.size() < sites.size()) hosts_.emplace(remaining);
}

std::pair<Seat, Seat> Stayers::keepers_for(Seat holder, Seat partner) {
  if (!hosts_) return {holder, partner};
  const auto next = [this] { return static_cast<Seat>(turn_++ % seats_.size()); };
  Seat one = places_[holder];
  Seat other = places_[partner];
  if (!hosts_->has(one)) std::swap(one, other);
  if (!hosts_->has(one)) one = next();
  if (seats_.size() == 1) other = one;
  while (seats_.size() > 1 && !(hosts_->has(other) && hosts_->are_apart(one, other)))
    other = next();
  return {seats_[one], seats_[other]};
}

std::vector<Seat> partners_of_owners(const Hosts& hosts, Seat members,
                                     std::span<const Holding> parts) {
  std::vector<std::size_t> room(members);
  for (const Holding& part : parts) {
    if (hosts.has(part.owner)) ++room[hosts.partner_of(part.owner)];
  }
  std::vector<Seat> partners(parts.size(), Holding::nobody);
  const auto offer = [&](std::size_t part, Seat seat) {
    const Seat owner = parts[part].owner;
    if (!hosts.has(owner) || hosts.has(partners[part]) || !hosts.has(seat) || room[seat] == 0 ||
        !hosts.are_apart(owner, seat))
      return;
    partners[part] = seat;
    --room[seat];
  };
  const auto usual = [&](const Holding& part) {
    return hosts.has(part.owner) ? hosts.partner_of(part.owner) : Holding::nobody;
  };
  for (std::size_t part = 0; part < parts.size(); ++part) {
    const Seat seat = usual(parts[part]);
    if (seat == parts[part].first || seat == parts[part].second) offer(part, seat);
  }
  for (std::size_t part = 0; part < parts.size(); ++part) {
    const auto [owner, first, second] = parts[part];
    offer(part, hosts.has(second) && room[second] > room[first] ? second : first);
    offer(part, first);
    offer(part, second);
  }
  for (std::size_t part = 0; part < parts.size(); ++part) offer(part, usual(parts[part]));

  // The rest must travel anyway. Only the owner's own host may be left with room.
  std::deque<Seat> with_room;
  for (Seat seat = 0; seat < members; ++seat) {
    if (room[seat] > 0) with_room.push_back(seat);
  }
  constexpr std::size_t most_tries = 256;
  for (std::size_t part = 0; part < parts.size(); ++part) {
    if (!hosts.has(parts[part].owner)) continue;
    for (std::size_t tries = std::min(with_room.size(), most_tries);
         tries > 0 && !hosts.has(partners[part]); --tries) {
      const Seat seat = with_room.front();
      with_room.pop_front();
      offer(part, seat);
      if (room[seat] > 0) with_room.push_back(seat);
    }
    if (!hosts.has(partners[part])) partners[part] = usual(parts[part]);
  }
  return partners;
}

std::vector<Rank> deal(std::span<const Rank> members, PartId parts) {
  // Among equals the highest rank comes first, since low ranks tend to have other duties.
  const auto lighter = [](const auto& one, const auto& other) {
    return std::tie(one.first, other.second) < std::tie(other.first, one.second);
  };
  std::set<std::pair<PartId, Rank>, decltype(lighter)> by_load;
  for (const Rank member : members) by_load.emplace(member < parts ? 1 : 0, member);
  std::vector<Rank> owners(parts);
  for (PartId part = 0; part < parts; ++part) {
    owners[part] = part;
    if (std::ranges::binary_search(members, part)) continue;
    auto lightest = by_load.extract(by_load.begin());
    owners[part] = lightest.value().second;
    ++lightest.value().first;
    by_load.insert(std::move(lightest));
  }
  return owners;
}

}  // namespace landfall::checkpoint
