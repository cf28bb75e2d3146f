#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <map>
#include <tuple>

#include "store/relay/uploads.hpp"

namespace landfall::store {

/// This rank's keys: it answers each `Ask` with the edition that the key has, now or once it has
/// one.
class Directory {
 public:
  Directory(Peers& peers, Uploads& uploads) : peers_(peers), uploads_(uploads) {}

  void set_limit(std::uint32_t waiting_gets) { max_waiting_ = waiting_gets; }

  [[nodiscard]] bool contains(BlockKey key) const { return published_.contains(key); }
  void publish(BlockKey key, std::uint64_t version, Pinned block);
  void withdraw(BlockKey key);
  void withdraw_all();

  void handle(Rank source, const Ask& ask);
  void handle(Rank source, const Forget& forget) {
    waiting_.erase({forget.key, source, forget.id});
  }

  [[nodiscard]] bool is_idle() const { return waiting_.empty() && overflow_.empty(); }
  void add_to(StoreSnapshot& snapshot) const;

 private:
  struct Published {
    std::uint64_t version = 0;
    Pinned block;
  };

  void grant(Rank rank, const Ask& ask, const Published& published);

  Peers& peers_;
  Uploads& uploads_;
  absl::flat_hash_map<BlockKey, Published> published_;
  /// The asks for keys that are not published, with their ranks and ids.
  absl::btree_map<std::tuple<BlockKey, Rank, std::uint64_t>, std::int32_t> waiting_;
  std::uint32_t max_waiting_ = StoreOptions().waiting_gets;
  /// Of the asks that found no room there, only the buckets of their keys are kept: 1 KiB a rank.
  std::map<Rank, std::bitset<1U << bucket_bits>> overflow_;
};

}  // namespace landfall::store
