#pragma once

#include "protocol/messaging/context.hpp"
#include "protocol/session/links.hpp"
#include "protocol/session/sessions.hpp"

namespace landfall::protocol {

/// Gives messaging its view of the sessions and their connections.
class SessionBridge final : public SessionLayer {
 public:
  SessionBridge(Links& links, Sessions& sessions) : links_(links), sessions_(sessions) {}

  void send(Peer& peer, const wire::Frame& frame) override { links_.send(peer, frame); }
  void acknowledge(Peer& peer) override { links_.acknowledge(peer); }
  void mark_dirty(Peer& peer) override { links_.mark_dirty(peer); }
  void mark_all_dirty() override { links_.mark_all_dirty(); }
  void recall(Peer& peer) override { links_.recall(peer); }
  void recall_used_lanes() override { links_.recall_used_lanes(); }

  [[nodiscard]] const CauseRef& end_cause() const override { return sessions_.end_cause(); }
  [[nodiscard]] bool is_closing() const override { return sessions_.is_closing(); }
  void readmit(Operation& readmit) override { sessions_.readmit(readmit); }
  void give_up(Peer& peer, const std::string& why) override { sessions_.give_up(peer, why); }
  void lose(Peer& peer, const std::string& why) override { sessions_.lose(peer, why); }

 private:
  Links& links_;
  Sessions& sessions_;
};

}  // namespace landfall::protocol
