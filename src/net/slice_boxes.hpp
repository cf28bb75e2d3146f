#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "landfall/job_stack.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/base/shards.hpp"

namespace landfall::net {

/// Where the posts for each slice's peers wait while the engine is split. They belong to no shard,
/// so they keep their order when a slice changes hands.
///
/// The node runs them ahead of its own posts. So none may be left here while an earlier one waits
/// for the node: see `Mailbox::lets_posts_pass`.
class SliceBoxes {
 public:
  explicit SliceBoxes(const protocol::Shards& shards) : shards_(shards) {}

  /// Call `Mailbox::note_post_in` next.
  void push(Job* job, unsigned slice) { boxes_[slice].jobs.push(Batch(job)); }
  /// The same, and leaves a trail as `Mailbox::leave_trail` does. The poster's own would lead to
  /// other slices.
  void push(protocol::Operation* operation, unsigned slice) {
    constexpr auto relaxed = std::memory_order_relaxed;
    Box& box = boxes_[slice];
    protocol::prefetch_line(&box);
    const unsigned place = box.next_place.load(relaxed);
    box.next_place.store((place + 1) % box.latest.size(), relaxed);
    operation->posted_earlier = box.latest[place].load(relaxed);
    box.latest[place].store(operation, relaxed);
    box.jobs.push(Batch(operation));
  }
  /// Returns who must hear of it, which is the node if the engine has just been merged.
  protocol::ShardIndex note_push(unsigned slice) {
    const protocol::ShardIndex owner = shards_.owner_of_slice(slice);
    if (owner == protocol::whole_node) has_strays_ = true;
    return owner;
  }

  [[nodiscard]] bool has_any_for(protocol::ShardIndex shard) const {
    if (shard == protocol::whole_node) return has_strays_;
    for (unsigned slice = 0; slice < shards_.slices(); ++slice) {
      if (shards_.owner_of_slice(slice) == shard && !boxes_[slice].jobs.empty()) return true;
    }
    return false;
  }

  /// The node gets those of all slices. `from_newest` is as for `JobStack::take`.
  Batch take(protocol::ShardIndex shard, auto from_newest) {
    const bool is_node = shard == protocol::whole_node;
    Batch all;
    if (is_node && !shards_.is_split() && !has_strays_) return all;
    if (is_node) has_strays_ = false;
    for (unsigned slice = 0; slice < shards_.slices(); ++slice) {
      if (is_node || shards_.owner_of_slice(slice) == shard)
        all.append(boxes_[slice].jobs.take(from_newest));
    }
    return all;
  }
  [[nodiscard]] bool are_in_use() const { return shards_.is_split(); }
  /// The engine has been merged.
  void leave_all_to_node() { has_strays_ = true; }

 private:
  struct alignas(64) Box {
    JobStack jobs;
    /// Only a hint, so posters may race for it.
    std::array<std::atomic<const Job*>, 6> latest{};
    std::atomic<unsigned> next_place{0};
  };

  const protocol::Shards& shards_;
  const std::unique_ptr<Box[]> boxes_ = std::make_unique<Box[]>(shards_.slices());
  std::atomic<bool> has_strays_{false};
};

}  // namespace landfall::net
