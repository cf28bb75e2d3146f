#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <set>

#include "landfall/block_pool.hpp"
#include "store/messages.hpp"

namespace landfall::store {

/// This rank's copies of other ranks' editions, within a cap. The one that has been unpinned for
/// longest makes room first.
class Cache {
 public:
  /// It counts against the cap until its last holder lets go, which a transfer may do late.
  struct Entry : boost::intrusive::list_base_hook<>, std::enable_shared_from_this<Entry> {
    Entry(Cache& own_cache, const Edition& own_edition, std::uint64_t size);
    Entry(const Entry&) = delete;
    ~Entry();

    Cache& cache;
    Edition edition;
    std::shared_ptr<BlockPool> pool;
    Block block;
    bool is_whole = false;
    std::size_t pins = 1;
  };

  /// Neither function may call the cache.
  Cache(Function<void(const Edition&)> on_eviction, Function<void()> on_room)
      : on_eviction_(std::move(on_eviction)), on_room_(std::move(on_room)) {}

  /// A small block counts for more than its size, which covers what it takes to keep track of it.
  static std::uint64_t charge_for(std::uint64_t size) {
    return std::max<std::uint64_t>(size, 4 << 10);
  }

  /// Warming it takes long, so it is made outside any step.
  static std::shared_ptr<BlockPool> make_pool(const StoreOptions& options);
  /// Evicts whatever is over the new cap, now or when it is unpinned.
  void set_limits(const StoreOptions& options, std::shared_ptr<BlockPool> pool);
  [[nodiscard]] std::uint64_t capacity() const { return capacity_; }
  [[nodiscard]] std::uint64_t unpinned_capacity() const {
    return capacity_ - std::min(capacity_, pinned_bytes_);
  }

  [[nodiscard]] bool is_empty() const { return used_bytes_ == 0; }
  [[nodiscard]] Entry* find(const Edition& edition);
  /// Evicts until `bytes` more would fit. False if they still do not. `spared` is sorted.
  bool make_room(std::uint64_t bytes, std::span<const Edition> spared = {});
  /// Adds an entry with one pin, for which there must be room. Throws `std::bad_alloc`.
  Entry& add(const Edition& edition, std::uint64_t size);
  void pin(Entry& entry);
  /// An entry that is not whole goes with its last pin.
  void unpin(Entry& entry);
  /// The same, but it stays until `trim` even if no unpinned block is to be kept.
  void unpin_untrimmed(Entry& entry);
  void trim();
  /// For an entry that will never be whole. Nobody finds it again, whoever still pins it.
  void unlist(const Edition& edition);

  void add_to(StoreSnapshot& snapshot) const;

 private:
  void evict(Entry& entry);

  Function<void(const Edition&)> on_eviction_;
  Function<void()> on_room_;
  std::uint64_t capacity_ = 0;
  std::uint64_t max_unpinned_bytes_ = 0;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t pinned_bytes_ = 0;
  /// A pool keeps its free pages, so each capacity has a new one. Its blocks hold the old one.
  std::shared_ptr<BlockPool> pool_;
  absl::btree_map<Edition, std::shared_ptr<Entry>> entries_;
  std::set<std::shared_ptr<Entry>> unlisted_;
  boost::intrusive::list<Entry> unpinned_;  ///< Oldest first.
};

}  // namespace landfall::store
