#pragma once

#include <pthread.h>

#include <atomic>
#include <deque>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "landfall/function.hpp"
#include "landfall/types.hpp"
#include "protocol/base/copy_watch.hpp"

namespace landfall::protocol {

/// Counts from 1.
using ShardIndex = unsigned;
/// In place of a shard: whoever has all of the engine.
inline constexpr ShardIndex whole_node = 0;
/// For work that concerns no single peer.
inline constexpr Rank no_peer = ~Rank{0};

/// For sections of well under a microsecond. A thread that slept for one could lose its core to a
/// worker for milliseconds, so it first tries again a few times.
class BriefMutex {
 public:
  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
};

/// Lets several threads serve the peers of one engine. See docs/internals/shards.md.
///
/// Each peer's state is in a *slice* for good, and while the engine is *split*, each slice belongs
/// to a shard. The node *lends* the shards to their threads, which handle the everyday messages of
/// their own peers. For anything else the node recalls them all, and then the engine has one thread
/// again. So a shard may read whatever only the node changes.
class Shards {
 public:
  /// Makes the calling thread that shard's, for a turn.
  class Scope {
   public:
    explicit Scope(ShardIndex shard) : outer_(std::exchange(this_threads_, shard)) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { this_threads_ = outer_; }

   private:
    ShardIndex outer_;
  };

  /// For the little that several shards change. It nests, and does nothing unless they are lent.
  /// No buffer of the program's may be touched under it.
  class Guard {
   public:
    explicit Guard(Shards& shards, bool is_needed = true)
        : held_(shards.are_lent_ && is_needed && shards.enter() ? &shards : nullptr) {}
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { release(); }

    void release() {
      if (held_ != nullptr) std::exchange(held_, nullptr)->leave();
    }

   private:
    Shards* held_;
  };

  /// With a `count` of 0, the node does everything.
  Shards(unsigned count, Rank job_size);
  /// For a part that is tested alone.
  static Shards& none();

  // Any thread may use these.
  [[nodiscard]] unsigned count() const { return count_; }
  [[nodiscard]] unsigned slices() const { return slice_mask_ + 1; }
  /// Neighbours on a grid are often a power of two apart, and should not share one.
  [[nodiscard]] unsigned slice_of(Rank rank) const {
    return (rank + (rank >> slice_bits_) * 5) & slice_mask_;
  }
  /// `whole_node` unless the engine is split.
  [[nodiscard]] ShardIndex owner_of_slice(unsigned slice) const { return owners_[slice].load(); }
  [[nodiscard]] ShardIndex owner_of(Rank rank) const { return owner_of_slice(slice_of(rank)); }
  [[nodiscard]] bool is_node_wanted() const { return is_node_wanted_.load(); }
  CopyWatch& copy_watch(ShardIndex shard) { return locals_[shard].copy_watch; }

  // For a turn of the node or of a shard.
  [[nodiscard]] bool is_split() const { return is_split_; }
  /// Or about to be, so nothing should begin that shards cannot go on with.
  [[nodiscard]] bool are_wanted() const { return are_wanted_; }
  [[nodiscard]] bool are_lent() const { return are_lent_; }
  [[nodiscard]] ShardIndex current() const { return are_lent_ ? this_threads_ : whole_node; }
  [[nodiscard]] bool may_touch_slice(unsigned slice) const {
    return !are_lent_ || owner_of_slice(slice) == this_threads_;
  }
  [[nodiscard]] bool may_touch(Rank rank) const { return may_touch_slice(slice_of(rank)); }
  /// Has the node take a turn before any shard begins another.
  void call_node() {
    if (are_lent_) is_node_wanted_ = true;
  }
  /// The node runs `work` at once. A shard leaves it to the node's next turn.
  void by_node(auto&& work) {
    if (!are_lent_) return work();
    locals_[this_threads_].errands.emplace_back(std::forward<decltype(work)>(work));
    call_node();
  }
  /// Counts work for the peer, in units of about one record.
  void note_load(Rank rank, std::uint64_t frames, std::uint64_t bytes) {
    loads_[slice_of(rank)].units += frames + (bytes >> 13);
  }
  /// Held for the callbacks that run inside a turn, which run one at a time.
  BriefMutex& callback_mutex() { return callback_mutex_; }

