#include "chaos/workload/posters.hpp"

#include <absl/hash/hash.h>

namespace landfall::chaos {

void Posters::Thread::catch_up() const {
  while (const std::uint32_t count = unposted) unposted.wait(count);
}

Posters::Thread* Posters::thread_of(const Operation& operation) {
  const std::size_t index =
      absl::HashOf(operation.peers, operation.channel, operation.tag) % (threads_.size() + 1);
  return index < threads_.size() ? &threads_[index] : nullptr;
}

void Posters::hand_over(const Operation& operation, Function<void()> post) {
  Thread* const thread = thread_of(operation);
  if (thread == nullptr) return post();
  ++thread->unposted;
  thread->pool.submit([thread, post = std::move(post)]() mutable {
    post();
    if (--thread->unposted == 0) thread->unposted.notify_one();
  });
}

void Posters::catch_up(const Operation& operation) {
  if (const Thread* thread = thread_of(operation)) thread->catch_up();
}

void Posters::catch_up() {
  for (const Thread& thread : threads_) thread.catch_up();
}

}  // namespace landfall::chaos
