#include "checkpoint/kept_part.hpp"

#include <algorithm>
#include <atomic>

#include "checkpoint/failure.hpp"
#include "checkpoint/image.hpp"
#include "memory/guarded.hpp"

namespace landfall::checkpoint {

std::optional<std::uint64_t> checksum_of(const Slice& slice, std::span<const std::byte> block) {
  std::uint64_t crc = 0;
  const bool is_readable = memory::guarded([&](memory::Guard& guard) {
    guard.cover(slice.of(block));
    crc = crc64(slice.of(block));
  });
  // Slices are added up in any order. An odd factor tells their places apart, and loses no bit.
  return is_readable ? std::optional(crc * (2 * (slice.offset / slice_bytes) + 1)) : std::nullopt;
}

KeptPart::~KeptPart() {
  std::erase_if(blocks, [](const Block& block) { return !block.slab; });
  for (Block& block : blocks) block.bytes = {};
  // The last block that has a slab trims it, unless the slab goes as a whole.
  std::ranges::sort(blocks, {}, &Block::slab);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const std::shared_ptr<Slab> slab = std::move(blocks[index].slab);
    const bool is_last = index + 1 == blocks.size() || blocks[index + 1].slab != slab;
    if (is_last && slab.use_count() > 1) slab->trim();
  }
}

void KeptPart::allocate_the_rest() {
  std::size_t small_bytes = 0;
  std::size_t large_bytes = 0;
  std::size_t large_count = 0;
  ends_.reserve(entries.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::size_t size = entries[index].size;
    ends_.push_back((index > 0 ? ends_.back() : 0) + size);
    if (blocks[index].bytes) continue;
    (size < least_shared_bytes ? small_bytes : large_bytes) += aligned(size);
    large_count += size < least_shared_bytes ? 0 : 1;
  }
  if (entries.empty()) return;
  FreshMemory small = fresh_memory(small_bytes);
  const auto slab = large_count > 0 ? std::make_shared<Slab>(large_bytes, large_count) : nullptr;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::size_t size = entries[index].size;
    if (blocks[index].bytes) continue;
    if (size >= least_shared_bytes) {
      blocks[index] = {slab->take(size), slab};
      continue;
    }
    blocks[index] = {Pinned(small.bytes.first(size), small.owner)};
    small.bytes = small.bytes.subspan(aligned(size));
  }
}

std::span<std::byte> KeptPart::to_fill(std::size_t block) const {
  return {const_cast<std::byte*>(blocks[block].bytes.data()), entries[block].size};
}

std::vector<RestoredBlock> KeptPart::restored_as(PartId part) const {
  std::vector<RestoredBlock> restored;
  restored.reserve(entries.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    Pinned bytes = blocks[index].bytes;
    if (reinterpret_cast<std::uintptr_t>(bytes.data()) % image_alignment != 0) {
      bytes = fill_memory(bytes.size(), [&](std::span<std::byte> copy) {
        if (!memory::read_guarded(bytes_of(index), copy))
          fail(ErrorCode::bad_checkpoint, "a pinned block of part {} is unreadable", part);
      });
    }
    restored.push_back({part, entries[index].key, std::move(bytes)});
  }
  return restored;
}

std::uint64_t KeptPart::packed_size() const {
  return sizeof(std::uint64_t) + std::span(entries).size_bytes() +
         (ends_.empty() ? 0 : ends_.back());
}

void KeptPart::read_packed(std::uint64_t offset, std::span<std::byte> into) const {
  const memory::GuardedTurn turn;
  const auto read = [&](std::span<const std::byte> run) {
    const std::size_t skipped = std::min<std::uint64_t>(offset, run.size());
    const std::span piece = into.first(std::min(run.size() - skipped, into.size()));
    if (!piece.empty() && !memory::read_guarded(run.subspan(skipped, piece.size()), piece))
      std::ranges::fill(piece, std::byte{});
    offset -= skipped;
    into = into.subspan(piece.size());
  };
  const std::uint64_t count = entries.size();
  read(wire::bytes_of(count));
  read(std::as_bytes(std::span(entries)));
  std::size_t block = std::ranges::upper_bound(ends_, offset) - ends_.begin();
  if (block > 0) offset -= ends_[block - 1];
  for (; block < count && !into.empty(); ++block) read(bytes_of(block));
}

