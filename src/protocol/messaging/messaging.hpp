#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <span>
#include <vector>

#include "protocol/base/ledger.hpp"
#include "protocol/inspections.hpp"
#include "protocol/messaging/clear_paths.hpp"
#include "protocol/messaging/inbox.hpp"
#include "protocol/messaging/lookahead.hpp"
#include "protocol/messaging/outbox.hpp"
#include "protocol/messaging/revocations.hpp"
#include "protocol/messaging/standing.hpp"
#include "protocol/urgent/usher.hpp"

namespace landfall::protocol {

/// How long a post may take. A send or receive for one peer is brief.
enum class Post : std::uint8_t { brief, any };

/// Sends, receives and subscriptions, from their posts to their completions.
///
/// Each turn calls `run_posts` and the inputs in any order, then `take_turn` once, then `deliver`.
/// An input takes effect at once, but the completions that it causes may take several turns.
class Messaging final : public Failures {
 public:
  explicit Messaging(const Context& context);

  // The turn.

  /// Calls `run_next` for as many of the `waiting` posts as this turn has time for.
  void run_posts(std::size_t waiting, absl::FunctionRef<Post()> run_next);
  /// Does a bounded part of the deferred work. Returns `has_deferred_work()`.
  bool take_turn(bool is_tick);
  [[nodiscard]] bool has_deferred_work() const;
  [[nodiscard]] bool has_readmits() const { return !readmits_.empty() || !held_readmits_.empty(); }
  /// Completes the receives that hold their whole message. It
  /// must precede whatever would fail them: a `leave`, a revocation, or closing.
  void settle_receives();
  /// Settles receives, and pushes all completions into the ready queue.
  void deliver();
  /// For work that is posted after the last turn: leaves nothing deferred, and delivers.
  void finish_late_work();
  /// Makes turns shorter than usual, so that a small test spreads its work over many.
  void limit_steps_per_turn(std::uint32_t steps) { backlog_.set_steps_per_turn(steps); }

  // Shards.
  /// False while something lasts that concerns several peers at every step.
  [[nodiscard]] bool suits_shards();
  /// Whether a shard must leave the frame to the node. It need not have been verified.
  [[nodiscard]] bool needs_the_node(const wire::Frame& frame);

  // Inputs from the application.
  void post(Operation& operation);
  /// Moves the buffer of `carrier` to the operation, if that still awaits one.
  void supply_buffer(std::uint64_t id, Operation& carrier);
  void cancel(std::uint64_t id);
  /// If the operation fails from now on, it counts as having no callback.
  void disown(std::uint64_t id);
  /// Fails a receive whose bytes are still on their way with `rejected`, and its send too.
  void abandon(std::uint64_t id);
  /// Raises the priority of a receive, for the bytes that it has not asked for yet.
  void hurry(std::uint64_t id, std::int32_t priority);
  /// Takes over a send that its posting thread has written.
  void adopt(Operation& send);

  // Inputs from the network and the movers.
  /// Any numbered frame from a live peer, but `leave` and `revoke`.
  void handle_frame(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload);
  /// The peer has acknowledged more of its stream.
  void handle_acknowledged(Peer& peer);
  void handle_released(Operation& operation);
  void handle_members_released(const Operation& whole, Bundle::Mask members);
  void handle_copied(Operation& operation);
  /// Heads do not outlive their connection.
  void handle_link_dropped(Peer& peer);
  /// `Peer::is_suspected` may have changed.
  void handle_suspicion(const Peer& peer);

  // Sessions. Each call follows the change of the peer's state and cause.

  /// Keeps `readmit` until the next session begins, or the attempt ends.
  void await_session(Operation& readmit);
  void begin_session(Peer& peer);
  /// `certain` says that the peer is known to have completed none of the pending sends.
  void end_session(Peer& peer, const CauseRef& cause, bool certain);
  /// Like `end_session`, where the stream has ended already.
  void fail_operations_of(Peer& peer, const CauseRef& cause, bool certain);
  /// The session with itself never ends, so only matched pairs may fail: both halves, in their
  /// turn.
  void fail_tiles_to_self(const CauseRef& cause);
  /// Fails all receives and handlers, and drops all early arrivals.
  void fail_local_operations(const CauseRef& cause);
  /// Ends each session that has anything pending, since nothing else frees memory.
  void handle_memory_shortage();
  void fail_operations_on(ChannelId channel, const CauseRef& cause) override;
  void fail_operations_on_every_channel(const CauseRef& cause) override;

