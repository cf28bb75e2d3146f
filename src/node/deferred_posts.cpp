#include "node/deferred_posts.hpp"

#include <atomic>
#include <cassert>

namespace landfall::detail {
namespace {

/// Runs the callback once the engine's drain and the deferred posts have both ended.
struct HeldDrain {
  void end_one_of_two() {
    if (one_has_ended.exchange(true)) callback(std::move(result));
  }

  Callback callback;
  Completion result;
  std::atomic<bool> one_has_ended = false;
};

}  // namespace

Callback DeferredPosts::add(Callback callback) {
  auto end = [self = shared_from_this()](Group* group) { self->end_one(*group); };
  std::unique_ptr<Group, decltype(end)> counted(&count_one(), std::move(end));
  return [counted = std::move(counted), callback = std::move(callback)](Completion done) mutable {
    counted.reset();  // First, as for a plain post: the callback itself may wait for a drain.
    if (callback) callback(std::move(done));
  };
}

Callback DeferredPosts::after_current(Callback callback) {
  const std::lock_guard lock(mutex_);
  if (groups_.empty() || !callback) return callback;
  const auto drain = std::make_shared<HeldDrain>();
  groups_.back().drains.push(Job::from([drain] { drain->end_one_of_two(); }));
  drain->callback = std::move(callback);
  return [drain](Completion done) {
    drain->result = std::move(done);
    drain->end_one_of_two();
  };
}

DeferredPosts::Group& DeferredPosts::count_one() {
  const std::lock_guard lock(mutex_);
  if (groups_.empty() || !groups_.back().drains.empty()) groups_.emplace_back();
  ++groups_.back().posts;
  return groups_.back();
}

void DeferredPosts::end_one(Group& group) {
  Batch due;
  {
    const std::lock_guard lock(mutex_);
    assert(group.posts > 0);
    --group.posts;
    for (; !groups_.empty() && groups_.front().posts == 0; groups_.pop_front()) {
      due.append(std::move(groups_.front().drains));
    }
  }
  if (!due.empty()) queue_->push(std::move(due));
}

}  // namespace landfall::detail
