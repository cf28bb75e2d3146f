#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/unordered_set.hpp>
#include <memory>
#include <vector>

#include "landfall/types.hpp"
#include "protocol/base/list.hpp"
#include "protocol/base/prefetch.hpp"

namespace landfall::protocol {

struct Key {
  Tag tag = 0;
  ChannelId channel = 0;
  Rank peer = 0;

  bool operator==(const Key&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const Key& key) {  // NOLINT: Abseil chose the name
    return State::combine(std::move(state), key.tag, std::uint64_t{key.channel} << 32 | key.peer);
  }
};

struct TableEntry : boost::intrusive::unordered_set_base_hook<AutoUnlink> {
  /// glibc leaves freed blocks of up to 128 bytes unmerged, and later merges them all in one call.
  /// After half a million entries that takes over 10 ms.
  static void* operator new(std::size_t bytes) {
    return ::operator new(std::max<std::size_t>(bytes, 136));
  }
  static void operator delete(void* entry) { ::operator delete(entry); }

  Key key;
};

/// Per-tag state, kept only while the tag has something pending.
///
/// Entries come and go at the rate of messages, so the table chains them: an open-addressed one
/// spent a quarter of the loop's time sweeping up after erasures. It is sharded so that growing to
/// half a million entries never stalls the loop for long.
template <std::derived_from<TableEntry> Entry>
class Table {
 public:
  Table() = default;
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;
  ~Table() {
    for (Shard& shard : shards_) shard.entries.clear_and_dispose(std::default_delete<Entry>());
  }

  [[nodiscard]] Entry* find(const Key& key) {
    Set& entries = shard_of(key).entries;
    const auto found = entries.find(key);
    return found == entries.end() ? nullptr : &*found;
  }

  class Chain;
  /// The first of the steps by which a search for `key` would miss the cache.
  Chain prefetch_chain(const Key& key) {
    Shard& shard = shard_of(key);
    const std::size_t bucket = shard.entries.bucket(key);
    prefetch_line(&shard.buckets[bucket]);
    return {shard.entries, bucket};
  }

  Entry& find_or_add(const Key& key) {
    Shard& shard = shard_of(key);
    if (shard.size >= shard.limit) grow(shard);
    typename Set::insert_commit_data place;
    const auto [found, is_new] = shard.entries.insert_check(key, place);
    if (!is_new) return *found;
    if (spares_.empty()) spares_.push_back(std::make_unique<Entry>());
    Entry& entry = *spares_.back().release();
    spares_.pop_back();
    if (spares_.size() >= 2) prefetch(spares_.end()[-2].get());
    entry.key = key;
    ++shard.size;
    shard.entries.insert_commit(entry, place);
    return entry;
  }

  /// The entry must be back in its initial state.
  void erase(Entry& entry) {
    std::unique_ptr<Entry> spare(&entry);
    entry.unlink();
    --shard_of(entry.key).size;
    if (spares_.size() < max_spares) spares_.push_back(std::move(spare));
  }

 private:
  static constexpr std::size_t max_spares = 4096;

  /// Runs of eight consecutive tags share a cache line of buckets.
  struct Hash {
    std::uint64_t operator()(const Key& key) const {
      constexpr std::uint64_t odd = 0x9E3779B97F4A7C15;
      std::uint64_t mixed =
          ((key.tag >> 3) + (std::uint64_t{key.channel} << 32 | key.peer) * odd) * odd;
      mixed = (mixed ^ mixed >> 32) * odd;
      return (mixed ^ mixed >> 32) + (key.tag & 7);
    }
  };

  struct KeyOf {
    using type = Key;
    const Key& operator()(const Entry& entry) const { return entry.key; }
  };

  using Set = boost::intrusive::unordered_set<
      Entry, boost::intrusive::key_of_value<KeyOf>, boost::intrusive::hash<Hash>,
      boost::intrusive::power_2_buckets<true>, boost::intrusive::constant_time_size<false>>;

  struct Shard {
    std::vector<typename Set::bucket_type> buckets{8};
    Set entries{{buckets.data(), buckets.size()}};
    std::size_t size = 0;
    std::size_t limit = 2;
  };

  [[gnu::noinline]] void grow(Shard& shard) {
    decltype(shard.buckets) more(2 * shard.buckets.size());
    shard.entries.rehash({more.data(), more.size()});
    shard.buckets.swap(more);
    // Shards fill at the same rate. Their limits differ, or all would grow in one turn.
    const auto place = static_cast<std::size_t>(&shard - shards_.data());
    shard.limit = shard.buckets.size() * (shards_.size() + place) / (3 * shards_.size());
  }

  Shard& shard_of(const Key& key) { return shards_[Hash()(key) >> 58]; }

  std::array<Shard, 64> shards_;
  std::vector<std::unique_ptr<Entry>> spares_;
};

/// The entries that share a bucket, or none. It is only a hint, since the table may have grown.
template <std::derived_from<TableEntry> Entry>
class Table<Entry>::Chain {
 public:
  Chain() = default;
  Chain(const Set& entries, std::size_t bucket) : entries_(&entries), bucket_(bucket) {}

  /// Those before that place should be in the cache by now.
  void prefetch_entry(std::size_t place) const {
    if (const Entry* const entry = find_if([&](const Entry&) { return place-- == 0; }))
      prefetch(entry);
  }
  [[nodiscard]] const Entry* find(const Key& key) const {
    return find_if([&](const Entry& entry) { return entry.key == key; });
  }

 private:
  [[nodiscard]] const Entry* find_if(auto is_wanted) const {
    if (entries_ == nullptr) return nullptr;
    for (auto entry = entries_->begin(bucket_); entry != entries_->end(bucket_); ++entry) {
      if (is_wanted(*entry)) return &*entry;
    }
    return nullptr;
  }

  const Set* entries_ = nullptr;
  std::size_t bucket_ = 0;
};

}  // namespace landfall::protocol
