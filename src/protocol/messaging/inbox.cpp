#include "protocol/messaging/inbox.hpp"

#include "protocol/messaging/standing.hpp"
#include "protocol/urgent/usher.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;
using wire::FrameType;

constexpr std::size_t ranks_per_step = 8;

std::unique_ptr<std::byte[]> copy_of(std::span<const std::byte> payload) {
  if (payload.empty()) return nullptr;
  auto copy = std::make_unique_for_overwrite<std::byte[]>(payload.size());
  std::memcpy(copy.get(), payload.data(), payload.size());
  return copy;
}

}  // namespace

Inbox::Inbox(const Context& context, Failures& failures, const Revocations& revocations,
             StandingReceives& standing, Usher& usher, Patience& patience, const PostCounts& posts,
             Backlog& backlog)
    : context_(context),
      failures_(failures),
      standing_(standing),
      usher_(usher),
      patience_(patience),
      posts_(posts),
      backlog_(backlog),
      budget_(context.config.early_budget_bytes),
      matcher_(context.peers, context.config.rank, context.shards),
      backpressure_(context.size(), context.sessions, matcher_, budget_, backlog),
      deliveries_(context, failures, revocations, standing, budget_, matcher_, backlog) {}

bool Inbox::post(Operation& receive) {
  ReceiveQueue& queue = matcher_.queue_for(receive);
  Obstacle obstacle = failures_.obstacle_to(receive);
  if (SourceSet* const set = matcher_.set_of(queue); set != nullptr && !obstacle.cause) {
    obstacle = matcher_.sets().obstacle_to(*set);
  }
  Arrival* const found = obstacle.cause ? nullptr : matcher_.arrival_for(queue);
  if (receive.is_urgent && (obstacle.cause || found != nullptr) &&
      !usher_.take(receive, found != nullptr ? &found->envelope : nullptr)) {
    add_posted(receive, queue);
    return usher_.note_posted(receive);
  }
  if (obstacle.cause) {
    // If earlier ones have yet to fail, they go first, and the task that has them takes this too.
    add_posted(receive, queue);
    fail(queue.posted.front(), obstacle);
    return false;
  }

  if (found == nullptr) {
    // A sender that was asked for an earlier receive probes again after each message that it owed.
    if (queue.posted.empty() && backpressure_.has_probers()) {
      backpressure_.ask(queue.want, {receive.tag, receive.channel}, receive.sources);
    }
    add_posted(receive, queue);
    return !receive.is_urgent || usher_.note_posted(receive);
  }
  matcher_.erase_if_unused(queue);
  receive.bucket = found->bucket;
  deliveries_.match(receive, found->envelope);
  const Shards::Guard guard(context_.shards);
  const auto taken = take_out(*found);
  receive.head = std::move(taken->head);
  if (receive.awaits_buffer) {
    hold(receive, taken->envelope, std::move(taken->payload));
  } else {
    deliveries_.fill_after_post(receive, std::move(taken->payload));
  }
  return false;
}

void Inbox::match_ahead(Operation& receive, const Envelope& envelope) {
  matcher_.remove(receive);
  deliveries_.match(receive, envelope);
}

void Inbox::hold(Operation& receive, const Envelope& envelope,
                 std::unique_ptr<std::byte[]> payload) {
  receive.stage = Stage::offered;
  receive.storage = std::move(payload);
  receive.early_charge = EarlyBudget::charge_for(envelope);
  budget_.charge(context_.peer(receive.peer()).in, receive.early_charge);
}

void Inbox::handle_buffer(Operation& receive) {
  receive.awaits_buffer = false;
  if (receive.stage == Stage::waiting) return ask_again_for(receive);
  receive.stage = Stage::waiting;
  budget_.refund(context_.peer(receive.peer()).in, std::exchange(receive.early_charge, 0));
  deliveries_.fill_after_post(receive, std::move(receive.storage));
}

void Inbox::ask_again_for(const Operation& receive) {
  if (!backpressure_.has_probers()) return;
  standing_.ask_again_for({receive.tag, receive.channel});
  for (ReceiveQueue* const queue : matcher_.queues_beside(receive)) {
    if (queue->posted.empty()) continue;
    backpressure_.ask(queue->want, {receive.tag, receive.channel}, queue->posted.front().sources);
  }
}