std::shared_ptr<const KeptPart> KeptPart::unpack(std::span<const std::byte> packed, Check check) {
  if (packed.size() < sizeof(std::uint64_t)) return nullptr;
  const auto count = wire::load<std::uint64_t>(packed);
  packed = packed.subspan(sizeof count);
  if (count > packed.size() / sizeof(BlockEntry)) return nullptr;
  std::vector<BlockEntry> entries(count);
  const std::span index = std::as_writable_bytes(std::span(entries));
  std::ranges::copy(packed.first(index.size()), index.begin());
  packed = packed.subspan(index.size());

  std::vector<std::size_t> sizes;
  std::uint64_t left = packed.size();
  for (const BlockEntry& entry : entries) {
    if (entry.size > left) return nullptr;
    left -= sizes.emplace_back(entry.size);
  }
  const auto kept = std::make_shared<KeptPart>(std::move(entries));
  kept->allocate_the_rest();
  const auto copy = [&](const Slice& slice) {
    const std::span block = packed.subspan(kept->ends_[slice.item] - sizes[slice.item]);
    std::ranges::copy(slice.of(block), slice.of(kept->to_fill(slice.item)).begin());
  };
  for_each_slice(sizes, copy, check);
  return kept;
}

std::optional<std::size_t> Predecessors::of(std::size_t place, BlockKey key, std::uint64_t size) {
  if (last_ == nullptr) return std::nullopt;
  const std::vector<BlockEntry>& entries = last_->entries;
  if (place >= entries.size() || entries[place].key != key) {
    if (by_key_.empty()) {
      for (std::size_t each = 0; each < entries.size(); ++each)
        by_key_.emplace(entries[each].key, each);
    }
    const auto found = by_key_.find(key);
    if (found == by_key_.end()) return std::nullopt;
    place = found->second;
  }
  return entries[place].size == size ? std::optional(place) : std::nullopt;
}

std::vector<BlockPlace> places_in(const KeptParts& parts) {
  std::vector<BlockPlace> places;
  for (const auto& [part, kept] : parts) {
    for (std::size_t block = 0; block < kept->entries.size(); ++block)
      places.push_back({part, kept.get(), block});
  }
  return places;
}

std::vector<BlockPlace> damaged_among(std::span<const BlockPlace> places, Check check) {
  std::vector<std::size_t> sizes;
  for (const BlockPlace& place : places) sizes.push_back(place.kept->bytes_of(place.block).size());
  std::vector<std::atomic<std::uint64_t>> sums(places.size());
  std::vector<std::atomic<bool>> is_unreadable(places.size());
  const auto add = [&](const Slice& slice) {
    const BlockPlace& place = places[slice.item];
    const std::optional<std::uint64_t> sum = checksum_of(slice, place.kept->bytes_of(place.block));
    sums[slice.item] += sum.value_or(0);
    if (!sum) is_unreadable[slice.item] = true;
  };
  for_each_slice(sizes, add, check);

  std::vector<BlockPlace> damaged;
  for (std::size_t index = 0; index < places.size(); ++index) {
    const BlockEntry& entry = places[index].kept->entries[places[index].block];
    if (is_unreadable[index] || entry.key + sums[index] != entry.checksum)
      damaged.push_back(places[index]);
  }
  return damaged;
}

void require_sound(std::span<const BlockPlace> places, ErrorCode code, Check check) {
  for (const BlockPlace& place : damaged_among(places, check))
    fail(code, "the copy of part {} is damaged", place.part);
}

}  // namespace landfall::checkpoint
