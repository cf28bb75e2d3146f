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
///
/// Tasks that end together send to the same peers. So a thread that finds another writing may leave
/// its frames to that one, as its passenger.
class ExpressLane {
 public:
  using Space = std::array<std::byte, wire::max_eager_frames_bytes>;

  /// One send's frames. The writer gives back a passenger's.
  struct Parcel {
    void give_back() {
      detail::hand_over_at(this);
      is_taken.store(false, std::memory_order_release);
    }

    std::atomic<bool> is_taken{false};
    std::span<std::byte> frames;
  };

  enum class Entry {
    refused,
    writer,  ///< The caller must call `write`.
    passenger,
  };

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

  /// A send that is bound to a session holds this from its look at the epoch until it has entered.
  /// The lane is not lent meanwhile, so what it enters cannot be the next session's connection.
  class Pledge {
   public:
    explicit Pledge(ExpressLane& lane) : lane_(lane) { ++lane_.pledges_; }
    Pledge(const Pledge&) = delete;
    ~Pledge() { --lane_.pledges_; }

   private:
    ExpressLane& lane_;
  };

  /// Unless it is refused, the operation then belongs to the engine.
  Entry enter(Operation& send, Parcel& parcel, bool may_ride) {
    if (claim(send, free)) return Entry::writer;
    Parcel* none = nullptr;
    if (!may_ride || !passenger_.compare_exchange_strong(none, &parcel)) return Entry::refused;
    if (claim(send, free | writing)) return Entry::passenger;
    passenger_ = nullptr;
    return Entry::refused;
  }

  // For the writer.

  /// Makes `write` close the lane, and so wake the engine.
  void close_after_write() { credit_ = 1; }
  /// Lets one more thread in, unless the lane is about to close.
  void admit_a_passenger() {
    awaits_passenger_ = credit_ > 1;
    if (awaits_passenger_) state_.fetch_or(free);
  }

  /// Returns true if the engine must now be told to look at this peer.
  bool write(const Parcel& own) {
    bool finished = write_out(own);
    // Its own task is waiting, so it does only a little for the others.
    for (int left = most_passengers; Parcel* const parcel = take_passenger();) {
      if (--left > 0 && finished) admit_a_passenger();
      finished = write_out(*parcel) && finished;
      parcel->give_back();
    }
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
  /// by itself after `credit` records, and stays closed during a `Pledge`.
  void lend(Connection& connection, std::uint32_t credit, EagerAllowance::Room room,
            std::uint32_t head_bytes) {
    if (pledges_ > 0) return;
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
    const std::uintptr_t state = state_.fetch_and(flags);
    detail::take_over_at(this);
    return Batch::from_newest(newest_in(state));
  }

  /// Closes the lane unless a writer is in it. Returns the sends that have used it, oldest first.
  Batch recall() {
    std::uintptr_t state = state_.load();
    while (!state_.compare_exchange_weak(state,
                                         (state & writing) != 0 ? (state & flags) | recalled : 0)) {
    }
    detail::take_over_at(this);
    return Batch::from_newest(newest_in(state));
  }

 private:
  // The state is the newest send, which links to the earlier ones, and these flags.
  static constexpr std::uintptr_t free = 1;  ///< With `writing`, only for a passenger.
  static constexpr std::uintptr_t writing = 2;
  static constexpr std::uintptr_t recalled = 4;
  static constexpr std::uintptr_t flags = free | writing | recalled;

  static constexpr int most_passengers = 3;

  static Operation* newest_in(std::uintptr_t state) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the flags ride in the pointer's spare bits
    return reinterpret_cast<Operation*>(state & ~flags);
  }

  bool claim(Operation& send, std::uintptr_t wanted_flags) {
    const std::uint64_t charge = EagerAllowance::charge_for(send.size);
    std::uintptr_t state = state_.load();
    send.next = newest_in(state);
    detail::hand_over_at(this);
    const bool has_won =
        (state & flags) == wanted_flags &&
        state_.compare_exchange_strong(state, reinterpret_cast<std::uintptr_t>(&send) | writing);
    detail::take_over_at(this);
    if (!has_won) return false;
    EagerAllowance::Room room = room_.load(std::memory_order_relaxed);
    room.left_bytes -= std::min<std::uint64_t>(charge, room.left_bytes);
    room_.store(room, std::memory_order_relaxed);
    return true;
  }

  /// Null if none has come, and then none can.
  Parcel* take_passenger() {
    if (!std::exchange(awaits_passenger_, false) || (state_.fetch_and(~free) & free) != 0)
      return nullptr;
    detail::take_over_at(this);
    return passenger_.exchange(nullptr);
  }

  /// Returns whether the lane can stay open.
  bool write_out(const Parcel& parcel) {
    const int error = connection_->write(connection_->seal(parcel.frames));
    return --credit_ > 0 && error == 0 && !connection_->holds_output();
  }

  std::atomic<std::uintptr_t> state_{0};
  std::atomic<Parcel*> passenger_{nullptr};
  bool awaits_passenger_ = false;
  std::atomic<std::uint32_t> pledges_{0};
  std::atomic<Time> written_at_{};
  std::atomic<EagerAllowance::Room> room_{};
  Connection* connection_ = nullptr;
  std::uint32_t credit_ = 0;
  std::atomic<std::uint32_t> head_bytes_{0};
};

}  // namespace landfall::protocol