void Inbox::add_posted(Operation& receive, ReceiveQueue& queue) {
  matcher_.add(receive, queue);
  if (receive.names_one_peer()) deliveries_.enrol(receive);
}

void Inbox::cancel(Operation& receive) {
  if (receive.stage != Stage::waiting || Matcher::is_cancelled(receive)) return;
  const Key tag{receive.tag, receive.channel};
  const std::uint64_t last_order = receive.cancels_through = context_.ledger.last_order();
  if (!matcher_.has_wildcards_on(tag) && !is_cancelling_on(tag))
    return cancel_from(receive, last_order);

  std::deque<Cancellation::Request>& line = cancellations_[tag];
  line.push_back({receive.order, Matcher::name_of(*receive.posted_in), last_order});
  if (line.size() > 1) return;
  backlog_.run([this, tag, &line, oldest = std::optional<Cancellation>()]() mutable {
    if (!oldest) oldest.emplace(matcher_, tag, line.front());
    if (Operation* const first = oldest->step()) cancel_from(*first, oldest->last_order());
    backlog_.charge(oldest->last_work() / ranks_per_step);
    if (!oldest->is_done()) return true;
    oldest.reset();
    line.pop_front();
    if (!line.empty()) return true;
    cancellations_.erase(tag);
    return false;
  });
}

bool Inbox::is_cancelling_on(const Key& key) const {
  return is_cancelling() && cancellations_.contains(Key{key.tag, key.channel});
}

void Inbox::cancel_from(Operation& receive, std::uint64_t last_order) {
  ReceiveQueue& queue = *receive.posted_in;
  const bool has_task = queue.cancelled != nullptr;
  matcher_.cancel_from(receive, last_order);
  if (has_task) return;
  ++cancelled_queues_;
  backlog_.run([this, &queue] {
    TagList& receives = queue.cancelled->receives;
    if (!receives.empty()) fail(receives.front(), {cancellation_});
    if (!receives.empty()) return true;
    queue.cancelled.reset();
    --cancelled_queues_;
    matcher_.erase_if_unused(queue);
    return false;
  });
}

void Inbox::fail(Operation& receive, const Obstacle& obstacle) {
  if (receive.is_urgent && receive.stage == Stage::waiting) {
    [[maybe_unused]] const bool was_unclaimed = usher_.take(receive, nullptr);
    assert(was_unclaimed);
  }
  if (Matcher::is_cancelled(receive)) {
    matcher_.remove(receive);
    if (receive.awaits_buffer) ask_again_for(receive);
    context_.ledger.note_cancel(receive);
    return deliveries_.fail_out_of_turn(receive, cancellation_);
  }
  if (receive.stage == Stage::waiting) {
    matcher_.remove(receive);
    if (receive.awaits_buffer && !receive.names_one_peer()) ask_again_for(receive);
    if (obstacle.culprit) receive.sources = *obstacle.culprit;
  }
  deliveries_.fail(receive, obstacle.cause);
}

void Inbox::handle_frame(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload) {
  Envelope envelope{.key = {frame.tag, frame.channel, peer.rank()},
                    .id = frame.id,
                    .size = frame.size,
                    .priority = frame.priority,
                    .eager = frame.type == FrameType::eager,
                    .patient = frame.patient == 1,
                    .serial = wire::serial_in(frame),
                    .sequence = peer.stream.received - 1,
                    .header = user_header_in(frame)};
  switch (frame.type) {
    case FrameType::eager:
      envelope.refusal = frame.code;
      fetches().note_eager(peer, frame.size);
      return handle_message(peer, envelope, payload);
    case FrameType::announce:
      envelope.refusal = frame.code;
      if (frame.extra != 0 && frame.extra == frame.size && frame.size <= wire::max_head_bytes) {
        envelope.head_bytes = frame.extra;
        envelope.eager = frame.size <= wire::max_eager_bytes;
        envelope.is_pushed = !envelope.eager;
      }
      if (envelope.eager) fetches().note_eager(peer, frame.size);
      return handle_message(peer, envelope, payload);
    case FrameType::bundled:
      envelope.size = static_cast<std::uint32_t>(frame.size);
      envelope.place = wire::place_in(frame);
      return handle_message(peer, envelope, payload);
    case FrameType::push:
      return fetches().handle_push(peer, frame);
    case FrameType::cancel:
      return frame.extra != 0 ? handle_cancel_of_copy(peer, frame) : handle_cancel(peer, frame);
    case FrameType::probe:
      // The operations that would take it are about to fail.
      if (failures_.obstacle_on(frame.channel)) return;
      envelope.eager = frame.size <= wire::max_eager_bytes;
      return backpressure_.handle_probe(peer, frame, standing_.room_for(envelope, true));
    case FrameType::rewound:
      peer.in.discarding = false;
      return;
    default:
      return backpressure_.handle_caught_up(peer);
  }
}

