#pragma once

#include <cstddef>
#include <memory>
#include <utility>

#include "landfall/types.hpp"

namespace landfall {

class BlockPool;

namespace detail {
/// For a pool that only waits for its last blocks: free pages go back now, and as blocks are freed.
void keep_no_free_pages(BlockPool& pool);
}  // namespace detail

/// Memory from a `BlockPool`, which gets it back when this is destroyed. It can be passed as the
/// buffer of a send or a receive.
class LANDFALL_API Block {
 public:
  Block() = default;
  Block(Block&& other) noexcept { swap(other); }
  Block& operator=(Block&& other) noexcept {
    Block(std::move(other)).swap(*this);
    return *this;
  }
  ~Block();

  [[nodiscard]] std::byte* data() const { return data_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::byte* begin() const { return data(); }
  [[nodiscard]] std::byte* end() const { return data() + size(); }

 private:
  friend class BlockPool;
  Block(BlockPool* pool, std::byte* data, std::size_t size)
      : pool_(pool), data_(data), size_(size) {}

  void swap(Block& other) noexcept {
    std::swap(pool_, other.pool_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  BlockPool* pool_ = nullptr;
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
};

/// Keeps page faults out of a transfer. malloc hands a large block back to the kernel when it is
/// freed, so each new tile faults on every 4 KiB as it arrives, which costs more than receiving it.
/// A pool asks for huge pages and keeps them: as many as it has warmed or ever had in use at once,
/// and an eighth more (at least 8 MiB). Only free pages beyond that go back to the kernel.
///
/// Any thread may use it. It must outlive its blocks.
class LANDFALL_API BlockPool {
 public:
  /// Faults in `warm_bytes` now. The pool grows beyond that when it must.
  explicit BlockPool(std::size_t warm_bytes = 0);
  /// Beyond `most_bytes`, it gives back even the free parts of huge pages that are in use. That
  /// costs page faults later. It refuses no block.
  BlockPool(std::size_t warm_bytes, std::size_t most_bytes);
  ~BlockPool();

  /// Aligned to 64 bytes, with unspecified contents. Throws std::bad_alloc.
  [[nodiscard]] Block allocate(std::size_t size_bytes);

 private:
  friend class Block;
  friend void detail::keep_no_free_pages(BlockPool& pool);
  class Heap;
  std::unique_ptr<Heap> heap_;
};

}  // namespace landfall
