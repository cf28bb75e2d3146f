#pragma once

#include <atomic>
#include <memory>

#include "landfall/error.hpp"

namespace landfall::protocol {
struct Hold;
}

namespace landfall::detail {

class Core;

/// Keeps later drains waiting until it ends. Any thread may make or end one.
class Hold {
 public:
  Hold(std::shared_ptr<Core> core, const protocol::Hold& terms);
  Hold(Hold&& other) noexcept;
  Hold& operator=(Hold&&) = delete;
  ~Hold() { end({}); }

  /// `unheard` is a failure that no callback was told of. The first drain after the hold began
  /// reports it, or else `close` or the exit status. Only the first call counts.
  void end(Error unheard);

 private:
  struct Entry;

  std::shared_ptr<Core> core_;
  Entry* entry_ = nullptr;  ///< The engine frees it, after `end`.
};

/// A hold that is ended by whichever of two threads comes first.
class SharedHold {
 public:
  SharedHold(std::shared_ptr<Core> core, const protocol::Hold& terms)
      : hold_(std::move(core), terms) {}

  /// As `Hold::end` takes it. Call it before the other thread has this object.
  void leave_unheard(Error failure) { unheard_ = std::move(failure); }
  /// It never waits for the other thread.
  void end() {
    if (is_ending_.exchange(true)) return;
    hold_.end(std::move(unheard_));
    has_ended_ = true;
    has_ended_.notify_one();
  }
  /// The same, but the node hears of the end before this thread's later posts.
  void await_end() {
    end();
    has_ended_.wait(false);
  }

 private:
  Hold hold_;
  Error unheard_;
  std::atomic<bool> is_ending_ = false;
  std::atomic<bool> has_ended_ = false;
};

}  // namespace landfall::detail
