#include "protocol/messaging/deliveries.hpp"

#include <cassert>

#include "protocol/messaging/revocations.hpp"
#include "protocol/messaging/standing.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;

/// The bucket's first receive, if its result is known and its buffer is free.
Operation* finished_in(SourceBucket& bucket) {
  if (bucket.matched.empty()) return nullptr;
  Operation& first = bucket.matched.front();
  return first.stage == Stage::decided && !first.is_lent() ? &first : nullptr;
}

Operation* failed_in(SourceBucket& bucket) {
  Operation* const first = finished_in(bucket);
  return first != nullptr && first->failure ? first : nullptr;
}

}  // namespace

void Deliveries::recall_shards() {
  turn_.for_each([&own = turn_.of_node()](Turn& turn) {
    own.to_settle.splice(own.to_settle.end(), turn.to_settle);
    own.held_back.splice(own.held_back.end(), turn.held_back);
  });
}

void Deliveries::enrol(Operation& receive) {
  Inflow& from = context_.peer(receive.peer()).in;
  from.receives.push_back(receive);
  ++from.pending;
}

void Deliveries::match(Operation& receive, const Envelope& envelope) {
  if (TransferObserver* const observer = context_.ledger.observer()) {
    const Shards::Guard guard(context_.shards);
    observer->note_match(receive, context_.wall_time());
  }
  receive.sources = envelope.key.peer;
  receive.size = envelope.size;
  receive.header = envelope.header;
  receive.message_id = envelope.id;
  receive.sequence = envelope.sequence;
  receive.place = envelope.place;
  receive.eager = envelope.eager;
  receive.patient = envelope.patient;
  receive.owes_confirm = true;
  if (envelope.refusal != ErrorCode::ok) receive.refusal = envelope.refusal;
  if (receive.priority == 0) receive.priority = envelope.priority;
  if (!receive.by_peer.is_linked()) enrol(receive);
  if (receive.bucket == nullptr) receive.bucket = &matcher_.find_or_add(envelope.key);
  receive.bucket->matched.push_back(receive);
}

void Deliveries::fill(Operation& receive, std::span<const std::byte> eager_payload) {
  if (receive.refusal != ErrorCode::ok) {
    failures_.set_failure(receive, other_end_refused());
    receive.bad_buffer = BadBuffer::refused;
    receive.head.reset();
  } else if (!receive.fits()) {
    failures_.set_failure(receive, wrong_size(receive.size, receive.capacity));
    receive.head.reset();
  } else if (receive.eager && !receive.head) {
    Peer& peer = context_.peer(receive.peer());
    if (!eager_payload.empty() && !context_.copies.scatter(peer, receive, eager_payload)) return;
  } else {
    return fetches_.begin(receive);
  }
  handle_filled(receive);
}

void Deliveries::fill_after_post(Operation& receive, std::unique_ptr<std::byte[]> eager_payload) {
  if ((!eager_payload && !receive.head && !receive.place) || !receive.fits())
    return fill(receive, {});
  assert(turn_->unfilled == nullptr);
  receive.storage = std::move(eager_payload);
  turn_->unfilled = &receive;
}

void Deliveries::finish_post() {
  Operation* const receive = std::exchange(turn_->unfilled, nullptr);
  if (receive != nullptr)
    fill(*receive, {receive->storage.get(), receive->head || receive->place ? 0 : receive->size});
}

void Deliveries::replace(Operation& offer, Operation& receive) {
  SourceBucket& bucket = *offer.bucket;
  receive.bucket = &bucket;
  match(receive, {bucket.key, offer.message_id, offer.size, offer.priority, offer.eager});
  receive.sequence = offer.sequence;
  receive.header = offer.header;
  receive.place = offer.place;
  receive.by_tag.unlink();
  bucket.matched.insert(bucket.matched.iterator_to(offer), receive);
  auto payload = std::move(offer.storage);
  receive.head = std::move(offer.head);
  offer.owes_confirm = false;
  complete(offer);
  fill_after_post(receive, std::move(payload));
}

void Deliveries::complete_ahead(Operation& receive) {
  SourceBucket& bucket = *receive.bucket;
  receive.owes_confirm = false;
  complete(receive);
  advance(bucket);
}

void Deliveries::reject(Operation& offer) {
  offer.failure = make_cause(ErrorCode::rejected);
  decide(offer);
}

