#pragma once

#include <deque>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {

inline constexpr ChannelId store_channel = 1;

/// A get in flight. Destroying it unpins its blocks.
class Get {
 public:
  Get(const Store& store, std::vector<BlockName> blocks, GetOptions options = {})
      : id_(store.get_all(
            std::move(blocks),
            [results = results_](Completion done, std::vector<Pinned> pins) {
              results({std::move(done), std::move(pins)});
            },
            options)) {}
  Get(const Store& store, Rank owner, BlockKey key, GetOptions options = {})
      : id_(store.get(
            owner, key,
            [results = results_](Completion done, Pinned pin) {
              results({std::move(done), {std::move(pin)}});
            },
            options)) {}

  [[nodiscard]] GetId id() const { return id_; }
  [[nodiscard]] bool stays_pending() const { return !result_ && results_.stays_empty(); }

  const Completion& wait() {
    if (!result_) result_ = results_.next();
    return result_->done;
  }
  Pinned& block(std::size_t index = 0) {
    wait();
    return result_->blocks.at(index);
  }
  /// Waits, and tells whether the block at `index` is exactly `pattern(size, seed)`.
  testing::AssertionResult holds(std::size_t size, std::uint64_t seed = 0, std::size_t index = 0) {
    if (!wait().ok()) return testing::AssertionFailure() << wait();
    if (block(index).size() == size && is_pattern(block(index).as<std::byte>(), seed))
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << "it has " << block(index).size() << " other bytes";
  }

 private:
  struct Result {
    Completion done;
    std::vector<Pinned> blocks;
  };

  Inbox<Result> results_;
  std::optional<Result> result_;
  GetId id_;
};

/// Publishes a block that completes when it is released. It is then overwritten, so that a late
/// read would show.
inline Transfer publish(const Store& store, BlockKey key, Bytes block) {
  return {std::move(block), [&](Bytes& buffer, Callback done) {
            store.publish(key, buffer,
                          [&buffer, done = std::move(done)](Completion result) mutable {
                            std::ranges::fill(buffer, std::byte{});
                            done(std::move(result));
                          });
            return OperationId::none;
          }};
}

inline StoreSnapshot inspect(const Store& store) {
  return block_on<StoreSnapshot>([&](auto done) { store.inspect(std::move(done)); });
}

/// A job in this process, with a store on each rank.
class Stores {
 public:
  explicit Stores(Rank size, StoreOptions options = {}) : nodes(size) {
    for (Rank rank = 0; rank < size; ++rank)
      stores_.emplace_back(std::in_place, nodes[rank].channel(store_channel), options);
  }

  Store& operator[](Rank rank) { return stores_.at(rank).value(); }
  void destroy(Rank rank) { stores_.at(rank).reset(); }

  Nodes nodes;

 private:
  std::deque<std::optional<Store>> stores_;
};

}  // namespace landfall::test
