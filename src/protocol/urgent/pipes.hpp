#pragma once

#include <map>
#include <memory>
#include <set>

#include "protocol/base/backoff.hpp"
#include "protocol/base/handshakes.hpp"
#include "protocol/node_context.hpp"
#include "protocol/urgent/pipe.hpp"

namespace landfall::protocol {

class Connector;
class Usher;

/// Opens and closes the urgent lane's connections.
///
/// A pipe lasts no longer than its pair's control connection. So it follows that one's route, its
/// repairs and its retirement, and no fault of its own is evidence of anything.
class Pipes {
 public:
  Pipes(const NodeContext& context, Connector& connector, Usher& usher)
      : context_(context), connector_(connector), usher_(usher) {}

  /// There are urgent sends to the peer.
  void want(Rank rank);
  /// The peer has a control connection. The first urgent message may matter most, so a few such
  /// peers get a pipe ahead of it.
  void prepare_for(Rank rank);
  [[nodiscard]] wire::Greeting answer(const wire::Greeting& greeting, wire::Greeting answer) const;
  void handle_greeted(Greeted greeted);
  void handle_dial_failed(Rank rank, const DialFailure& failure);
  /// False if the token is not a pipe's.
  bool handle_socket(Token token);
  void take_turn(bool is_tick);
  void drop(Rank rank);

 private:
  struct Pair {
    std::shared_ptr<Pipe> incoming;
    std::shared_ptr<Pipe> outgoing;
    Time dialled_at = never;
    bool has_called = false;
    Backoff backoff;
    Time not_before{};
    std::uint64_t acknowledged_bytes = 0;
    Time unmoved_since = never;
  };

  [[nodiscard]] bool may_connect(const Peer& peer) const;
  /// Whether it comes from the other end of a session that has a control connection.
  [[nodiscard]] bool is_current(const wire::Greeting& greeting) const;
  /// False if it must be tried again at the next turn.
  bool dial(const Peer& peer);
  void close(std::shared_ptr<Pipe>& pipe);
  void give_up_outgoing(Pair& pair);
  void check_progress(Pair& pair);

  const NodeContext& context_;
  Connector& connector_;
  Usher& usher_;
  std::map<Rank, Pair> pairs_;
  std::map<Token, Rank> outgoing_;
  std::set<Rank> wanted_;
  bool has_seen_lane_ = false;
};

}  // namespace landfall::protocol
