#include "landfall/block_pool.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cassert>
#include <cstdint>
#include <map>
#include <mutex>
#include <new>
#include <set>
#include <span>
#include <vector>

#include "memory/resident_pages.hpp"

namespace landfall {
namespace {

using memory::huge_page_bytes;
using memory::page_bytes;

constexpr std::size_t alignment = 64;
constexpr std::size_t max_small_bytes = 8 << 10;
constexpr std::size_t slab_bytes = 256 << 10;
/// These two bound the work of one call, however many blocks are free. A large block may have as
/// many spares merged as it has pages, since fresh ones would cost it more.
constexpr std::size_t max_spares_merged = 1024;
constexpr std::size_t max_holes_tried = 16;
constexpr std::size_t least_growth_bytes = 64 << 20;

constexpr std::size_t round_up(std::size_t value, std::size_t unit) {
  return (value + unit - 1) / unit * unit;
}

/// Whole pages let tiles of nearly one size take each other's place. They would add up to half to a
/// smaller block.
constexpr std::size_t footprint_of(std::size_t bytes) {
  return round_up(bytes, bytes < slab_bytes ? alignment : page_bytes);
}

}  // namespace

/// Small blocks come from a stack for each size, so the next one is likely still in cache. Large
/// ones take the best fit and merge when freed, so that one size's memory can serve another.
/// Spare small blocks are merged too, but only before the pool takes more memory.
class BlockPool::Heap {
 public:
  Heap(std::size_t warm_bytes, std::size_t most_bytes) : resident_(most_bytes) {
    if (warm_bytes == 0) return;
    const std::span<std::byte> warm = grow(warm_bytes).first(warm_bytes);
    resident_.use(warm);
    for (std::size_t at = 0; at < warm_bytes; at += page_bytes) warm[at] = std::byte{};
    resident_.stop_using(warm);
  }

  ~Heap() {
    for (const std::span<std::byte> mapping : mappings_) munmap(mapping.data(), mapping.size());
  }

  std::byte* take(std::size_t bytes) {
    const std::lock_guard lock(mutex_);
    bytes = footprint_of(bytes);
    if (bytes > max_small_bytes) {
      std::byte* const data = take_range(bytes, bytes).data();
      ++large_blocks_;
      return data;
    }
    if (spares_[bytes / alignment] != nullptr) return take_spare(bytes);
    if (slab_.size() < bytes) {
      if (!slab_.empty()) add_spare(slab_.data(), slab_.size());
      slab_ = {};  // In case the next line throws.
      slab_ = take_range(bytes, slab_bytes);
    }
    return std::exchange(slab_, slab_.subspan(bytes)).data();
  }

  void give(std::byte* data, std::size_t bytes) {
    const std::lock_guard lock(mutex_);
    bytes = footprint_of(bytes);
    if (is_retired_) {
      resident_.stop_using({data, bytes});
      return resident_.release_free_pages();
    }
    if (bytes <= max_small_bytes) return add_spare(data, bytes);
    --large_blocks_;
    give_range(data, bytes);
  }

  /// Nothing may be taken afterwards, so free memory need not be listed.
  void retire() {
    const std::lock_guard lock(mutex_);
    is_retired_ = true;
    for (std::size_t bytes = alignment; bytes <= max_small_bytes; bytes += alignment) {
      while (spares_[bytes / alignment] != nullptr)
        resident_.stop_using({take_spare(bytes), bytes});
    }
    if (!slab_.empty()) resident_.stop_using(std::exchange(slab_, {}));
    resident_.release_free_pages();
  }

 private:
  struct Spare {
    Spare* next;
  };
  using Holes = std::map<std::byte*, std::size_t>;
  using HolesBySize = std::set<std::pair<std::size_t, std::byte*>>;
  /// What it takes to list one hole.
  struct HoleNodes {
    Holes::node_type by_address;
    HolesBySize::node_type by_size;
  };

  /// Freeing a large block makes at most one hole. With nodes made beforehand for each, freeing
  /// cannot fail, and a failure while taking loses nothing.
  void make_nodes_for_one_more() {
    const std::size_t needed = large_blocks_ + 1;
    const std::size_t all = holes_.size() + std::max(needed, unused_nodes_.size());
    if (unused_nodes_.capacity() < all) unused_nodes_.reserve(2 * all);
    while (unused_nodes_.size() < needed) {
      unused_nodes_.push_back(
          {Holes{{nullptr, 0}}.extract(nullptr), HolesBySize{{0, nullptr}}.extract({0, nullptr})});
    }
  }

  void add_spare(std::byte* data, std::size_t bytes) {
    Spare*& spare = spares_[bytes / alignment];
    spare = ::new (data) Spare{spare};
    ++spare_count_;
  }

  std::byte* take_spare(std::size_t bytes) {
    Spare*& spare = spares_[bytes / alignment];
    --spare_count_;
    return reinterpret_cast<std::byte*>(std::exchange(spare, spare->next));
  }

  void merge_spares(std::size_t most) {
    for (std::size_t bytes = alignment; bytes <= max_small_bytes; bytes += alignment) {
      for (; most > 0 && spares_[bytes / alignment] != nullptr; --most) {
        make_nodes_for_one_more();
        give_range(take_spare(bytes), bytes);
      }
    }
  }