void Inbox::handle_message(Peer& peer, Envelope envelope, std::span<const std::byte> payload) {
  // The sender learns of a revocation or a close from a frame of its own.
  if (peer.in.discarding || failures_.obstacle_on(envelope.key.channel)) return;
  if (envelope.serial != 0) {
    const Usher::Original original = usher_.note_original(peer, envelope.id, envelope.serial);
    if (original == Usher::Original::needless) return;
    if (original == Usher::Original::premature) return backpressure_.refuse(peer, 0);
    envelope.priority = std::numeric_limits<std::int32_t>::max();
  }
  // It is not known yet which receive it should get. Only a very large cancel lasts this long.
  if (is_cancelling_on(envelope.key)) return backpressure_.refuse(peer, 0);

  fetches().hauls().note_message(envelope.size);
  ReceiveQueue* const queue = receives_for(envelope);
  if (queue != nullptr && !queue->posted.front().awaits_buffer) {
    Operation& receive = queue->posted.front();
    matcher_.remove(receive);
    patience_.note_arrival(context_.wall_time());
    deliveries_.match(receive, envelope);
    receive.head = open_head(peer, envelope, false);
    return deliveries_.fill(receive, payload);
  }

  std::unique_ptr<std::byte[]> copy = copy_of(payload);
  Shards::Guard guard(context_.shards);
  if (!budget_.suits_shards()) context_.shards.call_node();
  // A longer message's head never costs a refusal: its bytes can be pulled.
  if (!envelope.eager && !budget_.admits(peer.in, EarlyBudget::charge_for(envelope)))
    envelope.head_bytes = 0;
  const std::uint64_t charge = EarlyBudget::charge_for(envelope);
  if (queue != nullptr) {
    if (!budget_.admits(peer.in, charge)) return refuse(peer, charge);
    Operation& receive = queue->posted.front();
    matcher_.remove(receive);
    if (!receive.names_one_peer()) ask_again_for(receive);
    deliveries_.match(receive, envelope);
    receive.head = open_head(peer, envelope, true);
    hold(receive, envelope, std::move(copy));
  } else if (standing_.room_for(envelope) > 0) {
    standing_.take(envelope, std::move(copy), open_head(peer, envelope, true), guard);
    if (envelope.serial != 0) usher_.note_subscribed(envelope);
  } else if (budget_.admits(peer.in, charge)) {
    budget_.charge(peer.in, charge);
    matcher_.add(std::make_unique<Arrival>(Arrival{.envelope = envelope,
                                                   .payload = std::move(copy),
                                                   .head = open_head(peer, envelope, true),
                                                   .posts_ahead = posts_.seen}));
    peer.in.early_pushes += envelope.is_pushed;
  } else {
    refuse(peer, charge);
  }
}

void Inbox::offer_copy(const Envelope& envelope, std::span<const std::byte> payload,
                       absl::FunctionRef<void()> on_match) {
  // A cancel finds messages by their place in the stream. This has none, so it must not linger.
  const SourceBucket* const bucket = matcher_.find(envelope.key);
  const auto is_decided = [](const Operation& each) { return each.stage == Stage::decided; };
  if (bucket != nullptr && !std::ranges::all_of(bucket->matched, is_decided)) return;

  if (ReceiveQueue* const queue = receives_for(envelope)) {
    Operation& receive = queue->posted.front();
    if (receive.awaits_buffer) return;
    on_match();
    match_ahead(receive, envelope);
    deliveries_.fill(receive, payload);
  } else if (standing_.has_spare_room_for(envelope)) {
    on_match();
    Shards::Guard guard(context_.shards);
    standing_.take(envelope, copy_of(payload), nullptr, guard);
    usher_.note_subscribed(envelope);
  }
}

