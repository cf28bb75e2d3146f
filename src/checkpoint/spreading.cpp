#include "checkpoint/spreading.hpp"

#include "checkpoint/failure.hpp"
#include "checkpoint/shipping.hpp"

namespace landfall::checkpoint {
namespace {

constexpr Seat nobody = UINT32_MAX;
constexpr Seat several = nobody - 1;

/// What a census of the members finds out about one part.
struct Holders {
  Seat first = nobody;
  Seat second = nobody;  ///< On another host than the first.
  Seat asker = nobody;   ///< It wants the part and lacks it. This may be `several`.
  std::uint32_t blocks = 0;
};

std::vector<Holders> take_census(Group& group, const Spreading& spreading, const KeptParts& held) {
  std::vector<Holders> census(spreading.label.parts);
  for (const PartId part : spreading.wanted) {
    if (part < census.size()) census[part].asker = group.seat();
  }
  for (const auto& [part, kept] : held)
    census[part] = {.first = group.seat(),
                    .blocks = static_cast<std::uint32_t>(kept->entries.size())};
  return group.reduce(std::move(census), [hosts = group.hosts()](Holders lower, Holders higher) {
    const bool both_ask = lower.asker != nobody && higher.asker != nobody;
    lower.asker = higher.asker = both_ask ? several : std::min(lower.asker, higher.asker);
    if (!hosts.has(lower.first)) return higher;
    if (!hosts.has(lower.second) && hosts.has(higher.first))
      lower.second = hosts.are_apart(lower.first, higher.first) ? higher.first : higher.second;
    return lower;
  });
}

/// A part that several members ask for goes through the store, in which they pass it on to each
/// other. This lends such parts to the store, and takes them back even if the exchange fails.
class Published {
 public:
  explicit Published(const Store& store) : store_(store) {}
  Published(const Published&) = delete;
  ~Published() {
    for (const BlockKey key : keys_) store_.withdraw(key);
  }

  void add(const ImageName& name, const KeptPart& kept) {
    const Pinned packed = fill_memory(kept.packed_size(),
                                      [&](std::span<std::byte> all) { kept.read_packed(0, all); });
    store_.publish(keys_.emplace_back(name.key()), packed,
                   detail::Waking(detail::any_sleeper(), [packed](const Completion&) {}));
  }

 private:
  const Store& store_;
  std::vector<BlockKey> keys_;
};

std::vector<Pinned> fetch(const Group& group, std::span<const BlockName> names) {
  const auto fetched = std::make_shared<std::vector<Pinned>>();
  group.waiter().await([&](Callback then) {
    const std::thread::id sleeper = then.sleeper();
    auto keep = [fetched, then = std::move(then)](Completion done,
                                                  std::vector<Pinned> all) mutable {
      *fetched = std::move(all);
      then(std::move(done));
    };
    // A checkpoint must not hold up the blocks that tasks are waiting for.
    group.store().get_all({names.begin(), names.end()}, detail::Waking(sleeper, std::move(keep)),
                          {.priority = INT32_MIN});
  });
  return std::move(*fetched);
}

KeptParts fetch_popular(const Group& group, const Label& label, std::span<const BlockName> names,
                        Check check) {
  // Each takes a few pending operations, of which a process has only so many.
  constexpr std::size_t most_at_once = 1024;
  KeptParts parts;
  for (std::size_t next = 0; next < names.size();) {
    for (Pinned& packed :
         fetch(group, names.subspan(next, std::min(most_at_once, names.size() - next)))) {
      const auto part = static_cast<PartId>(names[next++].key - label.nonce);
      auto kept = KeptPart::unpack(std::exchange(packed, {}).as<std::byte>(), check);
      if (!kept) fail(ErrorCode::bad_checkpoint, "the copy of part {} is damaged", part);
      parts.emplace(part, std::move(kept));
    }
  }
  return parts;
}

}  // namespace

Pairs spread(Group& group, Copies& copies, const Spreading& spreading) {
  const Label& label = spreading.label;
  const auto check = [&] { group.waiter().require_view(); };
  const KeptParts held = copies.parts_of(label);
  const std::vector<Holders> census = take_census(group, spreading, held);

  std::vector<bool> is_leaving(group.sites().size());
  for (Seat seat = 0; seat < is_leaving.size(); ++seat)
    is_leaving[seat] = std::ranges::binary_search(spreading.leaving, group.rank_at(seat));
  Stayers stayers(group.sites(), is_leaving);

  Pairs pairs;
  std::vector<Shipment> shipments;
  std::vector<PartId> popular;
  std::vector<BlockName> to_fetch;
  for (PartId part = 0; part < label.parts; ++part) {
    const auto [first, second, asker, blocks] = census[part];
    if (!group.hosts().has(first)) {
      fail(ErrorCode::bad_checkpoint,
           "the checkpoint of step {} is lost, with both ranks that kept part {}", label.step,
           part);
    }
    const auto [keeper, partner] =
        stayers.keepers_for(first, second != nobody ? second : group.hosts().partner_of(first));
    pairs.emplace(group.rank_at(keeper), group.rank_at(partner));
    const bool asks_only = asker != keeper && asker != partner;
    for (const Seat to :
         {keeper, partner != keeper ? partner : nobody, asks_only ? asker : nobody}) {
      if (group.hosts().has(to) && to != first && to != second &&
          (first == group.seat() || to == group.seat()))
        shipments.push_back({part, first, to, blocks});
    }
    if (asker != several) continue;
    popular.push_back(part);
    if (keeper != group.seat() && partner != group.seat() && !held.contains(part) &&
        std::ranges::binary_search(spreading.wanted, part))
      to_fetch.push_back({group.rank_at(first), ImageName{label.nonce, part}.key()});
  }

  std::optional<Published> published;
  if (!popular.empty()) {
    published.emplace(group.store());
    group.together([&] {
      for (const PartId part : popular) {
        if (census[part].first == group.seat()) published->add({label.nonce, part}, *held.at(part));
      }
    });
  }
  group.together([&] {
    copies.add(label,
               ship(group, shipments, held, copies.parts_of(spreading.last), spreading.meanwhile));
    copies.add(label, fetch_popular(group, label, to_fetch, check));
    copies.measure_room(group);
    spreading.last_step();
  });
  return pairs;
}

}  // namespace landfall::checkpoint
