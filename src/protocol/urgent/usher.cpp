#include "protocol/urgent/usher.hpp"

#include <absl/container/flat_hash_set.h>

#include "protocol/messaging/messaging.hpp"
#include "protocol/urgent/lane.hpp"

namespace landfall::protocol {

using Stage = UrgentTicket::Stage;

Usher::Usher(const Context& context, Messaging& messaging)
    : context_(context), messaging_(messaging) {}

Usher::~Usher() = default;

UrgentLane& Usher::make_lane(UrgentHost& host) {
  owned_lane_ = std::make_unique<UrgentLane>(host, context_.presence, context_.peers);
  detail::hand_over_at(&lane_);
  lane_ = owned_lane_.get();
  return *owned_lane_;
}

Function<void(Engine&)> Usher::ahead_of_copies(Function<void(Engine&)> command) const {
  if (lane() == nullptr) return command;
  const auto release = [](UrgentLane* held) { held->release(); };
  lane()->hold();
  return [hold = std::unique_ptr<UrgentLane, decltype(release)>(lane()),
          command = std::move(command)](Engine& engine) mutable {
    command(engine);
    hold.reset();
  };
}

void Usher::review(ChannelId channel) {
  lane()->note_review(channel);
  context_.sessions.recall_used_lanes();
  unopened_.push_back(channel);
  has_new_channels_ = true;
}

void Usher::end_turn(bool is_tick, bool is_settled) {
  owes_a_delivery_ = false;
  if (is_tick) forget_confirmed();
  if (std::exchange(has_new_channels_, false) || is_tick) open_channels();
  if (!is_suspended_ || !is_settled) return;
  is_suspended_ = false;
  lane()->resume(messaging_.inbox().matcher().sets().changes() == 0);
}

/// The lane knows nothing of what was posted before the declaration, and would overtake it.
void Usher::open_channels() {
  const auto is_unknown = [](const Operation& operation) {
    return operation.kind <= Operation::Kind::receive && !operation.is_urgent &&
           !operation.unannounced;
  };
  std::erase_if(unopened_, [&](ChannelId channel) {
    if (messaging_.obstacle_on(channel)) return true;
    if (context_.ledger.is_any_on(channel, is_unknown)) return false;
    lane()->open(channel);
    return true;
  });
}

void Usher::take_leftovers(bool is_tick) {
  if (is_tick) leftovers_.clear();
  if (leftovers_.empty() && !lane()->has_news()) return;
  // A turn that is held up in a buffer keeps the payload.
  std::vector<Leftover> copies = std::exchange(leftovers_, {});
  std::ranges::move(lane()->take_leftovers(), std::back_inserter(copies));
  // Whatever was posted before they came is put in place for them.
  if (!copies.empty()) context_.host.run_posted();
  std::size_t bytes = 0;
  for (Leftover& copy : copies) {
    if (!use(copy) && (bytes += copy.bytes()) <= Leftover::most_bytes)
      leftovers_.push_back(std::move(copy));
  }
}

bool Usher::use(const Leftover& copy) {
  const Envelope& message = copy.message;
  const UrgentLane::Turn turn = lane()->turn_of(copy, subscribed_[message.key.peer]);
  if (turn != UrgentLane::Turn::now) return turn == UrgentLane::Turn::never;
  adopt(true);
  bool has_matched = false;
  const auto on_match = [&] {
    taken_[message.key.peer][message.id] = message.key;
    has_matched = true;
  };
  if (unplaced_ == 0) messaging_.inbox().offer_copy(message, copy.payload, on_match);
  return has_matched;
}

void Usher::note_subscribed(const Envelope& message) {
  if (lane() != nullptr) subscribed_[message.key.peer].note_match(message.serial);
}

void Usher::recall() {
  if (lane() == nullptr) return;
  if (!std::exchange(is_suspended_, true)) lane()->suspend();
  adopt(true);
}

void Usher::recall_for(ChannelId channel) {
  if (lane() != nullptr && lane()->may_be_urgent(channel)) recall();
}

void Usher::note_revoked(ChannelId channel) {
  if (lane() == nullptr || !lane()->is_urgent(channel)) return;
  lane()->shut(channel);
  adopt(true);
}

void Usher::forget(const Peer& peer) {
  if (lane() == nullptr) return;
  lane()->forget(peer.rank());
  taken_.erase(peer.rank());
  subscribed_.erase(peer.rank());
}

const wire::Frame* Usher::note_send(const Operation& send) {
  UrgentTicket& ticket = UrgentTicket::of(send);
  lane()->note_run(ticket);
  return ticket.early_confirm ? &*ticket.early_confirm : nullptr;
}

bool Usher::take(Operation& receive, const Envelope* message) {
  return lane()->take(UrgentTicket::of(receive), message);
}

bool Usher::note_posted(Operation& receive) {
  UrgentTicket& ticket = UrgentTicket::of(receive);
  const std::optional<Stage> known_stage = ticket.known_stage;
  if (lane()->note_run(ticket)) return true;
  if (!known_stage) {
    adopt(true);
  } else {
    if (known_stage != Stage::reported) --unplaced_;
    apply(ticket);
  }
  return false;
}

void Usher::adopt(bool all) {
  if (!lane()->has_news()) return;
  for (const auto [claim, stage] : lane()->take_news(all)) {
    if (!std::exchange(claim->known_stage, stage)) acknowledge(*claim);
    if (claim->is_run) apply(*claim);
  }
}

/// A success is confirmed here and now, since its callback may have closed the node already.
void Usher::acknowledge(UrgentTicket& claim) {
  const Envelope& message = claim.message;
  Peer& peer = context_.peer(message.key.peer);
  taken_[peer.rank()][message.id] = message.key;
  claim.epoch = peer.in.epoch;
  if (claim.known_stage != Stage::reported) {
    if (!claim.is_run) ++unplaced_;
    return;
  }
  ++peer.counters().messages_received;
  peer.counters().bytes_received += message.size;
  if (!claim.report->is_queued()) {
    if (!context_.ledger.is_reporting()) return;
    context_.ledger.add_job(claim.report->job());
    owes_a_delivery_ = true;
  }
  context_.sessions.send(peer, {.type = wire::FrameType::confirm, .id = message.id});
}

void Usher::apply(UrgentTicket& claim) {
  Operation& receive = claim.operation;
  Peer& peer = context_.peer(claim.message.key.peer);
  Inbox& inbox = messaging_.inbox();
  if (!receive.in_copy) inbox.match_ahead(receive, claim.message);
  if (claim.known_stage == Stage::reported) {
    // Its callback has gone ahead, and what is left must wake no worker.
    receive.callback = detail::Waking(detail::any_sleeper(), [](const Completion&) {});
    receive.on_completion = &Operation::call_back;
    receive.needs_a_worker = false;
    return inbox.deliveries().complete_ahead(receive);
  }
  if (!receive.in_copy) {
    Copies::begin(peer, receive);
    // An ending that came before its post was run has missed it.
    CauseRef cause = messaging_.obstacle_on(receive.channel);
    if (!cause && claim.epoch != peer.in.epoch)
      cause = peer.cause ? peer.cause : make_cause(ErrorCode::peer_lost);
    if (cause) inbox.deliveries().fail(receive, cause);
  }
  if (claim.known_stage == Stage::filling) return;
  if (claim.has_bad_buffer) receive.bad_buffer = BadBuffer::receivers;
  messaging_.handle_copied(receive);
}

bool Usher::concerns(const wire::Frame& message) const {
  return lane() != nullptr &&
         (wire::serial_in(message) != 0 || lane()->may_be_urgent(message.channel));
}

Usher::Original Usher::note_original(const Peer& peer, std::uint64_t id, std::uint32_t serial) {
  if (lane() == nullptr) return Original::wanted;
  lane()->note_original(peer.rank(), serial);
  if (const auto known = subscribed_.find(peer.rank()); known != subscribed_.end())
    known->second.note_original(serial);
  adopt(true);
  const auto taken = taken_.find(peer.rank());
  if (taken != taken_.end() && taken->second.contains(id)) return Original::needless;
  // It could pass an earlier message of its tag, for which the engine has no receive to show yet.
  return unplaced_ > 0 ? Original::premature : Original::wanted;
}

void Usher::keep_confirm(const Peer& peer, const wire::Frame& confirm) {
  if (lane() != nullptr && confirm.code != ErrorCode::cancelled)
    lane()->keep_confirm(peer.rank(), confirm);
}

bool Usher::has_copies_for(const Peer& peer) const {
  return lane() != nullptr && lane()->has_copies_for(peer.rank());
}

bool Usher::is_unfinished(std::uint64_t id, const Key& key) const {
  const SourceBucket* const bucket = messaging_.inbox().matcher().find(key);
  return bucket != nullptr &&
         std::ranges::find(bucket->matched, id, &Operation::message_id) != bucket->matched.end();
}

/// A sender that has acknowledged a confirmation writes that message no more, and whatever it wrote
/// earlier came ahead of the acknowledgement.
void Usher::forget_confirmed() {
  if (unplaced_ > 0) return;
  absl::erase_if(taken_, [this](auto& entry) {
    const Sequencer& stream = context_.peer(entry.first).stream;
    absl::flat_hash_set<std::uint64_t> unacknowledged;
    const auto note = [&](const wire::Frame& frame) {
      if (frame.type == wire::FrameType::confirm) unacknowledged.insert(frame.id);
    };
    std::ranges::for_each(stream.unsent, note);
    std::ranges::for_each(stream.unacknowledged, note, &Sequencer::Numbered::frame);
    absl::erase_if(entry.second, [&](const auto& message) {
      return !unacknowledged.contains(message.first) &&
             !is_unfinished(message.first, message.second);
    });
    return entry.second.empty();
  });
}

}  // namespace landfall::protocol
