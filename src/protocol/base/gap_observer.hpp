#pragma once

#include "protocol/base/operation.hpp"

namespace landfall::protocol {

/// Learns, on the engine's thread, of all that would have ended a refused post had it been pending.
class GapObserver {
 public:
  /// The refused post has been given its `order`.
  virtual void note_refused(const Operation& post) = 0;
  /// The cancel has won, and takes the later posts through `cancels_through` with it.
  virtual void note_cancel(const Operation& first) = 0;
  /// The peer's state changes after the post with that `order`. `is_loss` if its session just
  /// broke. `no_peer` stands for all, once the node has closed.
  virtual void note_session(Rank peer, bool is_live, bool is_loss, std::uint64_t order) = 0;

 protected:
  ~GapObserver() = default;
};

}  // namespace landfall::protocol
