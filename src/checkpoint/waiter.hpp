#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <memory>
#include <mutex>

#include "landfall/view.hpp"

namespace landfall::checkpoint {

/// Every wait of the checkpoints' thread goes through this, so that it can be cut short with no
/// help from a worker or a disk. Whatever it waits for must own the memory that it uses. The
/// callbacks that it posts need no worker, nor do wrappers of them that name the same `sleeper`.
class Waiter {
 public:
  using Post = absl::FunctionRef<void(Callback)>;

  /// `on_departure` is told the number of a view that a member has left. It must not block.
  explicit Waiter(Function<void(std::uint64_t)> on_departure);

  /// Follows this view from now on, by a receive on `channel` that nobody answers.
  void watch(const View& view, const Channel& channel) const;
  /// Ends all waits, now and later. Any thread may call it.
  void stop() const;

  /// Throws if the view has ended, a member has left or the node has closed.
  void require_view() const;
  /// As `block_on_success`. It is for the view's own operations, which end with the view.
  void await(Post post) const;
  /// The same for work that knows nothing of the view, so it throws as `require_view` does.
  /// `remind` runs first, and again at each time that it returns.
  void await_in_view(Post post, absl::FunctionRef<Clock::time_point()> remind) const;

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable has_changed;
    Function<void(std::uint64_t)> on_departure;
    std::uint64_t view = 0;
    Error views_end;
    bool is_stopped = false;
  };
  using Outcome = std::shared_ptr<std::optional<Error>>;

  [[nodiscard]] Outcome start(Post post) const;

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace landfall::checkpoint
