#pragma once

#include <atomic>
#include <cstdint>

#include "protocol/base/connection.hpp"
#include "protocol/base/operation.hpp"

namespace landfall::protocol {

/// Lets a posting thread write one record to an idle connection itself, which saves a wake-up.
///
/// This is all that the engine shares with other threads, and it never waits here: the writer may
/// be a worker that has lost its core. The claim publishes the operation, so the engine can take it
/// over at once. If the writer stays away, heartbeats fail and the connection is replaced.
class ExpressLane {
 public:
  // For posting threads.

  [[nodiscard]] bool is_open() const { return state_.load(std::memory_order_relaxed) == open; }

  /// On success the operation belongs to the engine, and the caller must call `write`.
  bool claim(Operation& send) {
    std::uintptr_t expected = open;
    return state_.compare_exchange_strong(expected, reinterpret_cast<std::uintptr_t>(&send));
  }

  /// Returns true if the engine must now be told to look at this peer.
  bool write(std::span<const std::byte> frame) {
    const bool unfinished = connection_->write(frame) != 0 || connection_->holds_output();
    return (state_.fetch_or(written) & awaited) != 0 || unfinished;
  }

  // For the engine.

  /// The engine may not write to `connection`, or destroy it, until `is_closed`.
  void lend(Connection& connection) {
    connection_ = &connection;
    state_.store(open);
  }

  [[nodiscard]] bool is_closed() const { return state_.load(std::memory_order_relaxed) == closed; }
  [[nodiscard]] bool was_used() const { return state_.load() > open; }

  /// Closes the lane unless a writer is in it. Returns the writer's send, the first time only.
  Operation* recall() {
    std::uintptr_t state = state_.load();
    const auto next = [&] { return state == open || (state & written) != 0 ? closed : awaited; };
    while (state != closed && !state_.compare_exchange_weak(state, next())) {
    }
    return reinterpret_cast<Operation*>(state & ~flags);  // NOLINT(performance-no-int-to-ptr)
  }

 private:
  static constexpr std::uintptr_t closed = 0;
  static constexpr std::uintptr_t open = 1;
  static constexpr std::uintptr_t written = 2;
  static constexpr std::uintptr_t awaited = 4;
  static constexpr std::uintptr_t flags = 7;

  std::atomic<std::uintptr_t> state_{closed};
  Connection* connection_ = nullptr;
};

}  // namespace landfall::protocol
