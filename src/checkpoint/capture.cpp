#include "checkpoint/capture.hpp"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "bootstrap/secret.hpp"
#include "checkpoint/failure.hpp"
#include "memory/guarded.hpp"

namespace landfall::checkpoint {
namespace {

[[noreturn]] void fail_as_unreadable(const SavedBlock& block) {
  fail(ErrorCode::invalid_argument, "a block of part {} is unreadable", block.part);
}

[[noreturn]] void fail_as_changed(PartId part, BlockKey key) {
  fail(ErrorCode::invalid_argument,
       "the block with key {} of part {} has changed since it was pinned: give a block that "
       "changes as `bytes`, or pin other memory for each of its versions",
       key, part);
}

class Capture {
 public:
  Capture(std::span<const SavedBlock> blocks, Check check)
      : blocks_(blocks), check_(check), items_(blocks.size()), sizes_(blocks.size()) {}

  Captured run(const KeptParts& last) {
    find_predecessors(last);
    compare();
    choose_memory();
    copy_and_sum();
    return {{parts_.begin(), parts_.end()}, std::move(old_pins_), unchanged_over_changed_};
  }

 private:
  struct Item {
    KeptPart* part = nullptr;
    std::size_t place = 0;
    // Of its predecessor, if that has its size.
    const BlockEntry* old_entry = nullptr;
    const KeptPart::Block* old = nullptr;

    bool is_old_memory = false;
    bool is_old_pin = false;
    bool is_copied = false;
    std::atomic<bool> differs = false;
    std::atomic<std::uint64_t> sum = 0;
  };

  void find_predecessors(const KeptParts& last) {
    for (std::size_t first = 0, end = 0; first < blocks_.size(); first = end) {
      const PartId part = blocks_[first].part;
      while (end < blocks_.size() && blocks_[end].part == part) ++end;
      const auto kept = std::make_shared<KeptPart>(std::vector<BlockEntry>(end - first));
      parts_.emplace(part, kept);
      const KeptPart* const old = last.contains(part) ? last.at(part).get() : nullptr;
      Predecessors predecessors(old);
      for (std::size_t index = first; index < end; ++index) {
        Item& item = items_[index];
        item.part = kept.get();
        item.place = index - first;
        const std::optional<std::size_t> place =
            predecessors.of(item.place, blocks_[index].key, blocks_[index].bytes.bytes().size());
        if (!place) continue;
        item.old_entry = &old->entries[*place];
        item.old = &old->blocks[*place];
        item.is_old_memory = item.old->bytes.data() == blocks_[index].bytes.bytes().data();
        item.is_old_pin = item.is_old_memory && blocks_[index].pinned &&
                          item.old_entry->size >= KeptPart::least_shared_bytes;
        if (item.is_old_pin) old_pins_.push_back({part, item.part, item.place});
        sizes_[index] = item.is_old_pin ? 0 : item.old_entry->size;
      }
    }
  }

  /// A block is unchanged if it is the very memory that the last checkpoint has pinned, or if all
  /// its bytes are the same. A checksum only ever shows that it has changed.
  void compare() {
    const auto compare_slice = [this](const Slice& slice) {
      Item& item = items_[slice.item];
      if (item.differs) return;
      const std::span old = item.old->bytes.as<std::byte>();
      // The program can reach a block that it has pinned or restored, so that is not taken on
      // trust.
      const std::optional<std::uint64_t> sum = checksum_of(slice, old);
      item.sum += sum.value_or(0);
      if (!sum) item.differs = true;
      if (!sum || item.is_old_memory) return;
      const std::span given = slice.of(blocks_[slice.item].bytes.bytes());
      bool is_same = false;
      const bool is_readable = memory::guarded([&](memory::Guard& guard) {
        guard.cover(given);
        is_same = std::memcmp(given.data(), slice.of(old).data(), given.size()) == 0;
      });
      if (!is_readable || !is_same) item.differs = true;
    };
    for_each_slice(sizes_, compare_slice, check_);

    for (std::size_t index = 0; index < items_.size(); ++index) {
      Item& item = items_[index];
      if (item.is_old_pin) continue;
      if (item.old == nullptr || item.old_entry->key + item.sum != item.old_entry->checksum)
        item.differs = true;
      item.sum = 0;
      if (item.differs && item.is_old_memory)
        fail_as_changed(blocks_[index].part, blocks_[index].key);
    }
  }

  void choose_memory() {
    const auto first_stamp = bootstrap::random_value<std::uint64_t>();
    for (std::size_t index = 0; index < items_.size(); ++index) {
      Item& item = items_[index];
      const SavedBlock& given = blocks_[index];
      const std::size_t size = given.bytes.bytes().size();
      item.part->entries[item.place] =
          item.differs ? BlockEntry{given.key, size, first_stamp + index} : *item.old_entry;
      KeptPart::Block& block = item.part->blocks[item.place];
      const bool is_large = size >= KeptPart::least_shared_bytes;
      if (is_large && given.pinned && !item.is_old_memory) {
        block = {.bytes = given.pinned, .is_programs = true};
      } else if (is_large && !item.differs && (given.pinned || item.old->is_worth_sharing())) {
        block = *item.old;
      } else {
        item.is_copied = true;
      }
      sizes_[index] = item.is_copied || item.differs ? size : 0;
      // A block that has no predecessor, as in a first save, tells nothing of the next.
      if (item.old != nullptr)
        unchanged_over_changed_ += (item.differs ? -1 : 1) * static_cast<std::int64_t>(size);
    }
    for (const auto& [part, kept] : parts_) kept->allocate_the_rest();
  }

  void copy_and_sum() {
    const auto take_slice = [this](const Slice& slice) {
      Item& item = items_[slice.item];
      const SavedBlock& given = blocks_[slice.item];
      if (item.is_copied && !memory::read_guarded(slice.of(given.bytes.bytes()),
                                                  slice.of(item.part->to_fill(item.place))))
        fail_as_unreadable(given);
      const std::optional<std::uint64_t> sum = checksum_of(slice, item.part->bytes_of(item.place));
      if (!sum) fail_as_unreadable(given);
      item.sum += *sum;
    };
    for_each_slice(sizes_, take_slice, check_);
    for (const Item& item : items_) {
      BlockEntry& entry = item.part->entries[item.place];
      if (item.is_copied || item.differs) entry.checksum = entry.key + item.sum;
    }
  }

  std::span<const SavedBlock> blocks_;
  Check check_;
  std::vector<Item> items_;
  std::vector<std::size_t> sizes_;  ///< How much of each block the present pass reads.
  std::map<PartId, std::shared_ptr<KeptPart>> parts_;
  std::vector<BlockPlace> old_pins_;
  std::int64_t unchanged_over_changed_ = 0;
};

}  // namespace

void Captured::check_old_pins(Check check) const {
  for (const auto& [part, kept, block] : damaged_among(old_pins, check))
    fail_as_changed(part, kept->entries[block].key);
}

Captured capture(std::span<const SavedBlock> blocks, const KeptParts& last, Check check) {
  return Capture(blocks, check).run(last);
}

}  // namespace landfall::checkpoint
