#include "checkpoint/posts.hpp"

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

/// A checkpoint's blocks must not hold up those that tasks are waiting for.
PostOptions options_for(Tag tag) {
  return {.priority = tag == Posts::blocks_tag ? INT32_MIN : 0, .label = "checkpoint"};
}

}  // namespace

void Posts::State::settle(std::unique_lock<std::mutex> lock) {
  if (!waiting || (pending > 0 && !failure)) return;
  Callback tell = std::move(waiting);
  Completion end{.error = failure};
  lock.unlock();
  tell(std::move(end));
}

Callback Posts::count_one() {
  const std::scoped_lock lock(state_->mutex);
  ++state_->pending;
  return detail::Waking(detail::any_sleeper(),
                        [state = state_, memory = memory_](Completion done) mutable {
                          memory.reset();  // So that the one that waits is the last to have it.
                          std::unique_lock own(state->mutex);
                          --state->pending;
                          if (!state->failure) state->failure = std::move(done.error);
                          state->settle(std::move(own));
                        });
}

void Posts::post(Rank destination, Tag tag, std::span<const ConstBuffer> pieces) {
  detail::send(channel_, destination, tag + shift_, pieces, count_one(), options_for(tag),
               {.is_inner = true});
}

void Posts::post(Rank source, Tag tag, std::span<const MutableBuffer> pieces) {
  PostOptions options = options_for(tag);
  options.exact_size = true;
  detail::receive(channel_, source, tag + shift_, pieces, count_one(), options, {.is_inner = true});
}

void Posts::await() {
  const auto start = [this](Callback done) {
    std::unique_lock lock(state_->mutex);
    state_->waiting = std::move(done);
    state_->settle(std::move(lock));
  };
  waiter_.await_in_view(start, [] { return Clock::now() + std::chrono::hours(1); });
}

}  // namespace landfall::checkpoint
