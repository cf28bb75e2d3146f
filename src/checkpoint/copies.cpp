#include "checkpoint/copies.hpp"

#include "checkpoint/failure.hpp"

namespace landfall::checkpoint {
namespace {

constexpr Seat nobody = UINT32_MAX;
/// A checkpoint must not hold up the blocks that tasks are waiting for.
constexpr std::int32_t lowest_priority = INT32_MIN;

/// What a census of the members finds out about one part.
struct Holders {
  Seat first = nobody;
  Seat second = nobody;  ///< On another host than the first.
};

BlockKey key_of(const Label& label, PartId part) { return label.nonce + part; }

/// Lends the images to the store, and takes them back even if the exchange fails.
class Published {
 public:
  Published(const Store& store, const Label& label, const std::map<PartId, Pinned>& images)
      : store_(store) {
    for (const auto& [part, image] : images) {
      keys_.push_back(key_of(label, part));
      store.publish(keys_.back(), image, [kept = image](const Completion&) {});
    }
  }
  Published(const Published&) = delete;
  ~Published() {
    for (const BlockKey key : keys_) store_.withdraw(key);
  }

 private:
  const Store& store_;
  std::vector<BlockKey> keys_;
};

std::vector<Pinned> fetch(const Group& group, std::span<const BlockName> names) {
  const auto fetched = std::make_shared<std::vector<Pinned>>();
  group.waiter().await([&](Callback then) {
    auto keep = [fetched, then = std::move(then)](Completion done,
                                                  std::vector<Pinned> all) mutable {
      *fetched = std::move(all);
      then(std::move(done));
    };
    group.store().get_all({names.begin(), names.end()}, std::move(keep),
                          {.priority = lowest_priority});
  });
  return std::move(*fetched);
}

}  // namespace

void Copies::spread(Group& group, const Label& label, std::span<const PartId> wanted) {
  std::map<PartId, Pinned>& held = images_[label.nonce];
  const Published published(group.store(), label, held);

  std::vector<Holders> census(label.parts);
  for (const auto& [part, image] : held) census[part].first = group.seat();
  census = group.reduce(std::move(census), [hosts = group.hosts()](Holders lower, Holders higher) {
    if (lower.first == nobody) return higher;
    if (lower.second == nobody && higher.first != nobody)
      lower.second = hosts.are_apart(lower.first, higher.first) ? higher.first : higher.second;
    return lower;
  });

  std::set<std::pair<Rank, Rank>> pairs;
  std::vector<PartId> missing;
  std::vector<BlockName> names;
  for (PartId part = 0; part < label.parts; ++part) {
    const auto [first, second] = census[part];
    if (first == nobody) {
      fail(ErrorCode::bad_checkpoint,
           "the checkpoint of step {} is lost, with both ranks that kept part {}", label.step,
           part);
    }
    const Seat partner = second != nobody ? second : group.hosts().partner_of(first);
    pairs.emplace(group.rank_at(first), group.rank_at(partner));
    const bool must_keep = partner == group.seat();
    if (held.contains(part) || !(must_keep || std::ranges::binary_search(wanted, part))) continue;
    missing.push_back(part);
    names.push_back({group.rank_at(first), key_of(label, part)});
  }
  group.together([&] {
    // Each takes a few pending operations, of which a process has only so many.
    constexpr std::size_t most_at_once = 1024;
    for (std::size_t next = 0; next < names.size();) {
      const auto some = std::span(names).subspan(next, std::min(most_at_once, names.size() - next));
      for (Pinned& image : fetch(group, some)) held[missing[next++]] = std::move(image);
    }
  });
  pairs_ = std::move(pairs);
}

}  // namespace landfall::checkpoint
