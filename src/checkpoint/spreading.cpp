#include "checkpoint/spreading.hpp"

#include "checkpoint/common_parts.hpp"
#include "checkpoint/failure.hpp"
#include "checkpoint/shipping.hpp"

namespace landfall::checkpoint {
namespace {

constexpr Seat nobody = Holding::nobody;
constexpr Seat several = nobody - 1;

/// What a census of the members finds out about one part.
struct Holders {
  Seat first = nobody;
  Seat second = nobody;  ///< On another host than the first.
  Seat asker = nobody;   ///< It wants the part and lacks it. This may be `several`.
  std::uint32_t blocks = 0;
  Seat owner = nobody;  ///< It wants the part, and may have it. This too may be `several`.
};

std::vector<Holders> take_census(Group& group, const Spreading& spreading, const KeptParts& held) {
  std::vector<Holders> census(spreading.label.parts);
  for (const PartId part : spreading.wanted) {
    if (part < census.size()) census[part].asker = census[part].owner = group.seat();
  }
  for (const auto& [part, kept] : held)
    census[part] = {.first = group.seat(),
                    .blocks = static_cast<std::uint32_t>(kept->entries.size()),
                    .owner = census[part].owner};
  return group.reduce(std::move(census), [hosts = group.hosts()](Holders lower, Holders higher) {
    for (const auto who : {&Holders::asker, &Holders::owner}) {
      const bool are_two = lower.*who != nobody && higher.*who != nobody;
      lower.*who = higher.*who = are_two ? several : std::min(lower.*who, higher.*who);
    }
    if (!hosts.has(lower.first)) return higher;
    if (!hosts.has(lower.second) && hosts.has(higher.first))
      lower.second = hosts.are_apart(lower.first, higher.first) ? higher.first : higher.second;
    return lower;
  });
}

std::vector<Seat> partners_for(const Group& group, const Label& label,
                               std::span<const Holders> census) {
  std::vector<Holding> holdings;
  for (const Holders& part : census) {
    if (!group.hosts().has(part.first)) {
      fail(ErrorCode::bad_checkpoint,
           "the checkpoint of step {} is lost, with both ranks that kept part {}", label.step,
           holdings.size());
    }
    holdings.push_back({part.owner, part.first, part.second});
  }
  return partners_of_owners(group.hosts(), static_cast<Seat>(group.sites().size()), holdings);
}

}  // namespace

Pairs spread(Group& group, Copies& copies, const Spreading& spreading) {
  const Label& label = spreading.label;
  const KeptParts held = copies.parts_of(label);
  const std::vector<Holders> census = take_census(group, spreading, held);

  std::vector<bool> is_leaving(group.sites().size());
  for (Seat seat = 0; seat < is_leaving.size(); ++seat)
    is_leaving[seat] = std::ranges::binary_search(spreading.leaving, group.rank_at(seat));
  Stayers stayers(group.sites(), is_leaving);

  const std::vector<Seat> partners = partners_for(group, label, census);

  Pairs pairs;
  std::vector<PartId> surplus;
  std::vector<Shipment> shipments;
  std::vector<CommonPart> common;
  for (PartId part = 0; part < label.parts; ++part) {
    const auto [first, second, asker, blocks, owner] = census[part];
    const auto [keeper, partner] =
        group.hosts().has(owner)
            ? std::pair(owner, partners[part])
            : stayers.keepers_for(first,
                                  second != nobody ? second : group.hosts().partner_of(first));
    if (keeper != group.seat() && partner != group.seat() && held.contains(part) &&
        !std::ranges::binary_search(spreading.wanted, part))
      surplus.push_back(part);
    pairs.emplace(group.rank_at(keeper), group.rank_at(partner));
    const bool asks_only = asker != keeper && asker != partner;
    for (const Seat to :
         {keeper, partner != keeper ? partner : nobody, asks_only ? asker : nobody}) {
      if (group.hosts().has(to) && to != first && to != second && (to != owner || to == asker) &&
          (first == group.seat() || to == group.seat()))
        shipments.push_back({part, first, to, blocks});
    }
    if (asker != several) continue;
    const bool is_needed_here = keeper != group.seat() && partner != group.seat() &&
                                !held.contains(part) &&
                                std::ranges::binary_search(spreading.wanted, part);
    common.push_back({part, first, is_needed_here});
  }

  const CommonParts common_parts(group, label, std::move(common), held);
  group.together([&] {
    copies.add(label,
               ship(group, shipments, held, copies.parts_of(spreading.last), spreading.meanwhile));
    copies.add(label, common_parts.fetch());
    copies.measure_room(group);
    spreading.last_step();
  });
  // Only now do all keepers have theirs.
  if (spreading.drops_the_rest) copies.drop_surplus(label, surplus);
  return pairs;
}

}  // namespace landfall::checkpoint
