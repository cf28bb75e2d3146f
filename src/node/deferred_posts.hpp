#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>

#include "landfall/completion.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::detail {

/// Makes drains wait for operations that a task runtime has accepted and will post later. The
/// engine knows nothing of those. Any thread may use it.
class DeferredPosts : public std::enable_shared_from_this<DeferredPosts> {
 public:
  explicit DeferredPosts(std::shared_ptr<ReadyQueue> queue) : queue_(std::move(queue)) {}

  /// Counts one deferred post, until the callback returned is called or destroyed.
  Callback add(Callback callback);
  /// Holds a drain's callback back until the posts that are deferred now have ended.
  Callback after_current(Callback callback);

 private:
  /// Posts with no drain between them, and the drains that came next.
  struct Group {
    std::size_t posts = 0;
    Batch drains;
  };

  Group& count_one();
  void end_one(Group& group);

  const std::shared_ptr<ReadyQueue> queue_;
  std::mutex mutex_;
  std::deque<Group> groups_;  ///< Oldest first. The first has posts.
};

}  // namespace landfall::detail
