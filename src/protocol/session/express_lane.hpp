#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "landfall/handover.hpp"
#include "protocol/base/config.hpp"
#include "protocol/base/connection.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/messaging/eager_allowance.hpp"

namespace landfall::protocol {

/// Lets posting threads write records to an idle connection themselves, which saves a wake-up.
///
/// The engine never waits here, since the writer may be a worker that has lost its core. A claim
/// publishes its operation, so the engine can take it over at once. If the writer stays away,
/// heartbeats fail and the connection is replaced.
class ExpressLane {
 public:
  using Space = std::array<std::byte, wire::max_eager_frames_bytes>;

  // For posting threads.

  /// A record on the heels of another is part of a burst, which the engine writes in one call.
  [[nodiscard]] bool is_open(Time now) const {
    return (state_.load(std::memory_order_relaxed) & free) != 0 &&
           now - written_at_.load(std::memory_order_relaxed) > 3us;
  }

  /// Whether the receiver's share has room. It is advice, so two writers may both take the last.
  [[nodiscard]] bool has_room_for(std::uint64_t size) const {
    return room_.load(std::memory_order_relaxed).allows(size);
  }

  /// Whether a message that is not eager may be begun, as one whole head.
  [[nodiscard]] bool has_room_for_head(std::uint64_t size) const {
    return size <= head_bytes_.load(std::memory_order_relaxed);
  }

  /// On success the operation belongs to the engine, and the caller must call `write`.
  bool claim(Operation& send) {
    const std::uint64_t charge = EagerAllowance::charge_for(send.size);
    std::uintptr_t state = state_.load();
    send.next = newest_in(state);
    detail::hand_over_at(this);
    const bool has_won =
        (state & free) != 0 &&
        state_.compare_exchange_strong(state, reinterpret_cast<std::uintptr_t>(&send) | writing);
    detail::take_over_at(this);
    if (!has_won) return false;
    EagerAllowance::Room room = room_.load(std::memory_order_relaxed);
    room.left_bytes -= std::min<std::uint64_t>(charge, room.left_bytes);
    room_.store(room, std::memory_order_relaxed);
    return true;
  }
  /// After a claim, since only that settles their places on the connection.
  std::span<const std::byte> seal(std::span<std::byte> frames) { return connection_->seal(frames); }
  /// After a claim: makes `write` close the lane, and so wake the engine.
  void close_after_write() { credit_ = 1; }

  /// Returns true if the engine must now be told to look at this peer.
  bool write(std::span<const std::byte> frame) {
    const bool finished =
        connection_->write(frame) == 0 && !connection_->holds_output() && --credit_ > 0;
    detail::hand_over_at(this);
    std::uintptr_t state = state_.load();
    const auto may_go_on = [&] { return finished && (state & recalled) == 0; };
    while (!state_.compare_exchange_weak(state,
                                         (state & ~writing) | (may_go_on() ? free : recalled))) {
    }
    return !may_go_on();
  }

  void note_written(Time now) { written_at_.store(now, std::memory_order_relaxed); }

  // For the engine.

  /// The engine may not write to `connection`, or destroy it, until `is_closed`. The lane closes
  /// by itself after `credit` records.
  void lend(Connection& connection, std::uint32_t credit, EagerAllowance::Room room,
            std::uint32_t head_bytes) {
    credit_ = credit;
    head_bytes_.store(head_bytes, std::memory_order_relaxed);
    room_.store(room, std::memory_order_relaxed);
    connection_ = &connection;
    detail::hand_over_at(this);
    state_.store(free);
  }

  [[nodiscard]] bool is_closed() const { return state_.load(std::memory_order_relaxed) == 0; }
  [[nodiscard]] bool was_used() const { return (state_.load() & ~free) != 0; }

  /// Returns the sends that have used it, oldest first, and leaves it as open as it was.
  Batch collect() {
    const std::uintptr_t state = state_.fetch_and(free | writing | recalled);
    detail::take_over_at(this);
    return Batch::from_newest(newest_in(state));
  }

  /// Closes the lane unless a writer is in it. Returns the sends that have used it, oldest first.
  Batch recall() {
    std::uintptr_t state = state_.load();
    while (!state_.compare_exchange_weak(state, (state & writing) != 0 ? writing | recalled : 0)) {
    }
    detail::take_over_at(this);
    return Batch::from_newest(newest_in(state));
  }

 private:
  // The state is the newest send, which links to the earlier ones, and these flags.
  static constexpr std::uintptr_t free = 1;
  static constexpr std::uintptr_t writing = 2;
  static constexpr std::uintptr_t recalled = 4;

  static Operation* newest_in(std::uintptr_t state) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the flags ride in the pointer's spare bits
    return reinterpret_cast<Operation*>(state & ~(free | writing | recalled));
  }

  std::atomic<std::uintptr_t> state_{0};
  std::atomic<Time> written_at_{};
  std::atomic<EagerAllowance::Room> room_{};
  Connection* connection_ = nullptr;
  std::uint32_t credit_ = 0;
  std::atomic<std::uint32_t> head_bytes_{0};
};

}  // namespace landfall::protocol
