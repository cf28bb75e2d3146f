#pragma once

#include <atomic>
#include <coroutine>
#include <memory>

#include "landfall/api.h"
#include "landfall/completion.hpp"

/// What `Pending` needs so that a failure which nobody awaits is reported as if it had no callback.
namespace landfall {

/// For a callback that only stores its failure. That counts as unheard until the result, which may
/// be empty, is destroyed. Calling the result leaves the failure to a drain, `close` or the exit.
LANDFALL_API Function<void()> keep_unheard(const Error& failure);

namespace detail {

/// What a `Pending` shares with its operation.
struct Awaited {
  /// A `Pending` whose constructor throws is never dropped.
  ~Awaited() { drop(); }

  void finish() {
    if (other_side_came.exchange(true)) waiter.resume();
  }

  // Of `keep` and `drop`, whichever comes second leaves the failure to a drain.

  /// The operation has failed. The argument is like a result of `keep_unheard`.
  void keep(Function<void()> leave) {
    if (!leave) return;
    leave_unheard = std::move(leave);
    if (fate.exchange(Fate::kept) == Fate::dropped) std::exchange(leave_unheard, {})();
  }
  void drop() {
    if (fate.exchange(Fate::dropped) == Fate::kept && leave_unheard)
      std::exchange(leave_unheard, {})();
  }
  /// It is meaningful only before `keep`.
  [[nodiscard]] bool is_dropped() const { return fate == Fate::dropped; }

  enum class Fate : std::uint8_t { open, kept, dropped };

  Completion result{.error = {ErrorCode::cancelled}, .delivery = Delivery::not_delivered};
  Function<void()> leave_unheard;  ///< Set while there is a failure that nobody has taken.
  std::coroutine_handle<> waiter;
  std::atomic<Fate> fate = Fate::open;
  /// Of the callback and the suspending coroutine, whichever comes second goes on.
  std::atomic<bool> other_side_came = false;
};

}  // namespace detail

/// A callback that Landfall recognises, so that it can tell whether anyone still waits for a
/// failure before a worker has run. It ends the wait even if it is never called.
LANDFALL_API Callback resumer_of(std::shared_ptr<detail::Awaited> state);
/// The `Pending` of this operation is dropped, and the program may have wrapped that callback.
LANDFALL_API void disown(OperationId operation) noexcept;

}  // namespace landfall
