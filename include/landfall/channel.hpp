#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "landfall/buffer.hpp"
#include "landfall/completion.hpp"
#include "landfall/message.hpp"
#include "landfall/post_options.hpp"
#include "landfall/ready_queue.hpp"
#include "landfall/sources.hpp"

namespace landfall {

/// Keeps drains waiting until it and all its copies have been released or destroyed.
class DrainHold {
 public:
  DrainHold() = default;

  void release() { hold_.reset(); }

 private:
  friend class Channel;
  explicit DrainHold(std::shared_ptr<void> hold) : hold_(std::move(hold)) {}

  std::shared_ptr<void> hold_;
};

/// A tag space to send and receive in. Copies are cheap and name the same channel.
///
/// Any thread may post, callbacks included, and no post blocks. Each operation completes exactly
/// once, through the ready queue, even if its arguments are bad or the node is closed. Only a
/// success that runs `at_once` skips the queue. A callback may be empty.
///
/// A message matches the oldest receive that has its channel and tag and names its sender. Failing
/// that, it goes to a subscription to its own tag, and then to the handler whose range includes the
/// tag. Ranges must not overlap. A higher priority goes first, but so that nothing starves, one
/// message in 16 goes to the tag that has waited longest.
///
/// If a call returns an error or throws `std::bad_alloc`, nothing was posted. Other refusals come
/// through the callback, ahead of earlier operations. Two rules then keep later messages out of the
/// wrong receives:
///
/// - An invalid post keeps its place on its tag. It and the operation that it matches both fail
///   with `invalid_argument`, and no handler sees it. That goes for a null buffer, an excessive
///   size, a source outside the job, and a `send_copy` of unreadable memory.
/// - A post beyond the limit of 2^20 pending operations holds up its tag. It gets `no_room`, as do
///   later posts on the tag until its callback starts. If it was the only one, and had its buffer,
///   repeat it with the same peer, buffer and header. Any other post there revokes the channel,
///   since Landfall cannot tell which place is meant.
///
/// The second rule applies separately to the sends to each peer and the receives from each. A
/// refused receive with several sources holds up all receives on its tag. The hold also ends if an
/// earlier operation on the tag is cancelled, or the peer is lost. A node remembers 2^20 refusals
/// of each kind, and one more revokes its channel. Only the program's own posts count against the
/// limit, a collective counts as one, and `on_room` says when there is room again.
class LANDFALL_API Channel {
 public:
  [[nodiscard]] Rank rank() const;
  [[nodiscard]] Rank size() const;
  [[nodiscard]] ChannelId id() const { return id_; }
  [[nodiscard]] ReadyQueue& ready_queue() const;

  /// Another tag space of the same node. It needs no set-up. The largest id is reserved.
  [[nodiscard]] Channel channel(ChannelId id) const { return {core_, id}; }

  /// Succeeds only once the matching receive has completed, as MPI_Ssend would.
  OperationId send(Rank destination, Tag tag, ConstBuffer block, Callback callback,
                   PostOptions options = {}) const;
  /// Sends the pieces as one message. The list is copied; the memory that it names is borrowed.
  OperationId send_gather(Rank destination, Tag tag, std::span<const ConstBuffer> pieces,
                          Callback callback, PostOptions options = {}) const;
  /// Copies `record` before it returns. Returns `no_room` when the copy budget is used up, and
  /// `too_large` for a record that could never fit. Then nothing is sent and no callback runs.
  [[nodiscard]] ErrorCode send_copy(Rank destination, Tag tag, ConstBuffer record,
                                    Callback callback = {}, PostOptions options = {}) const;
  /// Runs `callback` once, as soon as half of the copy budget is free or the node is closed.
  void on_room(Function<void()> callback) const;

  /// Until it has matched a message, it fails when any of the sources is lost, or when all of them
  /// but this rank have left. After that only the sender counts.
  OperationId receive(Sources sources, Tag tag, MutableBuffer buffer, Callback callback,
                      PostOptions options = {}) const;
  OperationId receive_scatter(Sources sources, Tag tag, std::span<const MutableBuffer> pieces,
                              Callback callback, PostOptions options = {}) const;

  /// Takes every message on `tag` that no posted receive matches, from any rank. It stands until
  /// `cancel`, `revoke` or `close`, and `ended` gets the reason once the handler has returned
  /// for the last time.
  ///
  /// At the limits senders wait, but posted receives still work. A large message that waits for
  /// room holds up smaller ones from other senders, so allow several times the largest message.
  OperationId subscribe(Tag tag, SubscriptionLimits limits, MessageHandler handler,
                        Callback ended = {}, HandlerOptions options = {}) const;
  /// The same for every tag in `tags`, under one set of limits.
  OperationId subscribe_range(TagRange tags, SubscriptionLimits limits, MessageHandler handler,
                              Callback ended = {}, HandlerOptions options = {}) const;
  /// Offers every message in `tags` that no receive or subscription is there for.
  ///
  /// An `Offer::accept` that throws rejects the offer.
  OperationId on_offer(TagRange tags, OfferHandler handler, Callback ended = {},
                       HandlerOptions options = {}) const;

  /// Makes the node's later drains wait until the hold is released. It is for a runtime that has
  /// accepted work of which Landfall cannot know. Closing the node fails those drains.
  [[nodiscard]] DrainHold hold_drains() const;

  /// For a send, and for a receive, that was posted with `buffer_follows`. It does nothing if the
  /// operation has failed meanwhile. A buffer that is not valid fails it, and its counterpart too.
  void supply_buffer(OperationId send, std::span<const ConstBuffer> pieces) const;
  void supply_buffer(OperationId receive, std::span<const MutableBuffer> pieces) const;

  /// Ends an operation that has not matched yet, along with each later one on its tag that shares
  /// a peer with one that is ended. The operation's own completion tells whether cancelling won.
  void cancel(OperationId operation) const;

  /// Lets this channel's messages pass the node's other traffic, from now on and for every copy of
  /// it. Call it at both ends: where only one has, they still arrive, but no sooner. It is for a
  /// few per cent of the messages, and a send of over `max_urgent_bytes` fails with `too_large`.
  /// The first call starts two threads, and throws `no_room` if it cannot.
  void make_urgent() const;

  /// Fails this channel's operations, present and future, here and on every reachable rank.
  /// The first 256 bytes of `reason` appear in their errors.
  void revoke(std::string_view reason) const;
  /// Has this channel revoked when one of `peers` is restarted, for a protocol whose state a
  /// replacement would lack. Each call replaces the last, so an empty set ends it.
  void revoke_on_restart(Sources peers) const;

 protected:
  Channel(std::shared_ptr<detail::Core> core, ChannelId id) : core_(std::move(core)), id_(id) {}

  std::shared_ptr<detail::Core> core_;

 private:
  ChannelId id_;
};

}  // namespace landfall