ReceiveQueue* Inbox::receives_for(const Envelope& envelope) {
  for (;; usher_.adopt_all()) {
    ReceiveQueue* const queue = matcher_.receives_for(envelope.key);
    if (queue == nullptr) return nullptr;
    // No reader takes one that awaits its buffer, and the message may yet be refused.
    Operation& first = queue->posted.front();
    if (!first.is_urgent || first.awaits_buffer || usher_.take(first, &envelope)) return queue;
  }
}

void Inbox::refuse(Peer& peer, std::uint64_t charge) {
  backpressure_.refuse(peer, charge);
  context_.shards.call_node();
}

bool Inbox::could_use_a_receive() const {
  const Shards::Guard guard(context_.shards);
  return budget_.used_bytes() > 0 || backpressure_.has_probers();
}

std::unique_ptr<Head> Inbox::open_head(Peer& peer, const Envelope& envelope, bool is_held) {
  // Whatever was still to come of the last one never will.
  if (envelope.is_pushed) fetches().close_heads(peer);
  if (envelope.head_bytes == 0) return nullptr;
  auto head = std::make_unique<Head>(Head{.message_id = envelope.id, .size = envelope.head_bytes});
  if (is_held) head->held = std::make_unique_for_overwrite<std::byte[]>(head->size);
  peer.in.open_heads.push_back(*head);
  return head;
}

std::unique_ptr<Arrival> Inbox::take_out(Arrival& arrival) {
  const Shards::Guard guard(context_.shards);
  const Envelope& envelope = arrival.envelope;
  Inflow& from = context_.peer(envelope.key.peer).in;
  budget_.refund(from, EarlyBudget::charge_for(envelope));
  from.early_pushes -= envelope.is_pushed;
  standing_.handle_arrival_gone(envelope.key);
  return matcher_.remove(arrival);
}

void Inbox::handle_cancel_of_copy(Peer& peer, const wire::Frame& frame) {
  // Otherwise it has matched, and its confirmation is the answer.
  if (usher_.note_original(peer, frame.id, frame.extra) != Usher::Original::needless &&
      !peer.leave_sent) {
    context_.sessions.send(
        peer, {.type = FrameType::confirm, .code = ErrorCode::cancelled, .id = frame.id});
  }
}

/// The sender writes nothing more on the tag until it has an answer, so that can wait until all of
/// the withdrawn arrivals are gone.
void Inbox::handle_cancel(Peer& peer, const wire::Frame& frame) {
  const Key key{frame.tag, frame.channel, peer.rank()};
  const std::uint64_t sequence = frame.size;
  SourceBucket* const bucket = matcher_.find(key);
  if (bucket == nullptr) return;
  // A tag's messages match in order.
  if (!peer.leave_sent && !bucket->matched.empty() && sequence <= bucket->matched.back().sequence) {
    // Its confirmation may be far off, as behind an open offer.
    return context_.sessions.send(peer, {.type = FrameType::confirm,
                                         .code = ErrorCode::cancelled,
                                         .id = frame.id,
                                         .extra = cancel_has_lost});
  }
  if (bucket->early.empty() || sequence < bucket->early.front().envelope.sequence ||
      sequence > bucket->early.back().envelope.sequence || sequence >= bucket->withdrawn_from) {
    return;
  }
  bucket->withdrawn_from = sequence;
  backlog_.run([this, &peer, key, id = frame.id, session = peer.in.epoch.load()] {
    if (peer.in.epoch != session) return false;
    const auto withdrawn = [&]() -> Arrival* {
      SourceBucket* const rest = matcher_.find(key);
      const bool has_any = rest != nullptr && rest->withdrawn_from != SourceBucket::none;
      return has_any ? &rest->early.back() : nullptr;
    };
    if (Arrival* const last = withdrawn()) take_out(*last);
    if (withdrawn() != nullptr) return true;
    if (peer.leave_sent) return false;
    context_.sessions.send(peer,
                           {.type = FrameType::confirm, .code = ErrorCode::cancelled, .id = id});
    return false;
  });
}

}  // namespace landfall::protocol
