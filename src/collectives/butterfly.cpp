#include "collectives/butterfly.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <span>

namespace landfall::collectives {
namespace {

using Slice = Butterfly::Slice;

/// As few parts as take no further level, the larger ones first.
std::vector<Group> parts_of(Group group) {
  std::size_t largest = 1;
  while (largest * Butterfly::radix < group.size) largest *= Butterfly::radix;
  return cut(group, (group.size + largest - 1) / largest);
}

/// The group's members, in the order of their slices.
std::vector<std::size_t> interleaved(Group group) {
  std::vector<std::size_t> order(group.size, group.first);
  if (group.size == 1) return order;
  const std::vector<Group> parts = parts_of(group);
  for (std::size_t part = 0; part < parts.size(); ++part) {
    const std::vector<std::size_t> inner = interleaved(parts[part]);
    for (std::size_t i = 0; i < inner.size(); ++i) order[i * parts.size() + part] = inner[i];
  }
  return order;
}

/// How one group shares out the array: seat `i` has the slice from `cuts[i]` to `cuts[i + 1]`.
struct Seating {
  std::vector<Rank> ranks;
  std::vector<std::uint64_t> cuts;

  [[nodiscard]] Slice slice(std::size_t seat) const { return {cuts[seat], cuts[seat + 1]}; }
  [[nodiscard]] std::size_t seat_of(Rank rank) const {
    return std::ranges::find(ranks, rank) - ranks.begin();
  }

  /// The part's members sit at every `parts`th seat. Each stretches its slice by the same factor.
  [[nodiscard]] Seating of_part(std::size_t part, std::size_t parts) const {
    Seating inner;
    for (std::size_t seat = part; seat < ranks.size(); seat += parts)
      inner.ranks.push_back(ranks[seat]);
    const std::size_t size = inner.ranks.size();
    for (std::size_t seat = 0; seat < size; ++seat) {
      const Slice within = slice(seat * ranks.size() / size);
      inner.cuts.push_back(within.first +
                           (within.end - within.first) * (seat * ranks.size() % size) / size);
    }
    inner.cuts.push_back(cuts.back());
    return inner;
  }

  /// Calls `visit` with each seat that has some of `wanted`, and with what it has of it.
  void for_each_holder(Slice wanted, auto visit) const {
    for (std::size_t seat = 0; seat < ranks.size(); ++seat) {
      const Slice shared{std::max(wanted.first, cuts[seat]), std::min(wanted.end, cuts[seat + 1])};
      if (shared.first < shared.end) visit(seat, shared);
    }
  }
};

/// Fills in all but the level's parts, and returns the seating of this member's part.
Seating connect(Butterfly::Level& level, const Seating& group, Rank self) {
  const std::size_t parts = level.parts.size();
  const std::size_t seat = group.seat_of(self) / parts;
  level.own_part = group.seat_of(self) % parts;
  level.kept = group.slice(group.seat_of(self));
  level.sources.assign(parts, self);
  Seating own = group.of_part(level.own_part, parts);

  // Each part starts with its next neighbour, so that no member is everyone's first target.
  for (std::size_t distance = 1; distance < parts; ++distance) {
    const std::size_t part = (level.own_part + distance) % parts;
    const Seating other = group.of_part(part, parts);
    level.sources[part] = other.ranks[seat % other.ranks.size()];
    for (std::size_t theirs = seat; theirs < other.ranks.size(); theirs += own.ranks.size()) {
      level.targets.push_back(other.ranks[theirs]);
    }
    other.for_each_holder(level.kept, [&](std::size_t theirs, Slice slice) {
      level.taken.push_back({other.ranks[theirs], part, slice});
    });
    group.for_each_holder(own.slice(seat), [&](std::size_t theirs, Slice slice) {
      if (theirs % parts == part) level.given.push_back({group.ranks[theirs], part, slice});
    });
  }
  return own;
}

}  // namespace

Butterfly::Butterfly(std::vector<Rank> members, Rank self, std::span<const std::size_t> order)
    : members_(std::move(members)), owners_(interleaved({0, members_.size()})) {
  Seating seating{.ranks = {}, .cuts = {0}};
  for (std::size_t& owner : owners_) {
    if (!order.empty()) owner = order[owner];
    seating.ranks.push_back(members_[owner]);
    seating.cuts.push_back(seating.cuts.back() + units_per_block);
  }
  for (Group group{0, members_.size()}; group.size > 1;) {
    Level& level = levels_.emplace_back();
    level.parts = parts_of(group);
    seating = connect(level, seating, self);
    group = level.parts[level.own_part];
  }
  std::ranges::reverse(levels_);
}

std::vector<std::size_t> order_by_site(std::span<const detail::Site> sites) {
  std::map<std::uint32_t, std::size_t> first_in_rack;
  std::map<detail::Site, std::size_t> first_on_host;
  std::vector<std::pair<std::size_t, std::size_t>> firsts;
  for (const detail::Site& site : sites) {
    firsts.emplace_back(first_in_rack.try_emplace(site.rack, firsts.size()).first->second,
                        first_on_host.try_emplace(site, firsts.size()).first->second);
  }
  if (std::ranges::is_sorted(firsts)) return {};
  std::vector<std::size_t> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t member) { return firsts[member]; });
  return order;
}

}  // namespace landfall::collectives
