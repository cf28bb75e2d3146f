#pragma once

#include "landfall/message.hpp"
#include "protocol/messaging/early_budget.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

/// One tag from all peers, for the receives that take from several.
struct TagBucket : TableEntry {
  TagList posted;
  std::uint64_t posted_count = 0;
  List<Arrival, &Arrival::by_tag> early;
};

/// The receiving side of messaging: it matches, holds or refuses each message. See Outbox for how
/// a refused message comes back.
class Inbox {
 public:
  Inbox(Engine& engine, std::uint64_t budget_bytes) : engine_(engine), budget_(budget_bytes) {}

  void post(Operation& receive);
  void cancel(Operation& receive);
  /// `receives` must be all that are matched on their tags. Their senders hear nothing from this.
  void fail(std::span<Operation* const> receives, const CauseRef& cause);
  void handle_released(Operation& receive);
  void handle_frame(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload);

  /// The only place where a receive succeeds: it needs a lease on its sender's incarnation.
  void settle_receives();
  /// Has `settle_receives` look again at the peers that had no lease.
  void retry_leases() { to_settle_.splice(to_settle_.end(), without_lease_); }
  [[nodiscard]] bool has_receives_to_settle() const { return !to_settle_.empty(); }

  /// These drop early arrivals, none of which was ever confirmed.
  void drop_arrivals_from(Peer& peer);
  void drop_arrivals_on(ChannelId channel);
  /// Lets one refused peer stream again, if there is room for it.
  void resume_a_sender();

  /// Unmatched receives that name several sources, oldest first.
  [[nodiscard]] PeerList& wildcards() { return wildcards_; }
  [[nodiscard]] bool awaits(const Peer& peer) const;
  /// False while a new receive could do nothing but wait, so posting one need not wake the loop.
  [[nodiscard]] bool could_use_a_receive() const;
  [[nodiscard]] EarlyBudget& budget() { return budget_; }

  // For StandingReceives.

  /// Puts `receive` in line behind the earlier messages on its tag.
  void match(Operation& receive, const Envelope& envelope);
  /// Starts moving the payload. `eager_payload` is empty if it is in place already.
  void fill(Operation& receive, std::span<const std::byte> eager_payload);
  /// Gives an offer's message, and its place in line, to `receive`.
  void replace(Operation& offer, Operation& receive);
  void reject(Operation& offer);
  void feed_standing(const Key& tag);
  void feed_standing(ChannelId channel, TagRange tags);
  void ask_refused(const Sources& sources, const Key& tag);
  void tell_refused(const wire::Frame& frame);

 private:
  Arrival* first_arrival_for(const Operation& receive);
  Operation* first_receive_for(const Key& key);
  void add_posted(Operation& receive);
  void remove_posted(Operation& receive);
  void count_sources(const Sources& sources, int change);
  [[nodiscard]] bool is_next_in_line(const Key& key);

  void handle_message(Peer& peer, const Envelope& envelope, std::span<const std::byte> payload);
  void handle_cancel(Peer& peer, const wire::Frame& frame);
  void hold(Peer& peer, const Envelope& envelope, std::span<const std::byte> payload);
  std::unique_ptr<Arrival> take_out(Arrival& arrival);
  bool give_to_standing(Arrival& arrival);
  void send_want(Peer& peer, const Key& key, std::uint64_t extra_room);

  void line_up(Operation& receive, SourceBucket& bucket);
  void settle(SourceBucket& bucket, bool may_succeed = false);
  void complete(Operation& receive);
  void erase_if_empty(SourceBucket& bucket);
  void erase_if_empty(TagBucket& bucket);

  Engine& engine_;
  EarlyBudget budget_;
  Table<SourceBucket> by_source_;
  Table<TagBucket> by_tag_;
  ChannelIndex<Arrival, &Arrival::by_channel> by_channel_;
  PeerList wildcards_;
  std::uint64_t receives_from_any_ = 0;
  List<Inflow, &Inflow::awaits_settling> to_settle_;
  List<Inflow, &Inflow::awaits_settling> without_lease_;
  List<Inflow, &Inflow::awaits_wants> awaiting_wants_;
  List<Inflow, &Inflow::awaits_resume> awaiting_resume_;
};

}  // namespace landfall::protocol