  /// Up to `most` bytes of the smallest hole that has `least`. Empty if there is none.
  [[nodiscard]] std::span<std::byte> best_fit(std::size_t least, std::size_t most) const {
    const auto hole = by_size_.lower_bound({least, nullptr});
    if (hole == by_size_.end()) return {};
    return {hole->second, std::min(hole->first, most)};
  }

  /// The same, among the few best fits, for a range that takes no page fault.
  [[nodiscard]] std::span<std::byte> resident_fit(std::size_t least, std::size_t most) {
    auto hole = by_size_.lower_bound({least, nullptr});
    for (std::size_t tried = 0; tried < max_holes_tried && hole != by_size_.end(); ++tried) {
      const std::span range(hole->second, std::min(hole->first, most));
      if (resident_.cover(range)) return range;
      ++hole;
    }
    return {};
  }

  std::span<std::byte> take_range(std::size_t least, std::size_t most) {
    std::span<std::byte> range = resident_fit(least, most);
    if (range.empty() && spare_count_ > 0) {
      merge_spares(std::max(max_spares_merged, least / page_bytes));
      range = resident_fit(least, most);
    }
    if (range.empty()) range = best_fit(least, most);
    if (range.empty()) range = grow(least).first(most);
    make_nodes_for_one_more();
    const auto hole = holes_.find(range.data());
    const std::size_t rest = hole->second - range.size();
    remove_hole(hole);
    if (rest > 0) add_hole(range.data() + range.size(), rest);
    resident_.use(range);
    release_holes(std::max(max_spares_merged, range.size() / page_bytes));
    return range;
  }

  /// It goes round the holes, so that those which it has emptied are the last to be seen again.
  void release_holes(std::size_t most) {
    for (most = std::min(most, holes_.size()); most > 0 && resident_.is_over_limit(); --most) {
      auto hole = holes_.upper_bound(last_released_);
      if (hole == holes_.end()) hole = holes_.begin();
      last_released_ = hole->first;
      resident_.release_edges({hole->first, hole->second});
    }
  }

  void give_range(std::byte* data, std::size_t bytes) {
    resident_.stop_using({data, bytes});
    if (const auto after = holes_.find(data + bytes); after != holes_.end()) {
      bytes += after->second;
      remove_hole(after);
    }
    if (auto before = holes_.lower_bound(data); before != holes_.begin()) {
      if (--before; before->first + before->second == data) {
        data = before->first;
        bytes += before->second;
        remove_hole(before);
      }
    }
    add_hole(data, bytes);
  }

  void add_hole(std::byte* data, std::size_t bytes) {
    assert(!unused_nodes_.empty());
    HoleNodes& nodes = unused_nodes_.back();
    nodes.by_address.key() = data;
    nodes.by_address.mapped() = bytes;
    nodes.by_size.value() = {bytes, data};
    holes_.insert(std::move(nodes.by_address));
    by_size_.insert(std::move(nodes.by_size));
    unused_nodes_.pop_back();
  }

  void remove_hole(Holes::iterator hole) {
    auto by_size = by_size_.extract({hole->second, hole->first});
    unused_nodes_.push_back({holes_.extract(hole), std::move(by_size)});
  }

  /// Maps at least `bytes`. Only the pages that get used take memory.
  std::span<std::byte> grow(std::size_t bytes) {
    if (bytes > max_message_bytes) throw std::bad_alloc();
    bytes = round_up(std::max({bytes, least_growth_bytes, mapped_bytes_ / 4}), huge_page_bytes);
    make_nodes_for_one_more();
    mappings_.reserve(mappings_.size() + 1);
    std::size_t space = bytes + huge_page_bytes;
    void* start = mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) throw std::bad_alloc();
    mappings_.emplace_back(static_cast<std::byte*>(start), space);
    mapped_bytes_ += bytes;

    auto* const data = static_cast<std::byte*>(std::align(huge_page_bytes, bytes, start, space));
    madvise(data, bytes, MADV_HUGEPAGE);
    resident_.add_region({data, bytes});
    add_hole(data, bytes);
    return {data, bytes};
  }

  std::mutex mutex_;
  std::array<Spare*, max_small_bytes / alignment + 1> spares_{};
  std::size_t spare_count_ = 0;
  bool is_retired_ = false;
  std::span<std::byte> slab_;
  Holes holes_;
  HolesBySize by_size_;
  std::byte* last_released_ = nullptr;
  std::vector<HoleNodes> unused_nodes_;
  std::size_t large_blocks_ = 0;
  std::vector<std::span<std::byte>> mappings_;
  std::size_t mapped_bytes_ = 0;
  memory::ResidentPages resident_;
};

BlockPool::BlockPool(std::size_t warm_bytes) : BlockPool(warm_bytes, SIZE_MAX) {}

BlockPool::BlockPool(std::size_t warm_bytes, std::size_t most_bytes)
    : heap_(std::make_unique<Heap>(warm_bytes, most_bytes)) {}

BlockPool::~BlockPool() = default;

Block BlockPool::allocate(std::size_t size_bytes) {
  if (size_bytes > max_message_bytes) throw std::bad_alloc();
  if (size_bytes == 0) return {};
  return {this, heap_->take(size_bytes), size_bytes};
}

void detail::keep_no_free_pages(BlockPool& pool) { pool.heap_->retire(); }

Block::~Block() {
  if (pool_ != nullptr) pool_->heap_->give(data_, size_);
}

}  // namespace landfall
