#pragma once

#include <map>

#include "protocol/base/connection.hpp"
#include "protocol/health/gossip.hpp"
#include "protocol/health/topology.hpp"

namespace landfall::protocol {

/// The health connections that are open: at most one to a rank. It moves their frames, and closes
/// those that are broken or not needed.
///
/// Silence never closes a neighbour's. It is kept until a fresh connection takes its place.
class Overlay {
 public:
  class Listener {
   public:
    virtual void handle_linked(Rank rank, bool is_linked) = 0;
    virtual void handle_notice(const wire::Notice& notice, std::string_view why) = 0;
    /// A connection that had carried heartbeats has ended with no `hang_up`.
    virtual void handle_broken(Rank rank, bool was_unprovoked) = 0;
    virtual void handle_corruption(Rank rank) = 0;

   protected:
    ~Listener() = default;
  };

  Overlay(const Config& config, AwakeClock& clock, HealthHost& host, const Roster& roster,
          Topology& topology, Gossip& gossip, Listener& listener);

  void add(Rank rank, Connection connection, bool was_dialled, Time greeted_at);
  void drop(Rank rank);
  void drop_all();
  /// Closes the oldest connection that is no fixed neighbour's, and has had a second to be of use.
  bool close_a_spare();

  /// False if the token is not one of its own.
  bool handle_socket(Token token, bool readable);
  void handle_tick();
  /// A notice to each rank that it has a connection with.
  void tell_all(wire::Notice::Kind kind, std::uint64_t session);
  /// At once, and not when they are due.
  void send_heartbeats();
  /// Passes it on towards its addressee, if there is a way.
  void route(wire::Notice notice, std::string_view why) { relay(notice, why, nullptr); }
  /// Writes what is owed, and drops the connections of processes that have been replaced.
  void flush();

  [[nodiscard]] std::size_t size() const { return links_.size(); }
  /// The working connections to ranks that are not fixed neighbours.
  [[nodiscard]] std::size_t substitutes() const;
  /// Calls `visit` with each conversation, and how long its peer has been silent in it.
  void for_each(absl::FunctionRef<void(const Gossip::Conversation&, Duration)> visit) const;

 private:
  struct Link {
    Connection connection;
    Gossip::Conversation conversation;
    std::uint64_t life;
    bool was_dialled;
    Time opened_at;
    Time heard_at;
    Time echoed_at;       ///< When the peer last showed that it had heard more from this node.
    Time next_heartbeat;  ///< On the host's clock, so that a process that wakes says so at once.

    [[nodiscard]] Rank rank() const { return conversation.peer; }
  };

  Link* link_to(Rank rank);
  [[nodiscard]] bool is_stalled(const Link& link) const;
  Link& detour_around(Link& avoided, const Link* came_on);
  void relay(wire::Notice notice, std::string_view why, const Link* came_on);
  [[nodiscard]] bool is_substitute(const Link& link) const;
  [[nodiscard]] bool is_new(const Link& link) const;
  [[nodiscard]] Duration period() const;
  void beat(Link& link, bool wants_reply);
  void read(Link& link);
  bool take(Link& link, const wire::Parsed& parsed);
  void hold(Link& link, const wire::Notice& notice, std::string_view why);
  void flush(Link& link);
  void close(Link& link);
  void break_off(Link& link);
  wire::FrameWriter writer();

  const Config& config_;
  AwakeClock& clock_;
  HealthHost& host_;
  const Roster& roster_;
  Topology& topology_;
  Gossip& gossip_;
  Listener& listener_;

  std::map<Token, Link> links_;  ///< Oldest first.
  Token last_detour_ = 0;
  std::unique_ptr<std::byte[]> read_buffer_;
  std::unique_ptr<std::byte[]> write_buffer_;
};

}  // namespace landfall::protocol
