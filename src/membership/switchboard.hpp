#pragma once

#include <functional>
#include <map>
#include <optional>

#include "membership/line.hpp"
#include "membership/messages.hpp"

namespace landfall::membership {

/// The keeper's ends of its lines.
///
/// A process that dies with a message unread resets that connection, as a firewall might. So a rank
/// whose parent tells the keeper nothing also keeps a *lifeline*, on which it is sent nothing. An
/// orderly end of that comes from the rank's kernel, and the rank resets it before it turns to
/// another keeper.
class Switchboard {
 public:
  struct Handlers {
    std::function<Reply(Request)> answer;
    /// A lifeline has ended. Unless the process has closed, it seems to have died.
    std::function<void(const wire::Member&, bool has_closed)> note_end;
  };

  explicit Switchboard(Handlers handlers);

  /// Whether another line may stay open after its first answer.
  [[nodiscard]] bool has_room() const;
  void hold(os::Descriptor socket);
  /// Tells the ranks and spares that there is news.
  void send_news();
  /// Answers some of the requests that have come.
  void serve();
  /// It is readable when `serve` has work.
  [[nodiscard]] int signal() const { return poller_.get(); }

 private:
  struct Held {
    Line line;
    bool wants_news = false;
    bool awaits_room = false;
    std::optional<wire::Member> vigil{};
  };

  void take(Held& held, Request request);
  void watch_output(Held& held);

  Handlers handlers_;
  os::Descriptor poller_;
  std::map<int, Held> lines_;  ///< By socket.
};

}  // namespace landfall::membership
