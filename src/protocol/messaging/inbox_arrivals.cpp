// The Inbox as peers see it: matching, holding and refusing their messages.

#include "protocol/engine.hpp"
#include "protocol/messaging/inbox.hpp"

namespace landfall::protocol {
namespace {

using wire::FrameType;

std::unique_ptr<std::byte[]> copy_of(std::span<const std::byte> payload) {
  if (payload.empty()) return nullptr;
  auto copy = std::make_unique_for_overwrite<std::byte[]>(payload.size());
  std::memcpy(copy.get(), payload.data(), payload.size());
  return copy;
}

}  // namespace

void Inbox::handle_frame(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload) {
  const Key key{frame.tag, frame.channel, peer.rank()};
  Envelope envelope{key,
                    frame.id,
                    frame.size,
                    frame.priority,
                    frame.type == FrameType::eager,
                    frame.patient != 0};
  switch (frame.type) {
    case FrameType::eager:
    case FrameType::announce:
      return handle_message(peer, envelope, payload);
    case FrameType::cancel:
      return handle_cancel(peer, frame);
    case FrameType::probe:
      if (!peer.in.awaits_wants.is_linked()) awaiting_wants_.push_back(peer.in);
      envelope.eager = frame.size <= wire::max_eager_bytes;
      return send_want(peer, key, engine_.standing().room_for(envelope, is_next_in_line(key)));
    case FrameType::rewound:
      peer.in.discarding = false;
      return;
    default:  // caught_up
      peer.in.awaits_wants.unlink();
      if (!peer.in.discarding) peer.in.awaits_resume.unlink();
  }
}

void Inbox::handle_message(Peer& peer, const Envelope& envelope,
                           std::span<const std::byte> payload) {
  // The sender learns of a revocation or a close from a frame of its own.
  if (peer.in.discarding || engine_.messaging().obstacle_on(envelope.key.channel)) return;

  if (Operation* const receive = first_receive_for(envelope.key)) {
    remove_posted(*receive);
    match(*receive, envelope);
    fill(*receive, payload);
  } else if (engine_.standing().room_for(envelope, is_next_in_line(envelope.key)) > 0) {
    engine_.standing().take(envelope, copy_of(payload));
  } else if (budget_.admits(peer.in, EarlyBudget::charge_for(envelope))) {
    hold(peer, envelope, payload);
  } else {
    // Everything behind it is discarded too, which keeps each tag's order with no state per tag.
    peer.in.discarding = true;
    peer.in.refused_bytes = EarlyBudget::charge_for(envelope);
    ++peer.counters.refusals;
    if (!peer.in.awaits_resume.is_linked()) awaiting_resume_.push_back(peer.in);
    engine_.links().send(peer, {.type = FrameType::refuse, .id = peer.stream.received - 1});
  }
}

bool Inbox::is_next_in_line(const Key& key) {
  const TagBucket* const bucket = by_tag_.find({key.tag, key.channel});
  return bucket == nullptr || bucket->early.empty();
}

void Inbox::hold(Peer& peer, const Envelope& envelope, std::span<const std::byte> payload) {
  budget_.charge(peer.in, EarlyBudget::charge_for(envelope));
  Arrival& arrival = *new Arrival{envelope, copy_of(payload)};  // Its lists own it.
  by_source_.find_or_add(envelope.key).early.push_back(arrival);
  by_tag_.find_or_add({envelope.key.tag, envelope.key.channel}).early.push_back(arrival);
  peer.in.arrivals.push_back(arrival);
  by_channel_.near(envelope.key.channel).push_back(arrival);
}

std::unique_ptr<Arrival> Inbox::take_out(Arrival& arrival) {
  const Key& key = arrival.envelope.key;
  budget_.refund(engine_.peer(key.peer).in, EarlyBudget::charge_for(arrival.envelope));
  arrival.by_source.unlink();
  arrival.by_tag.unlink();
  arrival.by_peer.unlink();
  arrival.by_channel.unlink();
  erase_if_empty(*by_source_.find(key));
  erase_if_empty(*by_tag_.find({key.tag, key.channel}));
  return std::unique_ptr<Arrival>(&arrival);
}

void Inbox::handle_cancel(Peer& peer, const wire::Frame& frame) {
  SourceBucket* const bucket = by_source_.find({frame.tag, frame.channel, peer.rank()});
  if (bucket == nullptr || std::ranges::none_of(bucket->early, [&](const Arrival& arrival) {
        return arrival.envelope.id == frame.id;
      })) {
    return;
  }
  while (take_out(bucket->early.back())->envelope.id != frame.id) {
  }
  engine_.links().send(peer,
                       {.type = FrameType::confirm, .code = ErrorCode::cancelled, .id = frame.id});
}

void Inbox::drop_arrivals_from(Peer& peer) {
  while (!peer.in.arrivals.empty()) take_out(peer.in.arrivals.front());
}

void Inbox::drop_arrivals_on(ChannelId channel) {
  auto& arrivals = by_channel_.near(channel);
  for (auto next = arrivals.begin(); next != arrivals.end();) {
    Arrival& arrival = *next++;
    if (arrival.envelope.key.channel == channel) take_out(arrival);
  }
}

bool Inbox::give_to_standing(Arrival& arrival) {
  // Its own charge must not count against it.
  Inflow& from = engine_.peer(arrival.envelope.key.peer).in;
  const std::uint64_t charge = EarlyBudget::charge_for(arrival.envelope);
  budget_.refund(from, charge);
  const bool has_room = engine_.standing().room_for(arrival.envelope, true) > 0;
  budget_.charge(from, charge);
  if (!has_room) return false;
  const auto taken = take_out(arrival);
  engine_.standing().take(taken->envelope, std::move(taken->payload));
  return true;
}

void Inbox::feed_standing(const Key& tag) {
  for (;;) {
    TagBucket* const bucket = by_tag_.find(tag);
    if (bucket == nullptr || bucket->early.empty()) return;
    if (!give_to_standing(bucket->early.front())) return;
  }
}

void Inbox::feed_standing(ChannelId channel, TagRange tags) {
  std::vector<Key> keys;
  for (const Peer& peer : engine_.peers()) {
    for (const Arrival& arrival : peer.in.arrivals) {
      const Key& key = arrival.envelope.key;
      if (key.channel == channel && tags.first <= key.tag && key.tag <= tags.last) {
        keys.push_back({key.tag, channel});
      }
    }
  }
  for (const Key& key : keys) feed_standing(key);
}

void Inbox::ask_refused(const Sources& sources, const Key& tag) {
  const auto ask = [&](Peer& peer) {
    const Key key{tag.tag, tag.channel, peer.rank()};
    send_want(peer, key, first_receive_for(key) == nullptr ? 1 : 0);
  };
  if (sources.is_single()) {
    Peer& peer = engine_.peer(sources.ranks().front());
    if (peer.in.awaits_wants.is_linked()) ask(peer);
    return;
  }
  for (const Inflow& from : awaiting_wants_) {
    if (sources.contains(from.rank)) ask(engine_.peer(from.rank));
  }
}

void Inbox::tell_refused(const wire::Frame& frame) {
  for (const Inflow& from : awaiting_wants_) engine_.links().send(engine_.peer(from.rank), frame);
}

/// Asking for too many is safe: the surplus is held or refused like any other message.
void Inbox::send_want(Peer& peer, const Key& key, std::uint64_t extra_room) {
  std::uint64_t count = extra_room;
  if (first_receive_for(key) != nullptr) {
    if (const SourceBucket* own = by_source_.find(key)) count += own->posted_count;
    if (const TagBucket* shared = by_tag_.find({key.tag, key.channel}))
      count += shared->posted_count;
  }
  if (count == 0) return;
  engine_.links().send(peer, {.type = FrameType::want,
                              .channel = key.channel,
                              .tag = key.tag,
                              .id = peer.stream.received,
                              .size = count});
}

void Inbox::resume_a_sender() {
  if (awaiting_resume_.empty()) return;
  Peer& peer = engine_.peer(awaiting_resume_.front().rank);
  awaiting_resume_.pop_front();
  if (!peer.in.discarding && budget_.has_plenty_for(peer.in)) {
    engine_.links().send(peer, {.type = FrameType::resume});
  } else {
    awaiting_resume_.push_back(peer.in);
  }
}

}  // namespace landfall::protocol
