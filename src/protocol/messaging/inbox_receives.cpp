// The Inbox as the application sees it: the life of a receive.

#include "protocol/bulk/bulk.hpp"
#include "protocol/engine.hpp"
#include "protocol/messaging/inbox.hpp"

namespace landfall::protocol {

using Stage = Operation::Stage;

void Inbox::post(Operation& receive) {
  if (CauseRef obstacle = engine_.messaging().obstacle_to(receive)) {
    add_posted(receive);
    return fail(std::array{&receive}, obstacle);
  }
  if (Arrival* const found = first_arrival_for(receive)) {
    const auto arrival = take_out(*found);
    const Envelope& envelope = arrival->envelope;
    match(receive, envelope);
    return fill(receive, {arrival->payload.get(), envelope.eager ? envelope.size : 0});
  }
  add_posted(receive);
  ask_refused(receive.sources, {receive.tag, receive.channel});
}

Arrival* Inbox::first_arrival_for(const Operation& receive) {
  if (budget_.used_bytes() == 0) return nullptr;
  if (receive.names_one_peer()) {
    SourceBucket* const bucket = by_source_.find({receive.tag, receive.channel, receive.peer()});
    return bucket == nullptr || bucket->early.empty() ? nullptr : &bucket->early.front();
  }
  if (TagBucket* const bucket = by_tag_.find({receive.tag, receive.channel})) {
    for (Arrival& arrival : bucket->early) {
      if (receive.sources.contains(arrival.envelope.key.peer)) return &arrival;
    }
  }
  return nullptr;
}

Operation* Inbox::first_receive_for(const Key& key) {
  SourceBucket* const own = by_source_.find(key);
  Operation* const exact = own == nullptr || own->posted.empty() ? nullptr : &own->posted.front();
  if (TagBucket* const shared =
          wildcards_.empty() ? nullptr : by_tag_.find({key.tag, key.channel})) {
    for (Operation& receive : shared->posted) {
      if (exact != nullptr && exact->order < receive.order) break;
      if (receive.sources.contains(key.peer)) return &receive;
    }
  }
  return exact;
}

void Inbox::add_posted(Operation& receive) {
  if (receive.names_one_peer()) {
    receive.bucket = &by_source_.find_or_add({receive.tag, receive.channel, receive.peer()});
    receive.bucket->posted.push_back(receive);
    ++receive.bucket->posted_count;
    engine_.peer(receive.peer()).operations.push_back(receive);
    return;
  }
  TagBucket& bucket = by_tag_.find_or_add({receive.tag, receive.channel});
  bucket.posted.push_back(receive);
  ++bucket.posted_count;
  wildcards_.push_back(receive);
  count_sources(receive.sources, +1);
}

/// A receive from one peer keeps its bucket, in which it is about to line up.
void Inbox::remove_posted(Operation& receive) {
  receive.by_tag.unlink();
  if (receive.names_one_peer()) {
    --receive.bucket->posted_count;
    return;
  }
  receive.by_peer.unlink();
  count_sources(receive.sources, -1);
  TagBucket& bucket = *by_tag_.find({receive.tag, receive.channel});
  --bucket.posted_count;
  erase_if_empty(bucket);
}

void Inbox::count_sources(const Sources& sources, int change) {
  if (sources.is_any()) receives_from_any_ += change;
  for (const Rank rank : sources.ranks()) engine_.peer(rank).in.receives_from_sets += change;
}

bool Inbox::awaits(const Peer& peer) const {
  return receives_from_any_ > 0 || peer.in.receives_from_sets > 0 || !peer.in.arrivals.empty();
}

bool Inbox::could_use_a_receive() const {
  return budget_.used_bytes() > 0 || !awaiting_wants_.empty();
}

void Inbox::match(Operation& receive, const Envelope& envelope) {
  receive.sources = envelope.key.peer;
  receive.size = envelope.size;
  receive.message_id = envelope.id;
  receive.eager = envelope.eager;
  receive.patient = envelope.patient;
  receive.owes_confirm = true;
  if (receive.priority == 0) receive.priority = envelope.priority;
  if (!receive.by_peer.is_linked()) engine_.peer(receive.peer()).operations.push_back(receive);
  line_up(receive,
          receive.bucket != nullptr ? *receive.bucket : by_source_.find_or_add(envelope.key));
}

void Inbox::line_up(Operation& receive, SourceBucket& bucket) {
  receive.bucket = &bucket;
  bucket.matched.push_back(receive);
}

void Inbox::fill(Operation& receive, std::span<const std::byte> eager_payload) {
  if (receive.size > receive.capacity) {
    engine_.messaging().set_failure(receive, too_large(receive.size, receive.capacity));
  } else if (receive.eager) {
    for_each_slice(receive, 0, eager_payload.size(), [&](std::span<std::byte> slice) {
      std::memcpy(slice.data(), eager_payload.data(), slice.size());
      eager_payload = eager_payload.subspan(slice.size());
    });
  } else {
    receive.stage = Stage::pulling;
    receive.with_movers = true;
    const Transfer transfer{.operation = &receive,
                            .message_id = receive.message_id,
                            .peer = receive.peer(),
                            .priority = receive.priority};
    return engine_.tell_bulk([transfer](Bulk& bulk) { bulk.puller().pull(transfer); });
  }
  receive.stage = Stage::decided;
  settle(*receive.bucket);
}

void Inbox::replace(Operation& offer, Operation& receive) {
  SourceBucket& bucket = *offer.bucket;
  receive.bucket = &bucket;
  match(receive, {bucket.key, offer.message_id, offer.size, offer.priority, offer.eager});
  receive.by_tag.unlink();
  bucket.matched.insert(bucket.matched.iterator_to(offer), receive);
  offer.owes_confirm = false;
  complete(offer);
  fill(receive, {offer.storage.get(), offer.eager ? offer.size : 0});
}

void Inbox::reject(Operation& offer) {
  offer.stage = Stage::decided;
  offer.failure = make_cause(ErrorCode::rejected);
  settle(*offer.bucket);
}

void Inbox::cancel(Operation& receive) {
  if (receive.stage != Stage::waiting) return;
  TagList& posted = receive.names_one_peer() ? receive.bucket->posted
                                             : by_tag_.find({receive.tag, receive.channel})->posted;
  std::vector<Operation*> cancelled;
  for (auto later = posted.iterator_to(receive); later != posted.end(); ++later) {
    if (later->sources.is_any() == receive.sources.is_any() &&
        std::ranges::equal(later->sources.ranks(), receive.sources.ranks())) {
      cancelled.push_back(&*later);
    }
  }
  fail(cancelled, make_cause(ErrorCode::cancelled));
}

void Inbox::fail(std::span<Operation* const> receives, const CauseRef& cause) {
  // All are marked before any completes, or one could succeed behind another that failed.
  for (Operation* receive : receives) {
    if (receive->stage == Stage::waiting) {
      remove_posted(*receive);
      if (receive->bucket != nullptr) {
        line_up(*receive, *receive->bucket);
      } else if (const auto culprit = engine_.messaging().culprit_among(receive->sources, cause)) {
        receive->sources = *culprit;
      }
    } else if (receive->stage == Stage::pulling) {
      engine_.tell_bulk([receive](Bulk& bulk) { bulk.puller().abort(*receive); });
    }
    receive->stage = Stage::decided;
    receive->owes_confirm = false;
    engine_.messaging().set_failure(*receive, cause);
  }
  for (Operation* receive : receives) {
    if (receive->stage == Stage::completed) continue;
    if (receive->bucket == nullptr) {
      complete(*receive);
    } else {
      settle(*receive->bucket);
    }
  }
}

void Inbox::handle_released(Operation& receive) {
  if (receive.bad_buffer != BadBuffer::none) {
    engine_.messaging().set_failure(receive, bad_buffer(receive, receive.bad_buffer));
  }
  receive.stage = Stage::decided;
  settle(*receive.bucket);
}

void Inbox::settle(SourceBucket& bucket, bool may_succeed) {
  while (!bucket.matched.empty()) {
    Operation& first = bucket.matched.front();
    if (first.stage != Stage::decided || first.with_movers) return;
    if (!first.failure && !may_succeed) {
      Inflow& from = engine_.peer(bucket.key.peer).in;
      if (!bucket.due.is_linked()) from.due.push_back(bucket);
      if (!from.awaits_settling.is_linked()) to_settle_.push_back(from);
      return;
    }
    complete(first);
  }
  bucket.due.unlink();
  erase_if_empty(bucket);
}

void Inbox::settle_receives() {
  if (to_settle_.empty()) return;
  const Time now = engine_.host().clock();
  while (!to_settle_.empty()) {
    Inflow& from = to_settle_.front();
    to_settle_.pop_front();
    const Peer& peer = engine_.peer(from.rank);
    if (!from.due.empty() && !engine_.is_self(peer) && !engine_.holds_lease(peer, now)) {
      without_lease_.push_back(from);
      continue;
    }
    while (!from.due.empty()) {
      SourceBucket& bucket = from.due.front();
      from.due.pop_front();
      settle(bucket, true);
    }
  }
  engine_.ledger().stamp(now);
}

/// Completions are delivered before frames are written, so a confirmation never runs ahead.
void Inbox::complete(Operation& receive) {
  if (receive.owes_confirm) {
    Peer& peer = engine_.peer(receive.peer());
    engine_.links().send(peer, {.type = wire::FrameType::confirm,
                                .code = receive.failure ? receive.failure->code : ErrorCode::ok,
                                .patient = receive.patient,
                                .id = receive.message_id,
                                .size = receive.capacity,
                                .extra = static_cast<std::uint32_t>(receive.bad_buffer)});
    if (!receive.failure) {
      ++peer.counters.messages_received;
      peer.counters.bytes_received += receive.size;
    }
  }
  if (receive.unannounced) return engine_.standing().complete(receive);
  engine_.ledger().complete(receive);
}

void Inbox::erase_if_empty(SourceBucket& bucket) {
  if (bucket.posted.empty() && bucket.early.empty() && bucket.matched.empty()) {
    by_source_.erase(bucket);
  }
}

void Inbox::erase_if_empty(TagBucket& bucket) {
  if (bucket.posted.empty() && bucket.early.empty()) by_tag_.erase(bucket);
}

}  // namespace landfall::protocol
