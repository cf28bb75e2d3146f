#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <vector>

#include "landfall/types.hpp"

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

/// Per-tag state, kept only while the tag has something pending. `Entry` has a `key` member.
/// The table is sharded so that growing to half a million entries never stalls the loop for long.
template <typename Entry>
class Table {
 public:
  [[nodiscard]] Entry* find(const Key& key) {
    if (size_ == 0) return nullptr;
    auto& shard = shard_of(key);
    const auto found = shard.find(key);
    return found == shard.end() ? nullptr : found->second.get();
  }

  Entry& find_or_add(const Key& key) {
    auto& entry = shard_of(key)[key];
    if (entry) return *entry;
    if (spares_.empty()) spares_.push_back(std::make_unique<Entry>());
    entry = std::move(spares_.back());
    spares_.pop_back();
    entry->key = key;
    ++size_;
    return *entry;
  }

  /// The entry must be back in its initial state.
  void erase(Entry& entry) {
    auto node = shard_of(entry.key).extract(entry.key);
    if (spares_.size() < max_spares) spares_.push_back(std::move(node.mapped()));
    --size_;
  }

  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  static constexpr std::size_t max_spares = 4096;

  auto& shard_of(const Key& key) {
    return shards_[((key.tag + key.peer) * 0x9E3779B97F4A7C15) >> 58];
  }

  std::array<absl::flat_hash_map<Key, std::unique_ptr<Entry>>, 64> shards_;
  std::vector<std::unique_ptr<Entry>> spares_;
  std::size_t size_ = 0;
};

}  // namespace landfall::protocol
