#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "collectives/tags.hpp"
#include "landfall/channel.hpp"

namespace landfall::collectives {

/// What the collectives of one node share, since a channel can outlive one `Collectives` and pass
/// to the next while operations are pending on it. Any thread may use it.
class Registry {
 public:
  /// A place in the line for a tag, or a block of shared tags. It is made ahead, so that neither
  /// joining the line nor leaving it allocates.
  class Turn {
   public:
    Turn(ChannelId channel, Tag first_tag);

   private:
    friend Registry;
    using Line = std::multimap<std::pair<ChannelId, Tag>, Turn*>;

    Line::node_type place_;
    Line::iterator in_line_{};
    std::atomic<Job*> resume_ = nullptr;  ///< While it waits.
  };

  static std::shared_ptr<Registry> of(const Channel& channel);

  explicit Registry(std::uint32_t generation) : generation_(generation) {}

  TagBlock next_local_tags() { return TagBlock::local(generation_, local_blocks_++); }

  /// True if the tags are free. Otherwise `leave` returns `resume` to the one before, in its time.
  bool enter(Turn& turn, Job& resume);
  /// The job of the next in line, or null. Unless it `passes_it_on`, all the others must give up.
  Job* leave(Turn& turn, bool passes_it_on = true);
  /// Leaves the line before its turn. False if that has come, and then `resume` runs.
  bool give_up(Turn& turn);

  /// Has the channel revoked when one of `members` is restarted, until `owner` is forgotten.
  void watch_restarts(const Channel& channel, const void* owner, const Sources& members);
  void forget(const Channel& channel, const void* owner);

 private:
  void tell_node(const Channel& channel);

  const std::uint32_t generation_;
  std::atomic<std::uint64_t> local_blocks_ = 0;
  std::mutex line_mutex_;
  Turn::Line line_;
  std::mutex watch_mutex_;
  std::map<ChannelId, std::map<const void*, Sources>> watchers_;
};

}  // namespace landfall::collectives
