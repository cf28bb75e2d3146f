#pragma once

#include <atomic>
#include <vector>

#include "net/placement.hpp"
#include "os/thread.hpp"
#include "protocol/base/config.hpp"
#include "protocol/base/shared_state.hpp"

namespace landfall::net {

/// Notices that records' buffers are holding up the control thread. Records then go to the Copiers
/// for a while, and if the copy in progress does not end, a stand-in thread runs the Engine.
class Watchdog {
 public:
  /// `stand_in` runs on the stand-in's thread, and has the Engine until it returns. It gets the
  /// operation whose copy holds the control thread.
  Watchdog(const protocol::Config& config, protocol::SharedState& shared, const Placement& cores,
           Function<void(protocol::Operation&)> stand_in);
  ~Watchdog() { join(); }

  /// For the health loop, at least once a tick.
  void look();
  /// For the control thread, when a shard has met a slow buffer.
  void become_wary();
  /// Call it after the last `look`.
  void join();

 private:
  void serve();

  const protocol::Duration pace_;
  protocol::SharedState& shared_;
  const Placement cores_;
  Function<void(protocol::Operation&)> stand_in_;
  protocol::Time next_look_at_handlers_{};
  std::atomic<protocol::Time> troubled_at_{};  ///< The doubt, or the last sight of a stand-in.
  std::atomic<bool> has_stand_in_{false};
  std::atomic<bool> is_stopping_{false};
  /// Started with the node, since starting one takes a lock that the page fault may be holding.
  os::Thread thread_;
};

}  // namespace landfall::net
