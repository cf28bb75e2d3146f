#include "checkpoint/common_parts.hpp"

#include <algorithm>
#include <numeric>

#include "checkpoint/failure.hpp"

namespace landfall::checkpoint {
namespace {

/// Every member carries them, wanted or not. An allreduce of this size still goes along its tree.
constexpr std::size_t most_carried_bytes = 64 << 10;

struct Demand {
  std::uint64_t bytes = 0;
  std::uint64_t askers = 0;

  static Demand add(Demand one, Demand other) {
    return {one.bytes + other.bytes, one.askers + other.askers};
  }
};

std::vector<Pinned> get_all(const Group& group, std::span<const BlockName> names) {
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

}  // namespace

CommonParts::Published::~Published() {
  for (const BlockKey key : keys_) group_.store().withdraw(key);
}

void CommonParts::Published::add(const ImageName& name, const KeptPart& kept) {
  const Pinned packed =
      fill_memory(kept.packed_size(), [&](std::span<std::byte> all) { kept.read_packed(0, all); });
  group_.store().publish(keys_.emplace_back(name.key()), packed,
                         detail::Waking(detail::any_sleeper(), [packed](const Completion&) {}));
}

CommonParts::CommonParts(Group& group, const Label& label, std::vector<CommonPart> parts,
                         const KeptParts& held)
    : group_(group), nonce_(label.nonce), parts_(std::move(parts)) {
  if (parts_.empty()) return;
  carry_small_ones(held);
  if (carried_.size() == parts_.size()) return;
  group_.together([&] {
    for (const CommonPart& each : parts_) {
      if (each.holder == group_.seat() && !carried_.contains(each.part))
        published_.add({nonce_, each.part}, *held.at(each.part));
    }
  });
}

/// Each asker in the store calls the holder, so those that most members need come first.
void CommonParts::carry_small_ones(const KeptParts& held) {
  std::vector<Demand> demands;
  for (const auto& [part, holder, is_needed_here] : parts_) {
    demands.push_back(
        {holder == group_.seat() ? held.at(part)->packed_size() : 0, is_needed_here ? 1U : 0U});
  }
  demands = group_.reduce(std::move(demands), &Demand::add);
  std::vector<std::size_t> order(parts_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](std::size_t index) { return demands[index].askers; });

  std::vector<std::pair<std::size_t, std::size_t>> seats;  // Each one's index, and its offset.
  std::size_t bytes = 0;
  for (const std::size_t index : order) {
    if (demands[index].bytes > most_carried_bytes - bytes) continue;
    seats.emplace_back(index, bytes);
    bytes += aligned(demands[index].bytes);
  }
  if (seats.empty()) return;
  const auto place_of = [&](std::size_t index, std::size_t offset) {
    return std::as_writable_bytes(std::span(cargo_)).subspan(offset, demands[index].bytes);
  };
  cargo_.resize(bytes / sizeof(std::uint64_t));
  for (const auto& [index, offset] : seats) {
    if (parts_[index].holder == group_.seat())
      held.at(parts_[index].part)->read_packed(0, place_of(index, offset));
  }
  cargo_ = group_.reduce(std::move(cargo_), Reduce::max);
  for (const auto& [index, offset] : seats) carried_[parts_[index].part] = place_of(index, offset);
}

KeptParts CommonParts::fetch() const {
  KeptParts parts;
  const auto unpack = [&](PartId part, std::span<const std::byte> packed) {
    auto kept = KeptPart::unpack(packed, [this] { group_.waiter().require_view(); });
    if (!kept) fail(ErrorCode::bad_checkpoint, "the copy of part {} is damaged", part);
    parts.emplace(part, std::move(kept));
  };
  std::vector<BlockName> names;
  for (const auto& [part, holder, is_needed_here] : parts_) {
    if (!is_needed_here) continue;
    if (const auto carried = carried_.find(part); carried != carried_.end()) {
      unpack(part, carried->second);
    } else {
      names.push_back({group_.rank_at(holder), ImageName{nonce_, part}.key()});
    }
  }
  // Each takes a few pending operations, of which a process has only so many.
  constexpr std::size_t most_at_once = 1024;
  for (std::size_t next = 0; next < names.size();) {
    const std::span some = std::span(names).subspan(next);
    for (Pinned& packed : get_all(group_, some.first(std::min(most_at_once, some.size())))) {
      unpack(static_cast<PartId>(names[next++].key - nonce_),
             std::exchange(packed, {}).as<std::byte>());
    }
  }
  return parts;
}

}  // namespace landfall::checkpoint
