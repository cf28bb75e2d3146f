#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "landfall/channel.hpp"

namespace landfall {

namespace store {
class Service;
}

/// Chosen by a block's owner. Each rank has its own keys.
using BlockKey = std::uint64_t;

struct BlockName {
  Rank owner = 0;
  BlockKey key = 0;
};

/// Names a get for `Store::cancel`. It stays safe to use after the get completes.
enum class GetId : std::uint64_t { none = 0 };

/// The bytes of a block, which stay in memory until the last copy of this object is destroyed.
/// Copies are cheap, and any thread may hold one. It may outlive its store and its node, but not
/// the ready queue. It can be passed as the buffer of a send.
class Pinned {
 public:
  Pinned() = default;
  Pinned(std::span<const std::byte> bytes, std::shared_ptr<const void> pin)
      : bytes_(bytes), pin_(std::move(pin)) {}

  /// False for the block of a get that failed.
  explicit operator bool() const { return pin_ != nullptr; }

  [[nodiscard]] const std::byte* data() const { return bytes_.data(); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] const std::byte* begin() const { return data(); }
  [[nodiscard]] const std::byte* end() const { return data() + size(); }

  /// The bytes as an array. A block from another rank is aligned to 64 bytes.
  template <typename T>
  [[nodiscard]] std::span<const T> as() const {
    return {reinterpret_cast<const T*>(data()), size() / sizeof(T)};
  }

 private:
  std::span<const std::byte> bytes_;
  std::shared_ptr<const void> pin_;
};

struct StoreOptions {
  /// The most that this rank holds of other ranks' blocks, pinned or not. A block counts as at
  /// least 4 KiB. Memory is taken only as the cache fills.
  std::uint64_t cache_bytes = std::uint64_t{1} << 30;
  /// The most of that which is kept with no pin, for later gets and to relay to other ranks.
  std::uint64_t unpinned_bytes = UINT64_MAX;
  /// How many gets of unpublished keys this rank remembers as their owner, at 64 bytes each. Any
  /// more wait at the ranks that asked, and take one more round trip once their key is published.
  std::uint32_t waiting_gets = 1U << 18;
  /// The constructor faults in this much of the cache, so that the first blocks arrive as fast as
  /// later ones.
  std::uint64_t warm_bytes = 0;
};

struct GetOptions {
  /// Higher goes first, for room in the cache and on the network.
  std::int32_t priority = 0;
  /// Is given the get's id before the callback can run, for a place that the callback frees.
  GetId* id = nullptr;
};

struct StoreSnapshot {
  std::uint64_t published_blocks = 0;
  std::uint64_t waiting_gets = 0;  ///< From any rank, for keys that this one has not published.
  std::uint64_t pending_gets = 0;  ///< Of this rank.
  std::uint64_t gets_without_room = 0;  ///< Those of `pending_gets` that wait for pins to go.
  std::uint64_t cached_bytes = 0;
  std::uint64_t pinned_bytes = 0;  ///< The part of `cached_bytes` that is pinned or on its way.

  // Totals. They count chunks, and so leave out the blocks that are small enough for one record.
  std::uint64_t bytes_from_owners = 0;
  std::uint64_t bytes_from_relays = 0;
  std::uint64_t failed_relays = 0;  ///< Chunks that a relay lacked, damaged or was late with.
};

/// Immutable blocks that any rank can get by naming their owner and key. The owner posts no send
/// for them, and needs no free worker. Ranks that hold a popular block pass it on to the others.
///
/// Each rank makes one on the same channel, which nothing else uses. Any thread may call it, and no
/// call blocks. Each callback runs exactly once, through the ready queue. In a `Completion`, `peer`
/// is the block's owner and `tag` is its key.
///
/// A rank's gets of one block share one transfer and one copy, which stays until the last `Pinned`
/// is destroyed. The block that has been unpinned for longest is evicted first. When too much is
/// pinned, gets wait for room in order of priority and then of age, but one that fits passes those
/// that do not. If none of the first 64 fits, the one that needs least goes next. Free pages and
/// padding may take a sixteenth more than `cache_bytes`, or 4 MiB.
///
/// A block moves with the highest priority of any rank's get for it. At equal priority, a much
/// smaller block or message goes first.
///
/// A get fails with:
///
/// - `peer_lost` within 10 s if the owner crashes, stops or is cut off, even for a cached block.
///   Pinned blocks stay valid. After a restart and readmission the new process answers, and no
///   cache gives the old one's bytes.
/// - `peer_left` if the owner closes its node, whose own publishes get `closed`.
/// - `too_large` if its blocks exceed `cache_bytes`, or number over 65,536.
/// - `no_room` if the pending gets would name over 262,144 blocks, since more could not all fail
///   within 10 s.
/// - `invalid_argument` if the published memory cannot be read.
/// - `revoked`, as does every publish, if the channel is revoked.
///
/// No get fails because of another rank that passes a block on. A rank connects to those ranks, so
/// it may hear of the loss of a peer that the program never named.
class LANDFALL_API Store {
 public:
  using GetCallback = Function<void(Completion, Pinned)>;
  using GetAllCallback = Function<void(Completion, std::vector<Pinned>)>;

  /// No message is sent. Throws `Exception` if the channel has a store already, and
  /// `std::bad_alloc` if there is no memory to warm.
  explicit Store(const Channel& channel, StoreOptions options = {});
  Store(Store&& other) noexcept = default;
  Store& operator=(Store&&) = delete;
  /// Cancels the pending gets and withdraws every block.
  ~Store();

  /// Lends `block`, which must not change until `released` runs. That is when it has been withdrawn
  /// and nothing reads it any more. A key that is published already gives `invalid_argument`.
  ///
  /// If that failure has no callback, the channel is revoked. Free the block only after `released`,
  /// even if the store is destroyed first. `drain` waits for neither publishes nor gets.
  void publish(BlockKey key, ConstBuffer block, Callback released) const;
  /// Frees the key for another block, at once. Transfers that have begun will finish. Other gets of
  /// the key wait for its next block. It does nothing if the key is not published.
  void withdraw(BlockKey key) const;

  /// Waits until `owner` has published `key` and the cache has room, and fetches the block unless
  /// this rank has it. The owner is asked every time, so a cached block is never stale. It fails if
  /// the owner is lost or leaves. This rank's own blocks are not copied, and take no room.
  GetId get(Rank owner, BlockKey key, GetCallback callback, GetOptions options = {}) const;
  /// Gets all of a task's inputs, in the order given. Their room is reserved in one step, so tasks
  /// cannot fill the cache with half of their inputs each. If one block fails, none is returned.
  GetId get_all(std::vector<BlockName> blocks, GetAllCallback callback,
                GetOptions options = {}) const;
  /// Ends the get with `cancelled`, unless it has completed. Other gets of the block carry on.
  void cancel(GetId get) const;

  void inspect(Function<void(StoreSnapshot)> callback) const;

 private:
  std::shared_ptr<store::Service> service_;
};

}  // namespace landfall
