#pragma once

#include <atomic>
#include <memory>

#include "landfall/job_stack.hpp"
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
  };

  const protocol::Shards& shards_;
  const std::unique_ptr<Box[]> boxes_ = std::make_unique<Box[]>(shards_.slices());
  std::atomic<bool> has_strays_{false};
};

}  // namespace landfall::net