  // For the node.
  void set_wanted(bool are_wanted) { are_wanted_ = are_wanted; }
  /// With an owner for each slice, or with none to merge the engine.
  void assign(std::span<const ShardIndex> owners);
  void lend() { are_lent_ = true; }
  void recall();
  /// Runs what the shards have left to it.
  void run_errands();
  [[nodiscard]] bool has_errands() const { return !locals_[whole_node].errands.empty(); }
  /// Since the last call.
  std::uint64_t take_load(unsigned slice) { return std::exchange(loads_[slice].units, 0); }

 private:
  struct alignas(64) Local {
    CopyWatch copy_watch;
    std::deque<Function<void()>> errands;
    bool is_guarded = false;
  };
  struct alignas(64) Load {
    std::uint64_t units = 0;
  };

  /// False if this shard has the lock already.
  bool enter();
  void leave();

  static inline thread_local ShardIndex this_threads_ = whole_node;

  const unsigned count_;
  const unsigned slice_bits_;
  const unsigned slice_mask_ = (1U << slice_bits_) - 1;
  const std::unique_ptr<std::atomic<ShardIndex>[]> owners_ =
      std::make_unique<std::atomic<ShardIndex>[]>(slices());
  const std::unique_ptr<Load[]> loads_ = std::make_unique<Load[]>(slices());
  const std::unique_ptr<Local[]> locals_ = std::make_unique<Local[]>(1 + count_);
  bool is_split_ = false;
  bool are_wanted_ = false;
  bool are_lent_ = false;
  std::atomic<bool> is_node_wanted_{false};
  alignas(64) BriefMutex mutex_;
  alignas(64) BriefMutex callback_mutex_;
};

/// What a turn works with: one for the node, and one for each shard. `->` gives the caller's own.
template <typename T>
class PerShard {
 public:
  template <typename... Arguments>
  explicit PerShard(const Shards& shards, const Arguments&... arguments) : shards_(shards) {
    for (ShardIndex shard = 0; shard <= shards.count(); ++shard)
      all_.push_back(std::make_unique<Padded>(arguments...));
  }

  T& operator[](ShardIndex shard) const { return all_[shard]->value; }
  T& operator*() const { return (*this)[shards_.current()]; }
  T* operator->() const { return &**this; }
  [[nodiscard]] T& of_node() const { return (*this)[whole_node]; }
  [[nodiscard]] T& of_owner(Rank rank) const { return (*this)[shards_.owner_of(rank)]; }
  /// Leaves out the node's.
  void for_each(const auto& visit) const {
    for (ShardIndex shard = 1; shard < all_.size(); ++shard) visit((*this)[shard]);
  }

 private:
  struct alignas(64) Padded {
    explicit Padded(const auto&... arguments) : value(arguments...) {}
    T value;
  };

  const Shards& shards_;
  std::vector<std::unique_ptr<Padded>> all_;
};

/// A container of which each slice has its own, made when its owner first asks for it.
template <typename T>
class PerSlice {
 public:
  explicit PerSlice(const Shards& shards)
      : shards_(shards), all_(std::make_unique<std::unique_ptr<Padded>[]>(shards.slices())) {}

  [[nodiscard]] T& of(Rank rank) const {
    std::unique_ptr<Padded>& own = all_[shards_.slice_of(rank)];
    return own ? own->value : make(own);
  }

 private:
  struct alignas(64) Padded {
    T value;
  };

  /// Apart, so that `of` is small enough to be inlined.
  [[gnu::noinline, gnu::cold]] static T& make(std::unique_ptr<Padded>& place) {
    place = std::make_unique<Padded>();
    return place->value;
  }

  const Shards& shards_;
  std::unique_ptr<std::unique_ptr<Padded>[]> all_;
};

}  // namespace landfall::protocol
