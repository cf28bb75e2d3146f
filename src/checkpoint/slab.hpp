#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "landfall/store.hpp"

namespace landfall::checkpoint {

/// Of an image in memory, and of each block in it.
inline constexpr std::size_t image_alignment = 64;

constexpr std::size_t aligned(std::size_t offset) {
  return (offset + image_alignment - 1) / image_alignment * image_alignment;
}

struct FreshMemory {
  std::span<std::byte> bytes;
  std::shared_ptr<void> owner;
};
/// Aligned for an image, and on huge pages if it is large. Throws `std::bad_alloc`.
FreshMemory fresh_memory(std::size_t size);

/// One allocation for the blocks that one save adds to a part. Later saves replace them one by one,
/// so the pages of those that have gone are given back while the others stay.
class Slab : public std::enable_shared_from_this<Slab> {
 public:
  /// `size` is the sum of the `aligned` sizes of so many blocks.
  Slab(std::size_t size, std::size_t blocks);

  /// The next `size` bytes, which are in use until the last copy of the result is destroyed.
  Pinned take(std::size_t size);
  /// Gives back the pages that no block uses any more.
  void trim();
  /// Its last blocks should then move out. If each save left one behind for good, their mappings
  /// and address space would add up without a limit.
  [[nodiscard]] bool is_nearly_empty() const { return used_ < memory_.bytes.size() / 8; }

 private:
  struct Range {
    std::size_t begin = 0;
    std::size_t end = 0;
    bool is_trimmed = false;
  };

  FreshMemory memory_;
  std::size_t taken_ = 0;
  std::atomic<std::size_t> used_ = 0;
  std::mutex mutex_;
  std::vector<Range> free_;  ///< It has room for all blocks, so freeing cannot fail.
  std::size_t trimmed_ = 0;  ///< How many of them the last `trim` has left.
};

}  // namespace landfall::checkpoint
