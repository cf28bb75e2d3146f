#pragma once

#include <atomic>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "landfall/store.hpp"
#include "replay/messenger.hpp"

namespace landfall::replay {

/// Moves popular blocks through the store, and looks to the runner like sends and receives. A
/// block's key is its tag. Each consumer tells the owner, with an empty message, when it has the
/// block, and the owner withdraws it after the last. Any worker may call it.
class RelayedBlocks {
 public:
  RelayedBlocks(Messenger& messenger, Store store)
      : messenger_(messenger), store_(std::move(store)) {}

  /// Call `await_consumer` once for each of the `consumers` afterwards.
  void publish(Tag tag, ConstBuffer block, std::uint32_t consumers);
  /// Completes when `consumer` has the block. The last also waits until the block is free.
  void await_consumer(Rank consumer, Tag tag, Callback callback);
  void get(Rank owner, Tag tag, std::int32_t priority, Store::GetCallback callback);
  /// Whether the store has run all its callbacks, as it does once its channel is revoked.
  [[nodiscard]] bool is_idle() const { return pending_ == 0; }

 private:
  struct Published {
    std::uint32_t consumers_left = 0;
    Callback on_release{};
  };

  Messenger& messenger_;
  Store store_;
  std::atomic<std::uint32_t> pending_{0};
  std::mutex mutex_;
  absl::flat_hash_map<Tag, Published> published_;
};

}  // namespace landfall::replay