  // Questions. Each takes constant time.

  /// Whether any operation or early arrival involves the peer, or a revoked collective did when its
  /// present silence had begun.
  [[nodiscard]] bool awaits(const Peer& peer) const;
  /// Whether any operation names the peer alone.
  [[nodiscard]] bool has_operations_with(const Peer& peer) const;
  /// Whether the peer has sends that wait for this node to post a receive.
  [[nodiscard]] bool keeps_waiting(const Peer& peer) const;
  /// Whether the movers have the buffer of any send to the peer or receive from it.
  [[nodiscard]] static bool has_transfers_with(const Peer& peer) { return peer.out.transfers > 0; }
  [[nodiscard]] bool has_tiles() const { return context_.loans.has_tiles(); }
  /// False while a receive whose path is clear need not start a turn, since it could only wait.
  [[nodiscard]] bool could_use_a_receive() const;
  /// Any thread may ask it.
  [[nodiscard]] const ClearPaths& clear_paths() const { return clear_paths_; }

  [[nodiscard]] CauseRef obstacle_on(ChannelId channel) const override;
  [[nodiscard]] Obstacle obstacle_to(const Operation& operation) const override;
  void set_failure(Operation& operation, CauseRef cause) override;

  Outbox& outbox() { return outbox_; }
  [[nodiscard]] const Outbox& outbox() const { return outbox_; }
  Lookahead& lookahead() { return lookahead_; }
  Inbox& inbox() { return inbox_; }
  Usher& usher() { return usher_; }
  /// Whether a waiting receive of a live peer, on a channel that is not revoked, may yet succeed.
  [[nodiscard]] bool is_settled() const;
  StandingReceives& standing() { return standing_; }
  /// Whether an ended session still has operations to fail, or buffers to get back from the movers.
  [[nodiscard]] bool has_leftovers(Rank rank) const;

  Inspections& inspections() { return inspections_; }
  Revocations& revocations() { return revocations_; }
  [[nodiscard]] const Revocations& revocations() const { return revocations_; }

 private:
  struct Turn {
    std::uint64_t posts = 0;
    Time posts_left_at = never;  ///< When the last run of posts ended, if it left some waiting.
    bool has_posts_left = false;
  };

  /// Why the post that is being run is too old for the present session with one of its peers.
  [[nodiscard]] Obstacle earlier_session_of(const Operation& operation) const;
  [[nodiscard]] ClearPaths::Era era() const;
  void release_readmits();
  void take_back(Operation& operation);
  bool fail_one_from(Peer& peer, const CauseRef& cause);
  void await_verdicts_on(const Sources& members);
  void review_sets();
  void complete_readmits(Rank rank, const CauseRef& failure);
  void fail_revoked(Operation& operation, const CauseRef& cause);

  const Context context_;
  Backlog backlog_{context_.shards};
  PostCounts posts_;  ///< The node's. It lends the shards only when it has run them all.
  std::uint64_t posts_done_ = 0;  ///< Unlike `posts_.run`, without the one that is running.
  PerShard<Turn> turn_{context_.shards};
  bool is_reviewing_ = false;
  std::map<Rank, PeerList> held_readmits_;  ///< A new session must find nothing left of the last.
  std::map<Rank, std::vector<Operation*>> readmits_;
  /// For each readmitted peer, how many posts had been made when its session began.
  std::map<Rank, std::uint64_t> posts_before_session_;
  std::uint64_t posts_before_newest_session_ = 0;
  std::map<Rank, Time> suspects_;  ///< With the start of an unbroken suspicion.
  std::set<Rank> silent_members_;  ///< Since before their collective was revoked.
  CauseRef local_ending_;
  // The parts only keep these references while they are made, so some may be to later ones.
  Usher usher_{context_, *this};
  Outbox outbox_{context_, *this, revocations_, usher_, backlog_};
  Inbox inbox_{context_,           *this,  revocations_, standing_, usher_,
               outbox_.patience(), posts_, backlog_};
  StandingReceives standing_{context_, *this, inbox_, posts_, backlog_};
  Revocations revocations_{context_, *this, inbox_.deliveries()};
  ClearPaths clear_paths_{context_.peers};
  Inspections inspections_{context_.reporter};
  Lookahead lookahead_{context_.ledger, inbox_.matcher().source_buckets(), outbox_.queues()};
};

}  // namespace landfall::protocol