void Deliveries::fail(Operation& receive, const CauseRef& cause) {
  const Stage stage = std::exchange(receive.stage, Stage::decided);
  receive.owes_confirm = false;
  failures_.set_failure(receive, cause);
  if (receive.bucket == nullptr) return context_.ledger.complete(receive);
  if (stage == Stage::waiting) receive.bucket->matched.push_back(receive);
  if (receive.in_copy) context_.host.withdraw_copy(receive);
  if (stage == Stage::pulling) fetches_.abort(receive);
  advance(*receive.bucket);
}

void Deliveries::fail_out_of_turn(Operation& receive, const CauseRef& cause) {
  failures_.set_failure(receive, cause);
  if (receive.bucket == nullptr) return context_.ledger.complete(receive);
  complete(receive);
}

void Deliveries::give_up_pulling(Operation& receive, const CauseRef& cause) {
  receive.stage = Stage::decided;
  failures_.set_failure(receive, cause);
  fetches_.abort(receive);
}

void Deliveries::handle_filled(Operation& receive) {
  if (receive.bad_buffer != BadBuffer::none && !receive.failure) {
    failures_.set_failure(receive, bad_buffer(receive, receive.bad_buffer));
  }
  decide(receive);
}

void Deliveries::decide(Operation& receive) {
  receive.stage = Stage::decided;
  // Whatever a turn had time to take in, it has time to complete.
  ++turn_->settles_left;
  advance(*receive.bucket);
}

/// Completes the failed receives at the front, and leaves a successful one to `settle`.
void Deliveries::advance(SourceBucket& bucket) {
  if (std::exchange(bucket.failing, true)) return;
  backlog_.run([this, &bucket] {
    if (Operation* const failed = failed_in(bucket)) {
      complete(*failed);
      if (failed_in(bucket) != nullptr) return true;
    }
    bucket.failing = false;
    if (finished_in(bucket) == nullptr) {
      bucket.due.unlink();
      matcher_.erase_if_unused(bucket);
    } else if (!bucket.due.is_linked()) {
      Inflow& from = context_.peer(bucket.key.peer).in;
      from.due.push_back(bucket);
      if (!from.awaits_settling.is_linked()) turn_->to_settle.push_back(from);
    }
    return false;
  });
}

void Deliveries::settle() {
  Turn& turn = *turn_;
  if (!turn.to_settle.empty()) {
    const auto [ready_at, now] = context_.host.clocks();
    const bool has_a_lease = context_.presence.has_a_lease(now);
    while (!turn.to_settle.empty() && turn.settles_left > 0) {
      Inflow& from = turn.to_settle.front();
      const bool may_succeed =
          from.due.empty() ||
          (revocations_.are_caught_up() && (has_a_lease || from.rank == context_.config.rank));
      const std::uint64_t stop_at =
          turn.settles_left - std::min<std::uint64_t>(turn.settles_left, Backlog::steps_in_a_row);
      while (may_succeed && !from.due.empty() && turn.settles_left > stop_at)
        settle(from.due.front());
      turn.to_settle.pop_front();
      if (!from.due.empty()) (may_succeed ? turn.to_settle : turn.held_back).push_back(from);
    }
    context_.ledger.stamp(ready_at);
  }
  turn.settles_left = 0;
}

void Deliveries::settle(SourceBucket& bucket) {
  bucket.due.unlink();
  --turn_->settles_left;
  // Then a task is on its way to fail these receives.
  if (!context_.peer(bucket.key.peer).is_live() || failures_.obstacle_on(bucket.key.channel)) {
    return;
  }
  if (Operation* const first = finished_in(bucket)) complete(*first);
  advance(bucket);
}

/// Completions are delivered before frames are written, so a confirmation never runs ahead.
void Deliveries::complete(Operation& receive) {
  Peer& peer = context_.peer(receive.peer());
  assert(peer.in.pending > 0);
  --peer.in.pending;
  fetches_.drop_head(receive);
  if (receive.awaits_buffer) {
    const Shards::Guard guard(context_.shards);
    budget_.refund(peer.in, receive.early_charge);
  }
  if (receive.owes_confirm && peer.is_live() && !peer.leave_sent) {
    context_.sessions.send(peer, {.type = wire::FrameType::confirm,
                                  .code = receive.failure ? receive.failure->code : ErrorCode::ok,
                                  .patient = receive.patient,
                                  .id = receive.message_id,
                                  .size = receive.capacity,
                                  .extra = static_cast<std::uint32_t>(receive.bad_buffer)});
  }
  if (receive.owes_confirm && !receive.failure) {
    ++peer.counters().messages_received;
    peer.counters().bytes_received += receive.size;
  }
  if (receive.unannounced) return standing_.complete(receive);
  context_.ledger.complete(receive);
}

}  // namespace landfall::protocol
