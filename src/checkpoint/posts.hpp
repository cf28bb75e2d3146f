#pragma once

#include <memory>
#include <mutex>
#include <span>

#include "checkpoint/group.hpp"

namespace landfall::checkpoint {

/// Sends and receives between members, which are awaited together. They need no worker, hold up no
/// drain or exit, and do not end the view when they fail.
class Posts {
 public:
  // Neither collectives nor their relays use the 255 tags from this one on.
  static constexpr Tag entries_tag = (Tag{0b101} << 61U) + 1;
  static constexpr Tag wants_tag = entries_tag + 1;
  static constexpr Tag blocks_tag = entries_tag + 2;
  static constexpr Tag reduce_tag = entries_tag + 3;
  static constexpr Tag tags_in_a_lane = 4;

  /// `memory` owns the buffers, and is kept until all have ended.
  Posts(const Group& group, std::shared_ptr<const void> memory)
      : channel_(group.view().channel(Group::collectives_channel)),
        waiter_(group.waiter()),
        shift_(static_cast<Tag>(group.lane()) * tags_in_a_lane),
        memory_(std::move(memory)) {}

  void post(Rank destination, Tag tag, std::span<const ConstBuffer> pieces);
  void post(Rank source, Tag tag, std::span<const MutableBuffer> pieces);
  void send(Rank destination, Tag tag, ConstBuffer bytes) { post(destination, tag, {&bytes, 1}); }
  void receive(Rank source, Tag tag, MutableBuffer bytes) { post(source, tag, {&bytes, 1}); }

  /// Returns once all so far have succeeded. Throws at the first failure, or as
  /// `Waiter::require_view` does.
  void await();

 private:
  struct State {
    /// Tells the one that waits, if it is time.
    void settle(std::unique_lock<std::mutex> lock);

    std::mutex mutex;
    std::size_t pending = 0;
    Error failure;
    Callback waiting;
  };

  Callback count_one();

  Channel channel_;
  Waiter waiter_;
  Tag shift_;
  std::shared_ptr<const void> memory_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace landfall::checkpoint
