#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "landfall/handover.hpp"
#include "protocol/messaging/context.hpp"
#include "protocol/urgent/leftover.hpp"

namespace landfall::protocol {

class Messaging;
class UrgentHost;
class UrgentLane;
struct UrgentTicket;

/// The engine's side of the `UrgentLane`. It *adopts* the receives that readers have claimed, drops
/// their originals, and keeps the lane shut while anything unusual goes on.
///
/// There is no lane until a channel is declared urgent, and every call does nothing until then.
class Usher {
 public:
  enum class Original : std::uint8_t {
    wanted,
    needless,   ///< Its copy has been taken.
    premature,  ///< It must be sent again.
  };

  Usher(const Context& context, Messaging& messaging);
  ~Usher();

  // Any thread may call these.
  [[nodiscard]] UrgentLane* lane() const {
    UrgentLane* const lane = lane_.load();
    if (lane != nullptr) detail::take_over_at(&lane_);
    return lane;
  }
  /// Only once. `host` must outlive the engine's last turn.
  UrgentLane& make_lane(UrgentHost& host);
  /// Wraps a cancel or a revocation that is about to be posted. No copy overtakes it.
  [[nodiscard]] Function<void(Engine&)> ahead_of_copies(Function<void(Engine&)> command) const;

  /// Follows `UrgentLane::declare`.
  void review(ChannelId channel);
  /// Follows each of the node's turns. Unless it `is_settled`, some ending has yet to take its
  /// course.
  void end_turn(bool is_tick, bool is_settled);
  /// Takes in what the readers have finished.
  void catch_up() {
    if (lane() != nullptr) adopt(false);
  }
  /// Matches the copies that readers have left to the engine. Only for the node, outside any post.
  void take_leftovers(bool is_tick);
  /// Shuts the lane until the engine has settled, and adopts every claim. It must precede whatever
  /// fails or cancels a receive, or ends the confirmations to a peer.
  void recall();
  /// The same, unless that channel is certain to be an ordinary one.
  void recall_for(ChannelId channel);
  void note_revoked(ChannelId channel);
  void forget(const Peer& peer);

  // For operations that are `is_urgent`.

  /// Returns a confirmation that has come already, or null.
  const wire::Frame* note_send(const Operation& send);
  /// Keeps the receive from the readers, for `message` or to fail it. False if one has claimed it.
  bool take(Operation& receive, const Envelope* message);
  /// Its post has put it in its queue. False if a reader had claimed it, and it waits no longer.
  bool note_posted(Operation& receive);
  /// Follows a `take` that failed, and has that receive leave its queue.
  void adopt_all() { adopt(true); }

  // For frames.

  [[nodiscard]] bool concerns(const wire::Frame& message) const;
  /// No copy of that message is taken after this.
  Original note_original(const Peer& peer, std::uint64_t id, std::uint32_t serial);
  void note_subscribed(const Envelope& message);
  void keep_confirm(const Peer& peer, const wire::Frame& confirm);

  /// Whether a send to the peer may have been received although it was never written.
  [[nodiscard]] bool has_copies_for(const Peer& peer) const;
  /// Whether a confirmation has been queued ahead of its callback's push. Asking resets it.
  bool owes_a_delivery() { return owes_a_delivery_ && std::exchange(owes_a_delivery_, false); }

 private:
  /// The tag of each message whose copy has matched, by its id.
  using Taken = absl::flat_hash_map<std::uint64_t, Key>;

  /// False if it may be of use later.
  bool use(const Leftover& copy);
  void adopt(bool all);
  void acknowledge(UrgentTicket& claim);
  /// Brings the receive itself up to date, once the engine has it.
  void apply(UrgentTicket& claim);
  void open_channels();
  [[nodiscard]] bool is_unfinished(std::uint64_t id, const Key& key) const;
  void forget_confirmed();

  const Context& context_;
  Messaging& messaging_;
  std::unique_ptr<UrgentLane> owned_lane_;
  absl::flat_hash_map<Rank, Taken> taken_;
  /// Unlike a receive, a subscription's message has no ticket that readers would wait behind.
  std::map<Rank, Serials> subscribed_;
  std::vector<Leftover> leftovers_;
  std::vector<ChannelId> unopened_;
  /// Claims that are no success yet, on receives whose posts have yet to be run.
  std::uint32_t unplaced_ = 0;
  bool is_suspended_ = true;
  bool has_new_channels_ = false;
  bool owes_a_delivery_ = false;
  alignas(64) std::atomic<UrgentLane*> lane_{nullptr};  ///< Every post reads it.
};

}  // namespace landfall::protocol
