#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <stdexcept>

namespace landfall::test {

/// How long a test waits for something that must happen. It only turns a hang into a failure.
inline constexpr std::chrono::seconds patience{60};
/// How long a test watches for something that must not happen.
inline constexpr std::chrono::milliseconds a_while{150};

/// A callback or handler that keeps what it is called with. Copies share their contents.
template <typename T>
class Inbox {
 public:
  void operator()(T item) const {
    const std::lock_guard lock(state_->mutex);
    state_->items.push_back(std::move(item));
    state_->arrived.notify_all();
  }

  /// Waits for the oldest item. Throws if none comes.
  T next(std::chrono::seconds limit = patience) const {
    std::unique_lock lock(state_->mutex);
    if (!wait(lock, limit)) throw std::runtime_error("a callback that was due never ran");
    T item = std::move(state_->items.front());
    state_->items.pop_front();
    return item;
  }

  [[nodiscard]] bool stays_empty(std::chrono::milliseconds period = a_while) const {
    std::unique_lock lock(state_->mutex);
    return !wait(lock, period);
  }

  [[nodiscard]] std::size_t size() const {
    const std::lock_guard lock(state_->mutex);
    return state_->items.size();
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable arrived;
    std::deque<T> items;
  };

  bool wait(std::unique_lock<std::mutex>& lock, std::chrono::milliseconds limit) const {
    return state_->arrived.wait_for(lock, limit, [this] { return !state_->items.empty(); });
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace landfall::test
