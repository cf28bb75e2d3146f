#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "landfall/message.hpp"
#include "protocol/messaging/backpressure.hpp"
#include "protocol/messaging/cancellation.hpp"
#include "protocol/messaging/deliveries.hpp"
#include "protocol/messaging/fetches.hpp"
#include "protocol/messaging/patience.hpp"

namespace landfall::protocol {

class Usher;

/// The receiving side of messaging, up to the match: it matches, holds or refuses each message.
/// Deliveries takes a receive from there to its completion.
class Inbox {
 public:
  Inbox(const Context& context, Failures& failures, const Revocations& revocations,
        StandingReceives& standing, Usher& usher, Patience& patience, const PostCounts& posts,
        Backlog& backlog);

  /// True if it now waits for its message.
  bool post(Operation& receive);
  /// The buffer that it awaited is there.
  void handle_buffer(Operation& receive);
  void cancel(Operation& receive);
  /// Whether a cancel is still spreading. The messages on its tag are refused meanwhile.
  [[nodiscard]] bool is_cancelling() const { return !cancellations_.empty(); }
  [[nodiscard]] bool has_receives_to_cancel() const {
    return is_cancelling() || cancelled_queues_ > 0;
  }
  /// The later receives on its tag must be failed too. Its sender hears nothing from this.
  void fail(Operation& receive, const Obstacle& obstacle);
  void handle_frame(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload);
  /// Matches a posted receive to a message that a reader of the urgent lane has given it.
  void match_ahead(Operation& receive, const Envelope& envelope);
  /// For the copy of an urgent message, which is neither held nor refused. If a receive or a
  /// subscription can take it now, `on_match` is called before any buffer is touched.
  void offer_copy(const Envelope& envelope, std::span<const std::byte> payload,
                  absl::FunctionRef<void()> on_match);
  /// Refunds it. No arrival was ever confirmed, so dropping one loses nothing.
  std::unique_ptr<Arrival> take_out(Arrival& arrival);

  /// False while a new receive could do nothing but wait, so posting one need not wake the loop.
  [[nodiscard]] bool could_use_a_receive() const;

  EarlyBudget& budget() { return budget_; }
  Matcher& matcher() { return matcher_; }
  [[nodiscard]] const Matcher& matcher() const { return matcher_; }
  Backpressure& backpressure() { return backpressure_; }
  [[nodiscard]] const Backpressure& backpressure() const { return backpressure_; }
  Deliveries& deliveries() { return deliveries_; }
  [[nodiscard]] const Deliveries& deliveries() const { return deliveries_; }
  Fetches& fetches() { return deliveries_.fetches(); }

 private:
  void add_posted(Operation& receive, ReceiveQueue& queue);
  /// Keeps a message, at the early budget's cost, for a receive that awaits its buffer.
  void hold(Operation& receive, const Envelope& envelope, std::unique_ptr<std::byte[]> payload);
  /// No refused sender is asked for a tag whose oldest receive awaits its buffer. This makes up for
  /// that, when such a receive gets its buffer or leaves its queue.
  void ask_again_for(const Operation& receive);
  [[nodiscard]] bool is_cancelling_on(const Key& key) const;
  /// Cancels it and those behind it in its queue, up to `last_order`.
  void cancel_from(Operation& receive, std::uint64_t last_order);
  void handle_message(Peer& peer, Envelope envelope, std::span<const std::byte> payload);
  /// The queue whose first receive gets the message, or null.
  ReceiveQueue* receives_for(const Envelope& envelope);
  void refuse(Peer& peer, std::uint64_t charge);
  /// Null unless the envelope has a head. One that `is_held` gets memory of its own.
  std::unique_ptr<Head> open_head(Peer& peer, const Envelope& envelope, bool is_held);
  void handle_cancel(Peer& peer, const wire::Frame& frame);
  /// For a message of which only an urgent copy has been sent.
  void handle_cancel_of_copy(Peer& peer, const wire::Frame& frame);

  const Context& context_;
  Failures& failures_;
  StandingReceives& standing_;
  Usher& usher_;
  Patience& patience_;
  const PostCounts& posts_;
  Backlog& backlog_;
  EarlyBudget budget_;
  Matcher matcher_;
  Backpressure backpressure_;
  Deliveries deliveries_;
  absl::node_hash_map<Key, std::deque<Cancellation::Request>>
      cancellations_;  ///< By tag, oldest first.
  std::uint32_t cancelled_queues_ = 0;
  CauseRef cancellation_ = make_cause(ErrorCode::cancelled);
};

}  // namespace landfall::protocol
