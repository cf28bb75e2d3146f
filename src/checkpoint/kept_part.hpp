#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "checkpoint/slab.hpp"
#include "checkpoint/slices.hpp"
#include "landfall/checkpoints.hpp"
#include "wire/layout.hpp"

namespace landfall::checkpoint {

/// What the holders of a part tell each other about one block.
struct BlockEntry {
  BlockKey key = 0;
  std::uint64_t size = 0;
  /// Random. The saver gives a block that of its predecessor only on proof that the bytes are the
  /// same, so a holder that has a block with this entry need not get it again.
  std::uint64_t stamp = 0;
  std::uint64_t checksum = 0;  ///< The key, plus the `checksum_of` each slice.

  bool operator==(const BlockEntry&) const = default;
};
static_assert(wire::Packed<BlockEntry>);

/// What one slice adds to its block's checksum. Nothing if it is unreadable.
std::optional<std::uint64_t> checksum_of(const Slice& slice, std::span<const std::byte> block);

/// One part of one checkpoint in memory. It shares its unchanged blocks with the same part of the
/// checkpoint before. Once it has been filled, it never changes.
class KeptPart {
 public:
  /// A smaller block is copied into each checkpoint anew, since it could not give back a page.
  static constexpr std::size_t least_shared_bytes = 4 << 10;

  struct Block {
    Pinned bytes{};
    std::shared_ptr<Slab> slab{};  ///< Null if the block is too small to share, or is a pin.
    bool is_programs = false;      ///< It is the program's own memory, under a pin.

    /// Whether a later checkpoint should keep this very memory, and not a copy.
    [[nodiscard]] bool is_worth_sharing() const { return slab && !slab->is_nearly_empty(); }
  };

  /// It has these entries, and as yet no blocks.
  explicit KeptPart(std::vector<BlockEntry> its_entries)
      : entries(std::move(its_entries)), blocks(entries.size()) {}
  KeptPart(const KeptPart&) = delete;
  ~KeptPart();

  /// Gives fresh memory to each block that has none.
  void allocate_the_rest();
  /// For a block that has got its memory in that way.
  [[nodiscard]] std::span<std::byte> to_fill(std::size_t block) const;
  [[nodiscard]] std::span<const std::byte> bytes_of(std::size_t block) const {
    return blocks[block].bytes.as<std::byte>();
  }

  /// Aligned, and so copied if the program has pinned them elsewhere.
  [[nodiscard]] std::vector<RestoredBlock> restored_as(PartId part) const;

  // The packed form is one run of bytes: the number of blocks, their entries, and their bytes.
  [[nodiscard]] std::uint64_t packed_size() const;
  /// Unreadable bytes come as zeros, which their checksum then shows.
  void read_packed(std::uint64_t offset, std::span<std::byte> into) const;
  /// Null if the entries do not fit the bytes.
  static std::shared_ptr<const KeptPart> unpack(std::span<const std::byte> packed, Check check);

  std::vector<BlockEntry> entries;
  std::vector<Block> blocks;

 private:
  std::vector<std::uint64_t> ends_;  ///< Of each block, among the packed form's blocks.
};

using KeptParts = std::map<PartId, std::shared_ptr<const KeptPart>>;

/// Finds blocks in a part of the last checkpoint, which may be null.
class Predecessors {
 public:
  explicit Predecessors(const KeptPart* last) : last_(last) {}

  /// The place of one with that key and size. Keys may repeat, so the same place comes first.
  std::optional<std::size_t> of(std::size_t place, BlockKey key, std::uint64_t size);

 private:
  const KeptPart* last_;
  absl::flat_hash_map<BlockKey, std::size_t> by_key_;  ///< It is made when needed.
};

/// Names one block of one part.
struct BlockPlace {
  PartId part = 0;
  const KeptPart* kept = nullptr;
  std::size_t block = 0;
};
std::vector<BlockPlace> places_in(const KeptParts& parts);
/// Reads all of these blocks. Returns those whose checksum is wrong, in their order.
std::vector<BlockPlace> damaged_among(std::span<const BlockPlace> places, Check check);
/// The same, but it throws `code` if there is one.
void require_sound(std::span<const BlockPlace> places, ErrorCode code, Check check);

}  // namespace landfall::checkpoint
