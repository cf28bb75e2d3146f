#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>

#include "net/command.hpp"
#include "protocol/engine.hpp"

namespace landfall::net {

/// What posting threads need in order to write a send themselves. It belongs to the node, since a
/// thread may post after its own `thread_local`s have been destroyed.
class ExpressSlots {
 public:
  /// Has the engine look at a peer whose express lane has closed.
  struct LaneRecall final : Command {
    void apply(protocol::Engine& engine) override {
      const std::unique_ptr<LaneRecall> self(this);
      engine.links().recall(*peer);
    }

    protocol::Peer* peer = nullptr;
  };

  /// Both parts are made ahead: after the claim of a lane, an exception could not undo the send.
  struct alignas(64) Slot {
    protocol::ExpressLane::Parcel parcel;
    protocol::ExpressLane::Space* space = nullptr;
    std::unique_ptr<LaneRecall> recall;
  };

  struct GiveBack {
    void operator()(Slot* slot) const { slot->parcel.give_back(); }
  };
  using Taken = std::unique_ptr<Slot, GiveBack>;

  /// The heap may need the lock on the address space to grow, so that is done now.
  ExpressSlots() {
    for (std::size_t i = 0; i < count; ++i) {
      slots_[i].space = &spaces_[i];
      slots_[i].recall = std::make_unique<LaneRecall>();
    }
    std::fill_n(spaces_[0].begin(), warm_bytes, std::byte{});
  }

  /// Null if all are in use. The send then goes by way of the engine.
  Taken take() {
    for (Slot& slot : slots_) {
      if (slot.parcel.is_taken.exchange(true, std::memory_order_acquire)) continue;
      detail::take_over_at(&slot.parcel);
      Taken taken(&slot);
      if (!slot.recall) slot.recall = std::make_unique<LaneRecall>();
      return taken;
    }
    return nullptr;
  }

 private:
  static constexpr std::size_t count = 32;
  /// The rest takes memory only once a larger message has needed it.
  static constexpr std::size_t warm_bytes = 16 << 10;

  std::unique_ptr<protocol::ExpressLane::Space[]> spaces_ =
      std::make_unique_for_overwrite<protocol::ExpressLane::Space[]>(count);
  std::array<Slot, count> slots_;
};

}  // namespace landfall::net
