#pragma once

#include <optional>
#include <span>

#include "protocol/messaging/inbox.hpp"
#include "protocol/messaging/outbox.hpp"
#include "protocol/messaging/revocations.hpp"
#include "protocol/messaging/standing.hpp"

namespace landfall::protocol {

/// Sends, receives and subscriptions, from their posts to their completions.
///
/// Each turn calls `run_posts` and the inputs in any order, then `take_turn` once, then `deliver`.
/// An input takes effect at once, but the completions that it causes may take several turns.
class Messaging {
 public:
  explicit Messaging(Engine& engine);

  // The turn.

  /// Calls `run_next` for as many of the `waiting` posts as this turn has time for.
  void run_posts(std::size_t waiting, auto run_next) {
    for (; waiting > 0; --waiting) run_next();
  }
  /// Does a bounded part of the deferred work. Returns `has_deferred_work()`.
  bool take_turn(bool is_tick);
  [[nodiscard]] bool has_deferred_work() const;
  /// Completes the receives that hold their whole message, if `Engine::holds_lease` says so. It
  /// must precede whatever would fail them: a `leave`, a revocation, or closing.
  void settle_receives();
  /// Settles receives, and pushes all completions into the ready queue.
  void deliver();
  /// For work that is posted after the last turn: leaves nothing deferred, and delivers.
  void finish_late_work();
  /// Makes turns shorter than usual, so that a small test spreads its work over many.
  void limit_steps_per_turn(std::uint32_t steps) { steps_per_turn_ = steps; }

  // Inputs from the application.
  void post(Operation& operation);
  void cancel(std::uint64_t id);
  /// Takes over a send that its posting thread has written.
  void adopt(Operation& send);

  // Inputs from the network and the movers.
  /// Any numbered frame from a live peer, but `leave` and `revoke`.
  void handle_frame(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload);
  /// The peer has acknowledged more of its stream.
  void handle_acknowledged(Peer& peer);
  void handle_released(Operation& operation);
  /// `Engine::holds_lease` may have become true for some peer.
  void handle_leases_renewed();

  // Sessions. Each call follows the change of the peer's state and cause.

  /// Keeps `readmit` until the next session begins, or the attempt ends.
  void await_session(Operation& readmit);
  void begin_session(Peer& peer);
  /// `certain` says that the peer is known to have completed none of the pending sends.
  void end_session(Peer& peer, const CauseRef& cause, bool certain);
  /// Like `end_session`, where the stream goes on or has ended already.
  void fail_operations_of(Peer& peer, const CauseRef& cause, bool certain);
  /// Fails all receives and handlers, and drops all early arrivals.
  void fail_local_operations(const CauseRef& cause);
  void fail_operations_on(ChannelId channel, const CauseRef& cause);
  void fail_operations_on_every_channel(const CauseRef& cause);

  // Questions. Each takes constant time.

  /// Whether any operation or early arrival involves the peer.
  [[nodiscard]] bool awaits(const Peer& peer) const;
  /// Whether any operation names the peer alone.
  [[nodiscard]] bool has_operations_with(const Peer& peer) const;
  /// Whether the peer has sends that wait for this node to post a receive.
  [[nodiscard]] bool keeps_waiting(const Peer& peer) const;
  [[nodiscard]] bool is_pulling_from(const Peer& peer) const;
  /// False while posting a receive need not start a turn, since it could do nothing but wait.
  [[nodiscard]] bool could_use_a_receive() const;

  /// Why nothing can be done on the channel, or null.
  [[nodiscard]] CauseRef obstacle_on(ChannelId channel) const;
  /// Why the operation cannot succeed, or null.
  CauseRef obstacle_to(const Operation& operation);
  /// The source whose session ended with `cause`, if any.
  std::optional<Rank> culprit_among(const Sources& sources, const CauseRef& cause);
  void set_failure(Operation& operation, CauseRef cause);

  Outbox& outbox() { return outbox_; }
  Inbox& inbox() { return inbox_; }
  StandingReceives& standing() { return standing_; }
  Revocations& revocations() { return revocations_; }
  [[nodiscard]] const Revocations& revocations() const { return revocations_; }

 private:
  void fail_revoked_sends(const std::vector<Operation*>& sends, const CauseRef& cause);

  Engine& engine_;
  std::uint32_t steps_per_turn_ = 1024;
  Outbox outbox_{engine_};
  Inbox inbox_;
  StandingReceives standing_{engine_};
  Revocations revocations_{engine_};
};

}  // namespace landfall::protocol
