#include "store/cache.hpp"

#include <cassert>

namespace landfall::store {

Cache::Entry::Entry(Cache& own_cache, const Edition& own_edition, std::uint64_t size)
    : cache(own_cache), edition(own_edition), pool(cache.pool_), block(pool->allocate(size)) {
  cache.used_bytes_ += charge_for(size);
}

Cache::Entry::~Entry() {
  cache.used_bytes_ -= charge_for(block.size());
  cache.on_room_();
}

std::shared_ptr<BlockPool> Cache::make_pool(const StoreOptions& options) {
  // With no slack, every block would fault in the pages that the last one gave back.
  const std::uint64_t slack = std::max<std::uint64_t>(options.cache_bytes / 16, 4 << 20);
  return std::make_shared<BlockPool>(std::min(options.warm_bytes, options.cache_bytes),
                                     std::min(options.cache_bytes, UINT64_MAX - slack) + slack);
}

void Cache::set_limits(const StoreOptions& options, std::shared_ptr<BlockPool> pool) {
  capacity_ = options.cache_bytes;
  max_unpinned_bytes_ = options.unpinned_bytes;
  const std::shared_ptr<BlockPool> old = std::exchange(pool_, std::move(pool));
  make_room(0);
  if (old.use_count() > 1) detail::keep_no_free_pages(*old);
}

Cache::Entry* Cache::find(const Edition& edition) {
  const auto found = entries_.find(edition);
  return found == entries_.end() ? nullptr : found->second.get();
}

bool Cache::make_room(std::uint64_t bytes, std::span<const Edition> spared) {
  const auto is_too_full = [&] { return used_bytes_ + bytes > capacity_; };
  for (auto next = unpinned_.begin(); next != unpinned_.end() && is_too_full();) {
    Entry& entry = *next++;
    if (!std::ranges::binary_search(spared, entry.edition)) evict(entry);
  }
  return !is_too_full();
}

Cache::Entry& Cache::add(const Edition& edition, std::uint64_t size) {
  assert(used_bytes_ + charge_for(size) <= capacity_ && !entries_.contains(edition));
  Entry& entry =
      *entries_
           .emplace_hint(entries_.end(), edition, std::make_shared<Entry>(*this, edition, size))
           ->second;
  pinned_bytes_ += charge_for(size);
  return entry;
}

void Cache::pin(Entry& entry) {
  if (entry.pins++ > 0) return;
  unpinned_.erase(unpinned_.iterator_to(entry));
  pinned_bytes_ += charge_for(entry.block.size());
}

void Cache::unpin(Entry& entry) {
  unpin_untrimmed(entry);
  trim();
}

void Cache::unpin_untrimmed(Entry& entry) {
  if (--entry.pins > 0) return;
  pinned_bytes_ -= charge_for(entry.block.size());
  if (!entry.is_whole && unlisted_.erase(entry.shared_from_this()) > 0) return on_room_();
  unpinned_.push_back(entry);
  if (!entry.is_whole || used_bytes_ > capacity_) evict(entry);
  on_room_();
}

void Cache::trim() {
  while (used_bytes_ - pinned_bytes_ > max_unpinned_bytes_ && !unpinned_.empty())
    evict(unpinned_.front());
}

void Cache::unlist(const Edition& edition) {
  auto entry = entries_.extract(edition);
  if (!entry) return;
  unlisted_.insert(std::move(entry.mapped()));
  on_eviction_(edition);
}

void Cache::evict(Entry& entry) {
  const Edition edition = entry.edition;
  unpinned_.erase(unpinned_.iterator_to(entry));
  on_eviction_(edition);
  entries_.erase(edition);
}

void Cache::add_to(StoreSnapshot& snapshot) const {
  snapshot.cached_bytes = used_bytes_;
  snapshot.pinned_bytes = pinned_bytes_;
}

}  // namespace landfall::store
