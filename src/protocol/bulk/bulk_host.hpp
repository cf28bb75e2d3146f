#pragma once

#include <absl/functional/function_ref.h>

#include "memory/pages.hpp"
#include "protocol/base/host.hpp"
#include "protocol/base/operation.hpp"

namespace landfall::protocol {

using memory::Access;

/// What Bulk needs from the threads that run it.
class BulkHost {
 public:
  /// Releases Bulk's lock around `work`, so that movers copy and checksum side by side.
  virtual void unlocked(absl::FunctionRef<void()> work) = 0;
  /// Only within `unlocked`, since it waits for page faults. False if any page does not allow that
  /// access. A write leaves the memory's contents unspecified.
  virtual bool touch_pages(std::span<const iovec> memory, Access access) = 0;
  /// The same for one of a bundle's members, which is too short to be timed for `are_faults_slow`.
  virtual bool touch_member(std::span<const iovec> memory, Access access) {
    return touch_pages(memory, access);
  }
  /// Only within `unlocked`. Saves a read into that part of a buffer its page faults.
  virtual void populate(std::span<std::byte> /*part*/) {}
  /// The loop's thread is held up within `unlocked`. Has another serve the loop from now on. False
  /// if there is none to be had.
  virtual bool replace_mover(LoopIndex loop) = 0;
  /// Only within `unlocked`. Whether `touch_pages` is likely to be quick.
  virtual bool is_resident(std::span<const iovec> /*memory*/) { return true; }
  /// Whether `touch_pages` has lately slept for long, and more than once.
  virtual bool are_faults_slow() { return false; }
  /// Runs `work` later, with the lock, on a thread that serves no loop. Only a host that has denied
  /// `is_resident` is asked to.
  virtual void run_aside(Function<void()>&& /*work*/) {}
  /// Has `Bulk::handle_turn` called on that loop soon.
  virtual void wake(LoopIndex loop) = 0;
  /// Runs `notice` on the control loop, later, in the order of these calls.
  virtual void tell_engine(Function<void(BulkClient&)> notice) = 0;
  /// The same for one that gives an operation back. It may run in its peer's shard, and later ones
  /// may pass it.
  virtual void give_back(const Operation& /*operation*/, Function<void(BulkClient&)> notice) {
    tell_engine(std::move(notice));
  }
  virtual Time clock() = 0;
  /// Whether the movers have lately had to share their cores with busy workers.
  virtual bool is_crowded(Time /*now*/) { return false; }
  /// Whether the workers have so many tasks waiting that a tile may as well come a little later.
  virtual bool has_backlog(Time /*now*/) { return false; }
  /// Whether the program waits for one record after another, each of which crosses the tiles' link.
  virtual bool has_chain(Time /*now*/) { return false; }

 protected:
  ~BulkHost() = default;
};

}  // namespace landfall::protocol
