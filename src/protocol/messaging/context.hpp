#pragma once

#include <string>

#include "protocol/base/shared_state.hpp"
#include "protocol/messaging/copies.hpp"
#include "protocol/messaging/loans.hpp"
#include "protocol/node_context.hpp"

namespace landfall::protocol {

/// All that messaging asks of the sessions and their connections. `Links` and `Sessions` describe
/// the calls of the same names.
class SessionLayer {
 public:
  virtual void send(Peer& peer, const wire::Frame& frame) = 0;
  virtual void acknowledge(Peer& peer) = 0;
  virtual void mark_dirty(Peer& peer) = 0;
  virtual void mark_all_dirty() = 0;
  virtual void recall(Peer& peer) = 0;
  virtual void recall_used_lanes() = 0;

  [[nodiscard]] virtual const CauseRef& end_cause() const = 0;
  [[nodiscard]] virtual bool is_closing() const = 0;
  virtual void readmit(Operation& readmit) = 0;
  virtual void give_up(Peer& peer, const std::string& why) = 0;
  virtual void lose(Peer& peer, const std::string& why) = 0;

 protected:
  ~SessionLayer() = default;
};

/// What every part of messaging may use.
struct Context : NodeContext {
  const Presence& presence;
  Copies& copies;
  Loans& loans;
  SessionLayer& sessions;

  [[nodiscard]] bool has_cores_for_bundles() const {
    return !shards.are_wanted() && config.movers >= config.bundles.fewest_movers &&
           !host.are_movers_crowded();
  }
};

/// Counts of all posts so far. A post that has been seen and not run may be a receive.
struct PostCounts {
  std::uint64_t seen = 0;
  std::uint64_t run = 0;
};

}  // namespace landfall::protocol
