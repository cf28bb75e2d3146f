#include "replay/run/relayed_blocks.hpp"

namespace landfall::replay {

void RelayedBlocks::publish(Tag tag, ConstBuffer block, std::uint32_t consumers) {
  {
    const std::scoped_lock lock(mutex_);
    published_[tag].consumers_left = consumers;
  }
  ++pending_;
  store_.publish(tag, block, [this, tag](Completion released) {
    std::unique_lock lock(mutex_);
    Callback last = std::move(published_.extract(tag).mapped().on_release);
    lock.unlock();
    if (last) last(std::move(released));
    --pending_;
  });
}

void RelayedBlocks::await_consumer(Rank consumer, Tag tag, Callback callback) {
  auto on_word = [this, tag, callback = std::move(callback)](Completion done) mutable {
    std::unique_lock lock(mutex_);
    const auto block = published_.find(tag);
    const bool is_last =
        done.ok() && block != published_.end() && --block->second.consumers_left == 0;
    if (is_last) std::swap(block->second.on_release, callback);
    lock.unlock();
    is_last ? store_.withdraw(tag) : callback(std::move(done));
  };
  messenger_.receive(consumer, tag, {}, 0, std::move(on_word));
}

void RelayedBlocks::get(Rank owner, Tag tag, std::int32_t priority, Store::GetCallback callback) {
  ++pending_;
  store_.get(owner, tag,
             [this, callback = std::move(callback)](Completion done, Pinned block) mutable {
               // If this send fails, the owner is lost, which the run hears of by itself.
               if (done.ok()) messenger_.send(done.peer, done.tag, {}, 0, [](const Completion&) {});
               callback(std::move(done), std::move(block));
               --pending_;
             },
             {.priority = priority});
}

}  // namespace landfall::replay
