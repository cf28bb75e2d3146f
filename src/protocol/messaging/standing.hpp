#pragma once

#include <functional>
#include <map>
#include <memory>

#include "landfall/message.hpp"
#include "protocol/messaging/backlog.hpp"
#include "protocol/messaging/context.hpp"
#include "protocol/messaging/failures.hpp"
#include "protocol/messaging/reservation.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

class Inbox;

/// A subscription or an offer handler: the `account` of its own operation and of each that it
/// makes.
struct Standing {
  TagRange tags;
  SubscriptionLimits limits{};
  bool at_once = false;  ///< The handler runs on the engine's thread, and not on workers.
  /// Exactly one of these is set. A message's operation comes back through
  /// `StandingReceives::release`, and an offer is answered with `accept` or `reject`.
  std::function<void(Operation& message)> on_message{};
  std::function<void(std::uint64_t offer_id, const Envelope&)> on_offer{};

  // Shared with the workers. Whoever finishes last runs the operation's callback.
  std::uint32_t unfinished_jobs = 1;  ///< The handler's calls, and the completion. Used atomically.
  Operation* ended = nullptr;
  Operation::Action call_back = nullptr;  ///< The `on_completion` that it was posted with.

  // The engine's own.
  Operation* operation = nullptr;  ///< Null once it has completed.
  bool takes_offers = false;
  bool has_ended = false;
  bool is_ranged = false;  ///< All but a subscription to one tag, which may lie within a range.
  std::uint64_t held_bytes = 0;
  std::uint32_t held_messages = 0;  ///< Unreleased messages, or offers outside the early budget.
  std::uint32_t fewest_held = UINT32_MAX;  ///< The fewest that it has held of late.
  std::uint32_t arriving = 0;   ///< Messages that the handler has yet to be given. Atomic.
  std::uint32_t oversized = 0;  ///< Those of them that wait for their turn to fail.
  Tag next_tag = 0;             ///< Where a ranged one looks for early arrivals next.
  bool found_nothing = false;   ///< It has looked at every tag before that one in vain.
  /// An early arrival is too large for the room that is left, so no other tag may take that room.
  bool saves_room = false;
  /// Since when a subscription has held messages, kept others waiting, and had none released.
  Time stalled_since = never;
  Time filled_at = never;  ///< When it first had no room, since it was last half empty.
  bool has_warned = false;
  std::unique_ptr<Want> want{};
  Reservation reservation{};
  /// Linked while a message or a sender waits for it.
  ListHook turned_away{};
  ListHook to_feed{};
};

/// Takes the messages that no posted receive matches, by making a receive for each.
class StandingReceives {
 public:
  StandingReceives(const Context& context, Failures& failures, Inbox& inbox,
                   const PostCounts& posts, Backlog& backlog)
      : context_(context), failures_(failures), inbox_(inbox), posts_(posts), backlog_(backlog) {}

  void post(Operation& operation);
  void end(Operation& operation, const CauseRef& cause);
  /// False if there was none.
  bool end_one(const CauseRef& cause);

  /// How many messages like this one could be taken now. Early arrivals go first, and so do
  /// receives that have been posted and not yet run.
  std::uint64_t room_for(const Envelope& envelope, bool is_probe = false);
  /// Whether a subscription could take it with nobody waiting. Unlike `room_for`, it changes
  /// nothing.
  [[nodiscard]] bool has_spare_room_for(const Envelope& envelope);
  /// Only after `room_for` said yes, under the same guard. It releases that as soon as it can.
  void take(const Envelope& envelope, std::unique_ptr<std::byte[]> payload,
            std::unique_ptr<Head> head, Shards::Guard& guard);

  void release(Operation& message);
  void accept(std::uint64_t offer_id, Operation& receive);
  void reject(std::uint64_t offer_id);
  /// Completes a receive that `take` made.
  void complete(Operation& receive);
  /// It may have been too large for the room that is left, with a smaller one behind it.
  void handle_arrival_gone(const Key& key);
  /// Senders have probed the tag, and were not asked for a handler that may have had room.
  void ask_again_for(const Key& tag);
  /// Each tick also looks for room that appeared unannounced, as in the budget.
  void take_turn(bool is_tick);
  /// Whether a subscription that was full for a while has become half empty since the last call.
  /// Only the node can feed a full one, so until then shards were of no use.
  bool take_news_of_room() { return std::exchange(has_news_of_room_, false); }
  [[nodiscard]] bool empty() const { return all_.empty(); }
  [[nodiscard]] bool awaits_posts() const { return !awaiting_posts_.empty(); }

 private:
  struct Subscription : TableEntry {
    Standing* standing = nullptr;
  };

  Standing* find(const Key& key);
  Standing* ranged_in(ChannelId channel, TagRange tags);
  std::uint64_t room_in(const Standing& standing, const Envelope& envelope);
  void turn_away(Standing& standing);
  void await_posts(Standing& standing);
  void wake(Standing& standing);
  void handle_room(Standing& standing);
  void note_no_room(Standing& standing);
  void warn_if_stalled(Standing& standing);
  void start_feeding();
  void retry(Standing& standing);
  bool feed(Standing& standing);
  bool feed_ranged(Standing& standing);
  bool give(Standing& standing, Arrival& arrival);
  void finish_feeding(Standing& standing);
  void ask_refused_senders(Standing& standing);
  Operation& make_receive(const Standing& standing, const Envelope& envelope,
                          std::unique_ptr<std::byte[]> payload, std::unique_ptr<Head> head);
  void take_offer(Standing& standing, Operation& receive, const Envelope& envelope);
  void complete_if_ended(Standing& standing);

  const Context& context_;
  Failures& failures_;
  Inbox& inbox_;
  const PostCounts& posts_;
  Backlog& backlog_;
  PeerList all_;
  Table<Subscription> subscriptions_;
  std::map<std::pair<ChannelId, Tag>, Standing*> ranged_;  ///< By their last tags.
  List<Standing, &Standing::turned_away> turned_away_;
  List<Standing, &Standing::turned_away> to_retry_;
  List<Standing, &Standing::to_feed> to_feed_;
  List<Standing, &Standing::to_feed> awaiting_posts_;
  bool is_feeding_ = false;
  bool has_news_of_room_ = false;
};

}  // namespace landfall::protocol
