#include "protocol/messaging/outbox.hpp"

#include <bit>

#include "protocol/bulk/bulk.hpp"
#include "protocol/engine.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;
using wire::FrameType;

/// Sends that were refused at their post, as after a close, can only be last.
Operation* successor(Operation& send) {
  const auto next = std::next(send.queue->sends.iterator_to(send));
  return next == send.queue->sends.end() || next->stage == Stage::decided ? nullptr : &*next;
}

/// A payload is rarely in this core's cache, and the copy would wait for it line by line.
void prefetch_payload(const Operation& send) {
  if (send.pieces.empty()) return;
  const std::span<const std::byte> bytes = send.pieces.front();
  for (std::size_t i = 0; i < std::min<std::size_t>(bytes.size(), 1024); i += 64)
    __builtin_prefetch(&bytes[i]);
}

void unschedule(SendQueue& queue) {
  queue.ready.unlink();
  queue.parked.unlink();
}

void count_success(PeerCounters& counters, const Operation& send, Time now) {
  ++counters.messages_sent;
  counters.bytes_sent += send.size;
  const Duration latency = std::max(now - send.posted_at, Duration::zero());
  auto& buckets = counters.send_latency.buckets;
  const std::size_t bucket = std::bit_width(static_cast<std::uint64_t>(latency / 1us));
  ++buckets[std::min(bucket, buckets.size() - 1)];
  counters.send_latency.sum += latency;
}

}  // namespace

wire::Frame Outbox::header_of(const Operation& send, FrameType type) {
  return {.type = type,
          .patient = send.patient && type == FrameType::eager,
          .channel = send.channel,
          .tag = send.tag,
          .id = send.id,
          .size = send.size,
          .priority = send.priority};
}

SendQueue& Outbox::enqueue(Operation& send) {
  SendQueue& queue = queues_.find_or_add({send.tag, send.channel, send.peer()});
  queue.sends.push_back(send);
  send.queue = &queue;
  engine_.peer(send.peer()).operations.push_back(send);
  return queue;
}

void Outbox::post(Operation& send) {
  SendQueue& queue = enqueue(send);
  if (CauseRef obstacle = engine_.messaging().obstacle_to(send)) {
    decide(send, std::move(obstacle));
    return settle(queue);
  }
  if (queue.next == nullptr) queue.next = &send;
  schedule(queue);
}

void Outbox::adopt(Operation& send) {
  SendQueue& queue = enqueue(send);
  send.eager = true;
  mark_written(engine_.peer(send.peer()), send);
  // A revocation goes ahead of any record on the connection, so the receiver will drop this one.
  if (CauseRef obstacle = engine_.messaging().obstacle_to(send)) {
    decide(send, std::move(obstacle));
    settle(queue);
  }
}

void Outbox::schedule(SendQueue& queue) {
  if (queue.next == nullptr) queue.allowance = 0;
  if (queue.next == nullptr || queue.cancels > 0) return unschedule(queue);
  if (queue.ready.is_linked() || queue.parked.is_linked()) return;
  Peer& peer = engine_.peer(queue.key.peer);
  queue.priority = queue.next->priority;
  peer.out.ready.insert(peer.out.ready.end(), queue);
  engine_.links().mark_dirty(peer);
}

void Outbox::write(Peer& peer, wire::FrameWriter& writer) {
  Outflow& out = peer.out;
  while (out.has_output() && writer.has_room()) {
    SendQueue& queue = out.ready.empty() ? out.parked.front() : *out.ready.begin();
    Operation& send = *queue.next;
    unschedule(queue);
    if (out.refused && queue.allowance == 0) {
      writer.add(header_of(send, FrameType::probe));
      queue.probe_sequence = peer.stream.sent++;
      out.parked.push_back(queue);
      out.probed = true;
      continue;
    }
    if (!out.ready.empty()) prefetch_payload(*out.ready.begin()->next);
    write_message(peer, send, writer);
    if (queue.allowance > 0) --queue.allowance;
    queue.next = successor(send);
    schedule(queue);
  }
  if (out.is_clear() && (out.refused || out.probed)) {
    out.refused = out.probed = false;
    engine_.links().send(peer, {.type = FrameType::caught_up});
  }
}

void Outbox::write_message(Peer& peer, Operation& send, wire::FrameWriter& writer) {
  send.eager = send.size <= engine_.config().eager_bytes && peer.out.allowance.allows(send.size);
  if (send.eager) {
    writer.add_gathered(header_of(send, FrameType::eager), send.pieces);
  } else {
    if (!std::exchange(send.with_movers, true)) {
      const Transfer transfer{.operation = &send, .message_id = send.id, .peer = peer.rank()};
      engine_.tell_bulk([transfer](Bulk& bulk) { bulk.supplier().expose(transfer); });
    }
    writer.add(header_of(send, FrameType::announce));
  }
  mark_written(peer, send);
}

void Outbox::mark_written(Peer& peer, Operation& send) {
  send.stage = Stage::written;
  send.sequence = peer.stream.sent++;
  peer.out.in_flight.push_back(send);
  if (send.size <= engine_.config().eager_bytes)
    peer.out.allowance.count(send.size, send.eager, +1);
}

void Outbox::end_flight(Operation& send) {
  if (!send.in_flight.is_linked()) return;
  send.in_flight.unlink();
  if (send.size > engine_.config().eager_bytes) return;
  engine_.peer(send.peer()).out.allowance.count(send.size, send.eager, -1);
}

void Outbox::rewind(Peer& peer, std::uint64_t sequence) {
  Outflow& out = peer.out;
  std::vector<Key> rewound;
  while (!out.parked.empty() && out.parked.back().probe_sequence >= sequence) {
    rewound.push_back(out.parked.back().key);
    out.parked.pop_back();
  }
  while (!out.in_flight.empty() && out.in_flight.back().sequence >= sequence) {
    Operation& send = out.in_flight.back();
    end_flight(send);
    send.stage = Stage::waiting;
    SendQueue& queue = *send.queue;
    queue.next = &send;
    queue.allowance = 0;
    unschedule(queue);
    rewound.push_back(queue.key);
    if (send.cancels_through != 0) cancel_from(send);
  }
  for (auto key = rewound.rbegin(); key != rewound.rend(); ++key) {
    if (SendQueue* queue = queues_.find(*key)) settle(*queue);
  }
}

void Outbox::handle_frame(Peer& peer, const wire::Frame& frame) {
  switch (frame.type) {
    case FrameType::confirm:
      return handle_confirm(peer, frame);
    case FrameType::want:
      return handle_want(peer, frame);
    case FrameType::refuse:
      peer.out.refused = true;
      rewind(peer, frame.id);
      return engine_.links().send(peer, {.type = FrameType::rewound});
    case FrameType::resume:
      peer.out.refused = false;
      return;
    default:  // probe_again
      while (!peer.out.parked.empty()) {
        SendQueue& queue = peer.out.parked.front();
        unschedule(queue);
        schedule(queue);
      }
  }
}

void Outbox::handle_confirm(Peer& peer, const wire::Frame& frame) {
  Operation* const send = engine_.ledger().find(frame.id);
  // It is gone if its channel was revoked in the meantime.
  if (send == nullptr || send->stage != Stage::written || send->peer() != peer.rank()) return;
  SendQueue& queue = *send->queue;
  if (frame.code == ErrorCode::ok) {
    if (frame.patient != 0) patience_.note_confirm(send->posted_at, engine_.wall_time());
    count_success(peer.counters, *send, engine_.wall_time());
    decide(*send, nullptr);
  } else if (frame.code == ErrorCode::cancelled) {
    cancel_from(*send);
  } else if (frame.code == ErrorCode::too_large) {
    decide(*send, too_large(send->size, frame.size));
  } else if (frame.code == ErrorCode::invalid_argument) {
    decide(*send, bad_buffer(*send, static_cast<BadBuffer>(frame.extra)));
  } else {
    decide(*send, make_cause(frame.code));
  }
  settle(queue);
}

void Outbox::handle_want(Peer& peer, const wire::Frame& frame) {
  SendQueue* const queue = queues_.find({frame.tag, frame.channel, peer.rank()});
  // A want that crossed the tag's latest probe is stale, and the probe will bring a true one.
  if (queue == nullptr || !queue->parked.is_linked() || frame.id <= queue->probe_sequence) return;
  queue->allowance = frame.size;
  unschedule(*queue);
  schedule(*queue);
}

void Outbox::cancel(Operation& send) {
  SendQueue& queue = *send.queue;
  if (send.cancels_through != 0) return;
  send.cancels_through = queue.sends.back().order;
  Peer& peer = engine_.peer(send.peer());
  ++queue.cancels;
  ++peer.out.cancels;
  if (send.stage == Stage::waiting) {
    cancel_from(send);
    return settle(queue);
  }
  // Only the receiver can tell. It answers if cancelling wins; otherwise the confirmation comes.
  schedule(queue);
  engine_.links().send(peer, header_of(send, FrameType::cancel));
}

void Outbox::cancel_from(Operation& first) {
  SendQueue& queue = *first.queue;
  const CauseRef cause = make_cause(ErrorCode::cancelled);
  const std::uint64_t last = first.cancels_through;
  for (Operation* send = &first; send != nullptr && send->order <= last;) {
    Operation* const later = successor(*send);
    if (queue.next == send) queue.next = later;
    decide(*send, cause);
    // It was never a message, so it need not wait for the ones before it.
    send->by_tag.unlink();
    send->queue = nullptr;
    cancelled_.push_back(*send);
    send = later;
  }
  complete_in_order(cancelled_);
}

void Outbox::fail(std::span<Operation* const> sends, const CauseRef& cause, bool certain) {
  for (Operation* send : sends) {
    if (send->stage == Stage::written && !certain) send->delivery = Delivery::unknown;
    send->queue->next = nullptr;
    decide(*send, cause);
  }
  for (Operation* send : sends) {
    if (send->stage != Stage::completed) settle(*send->queue);
  }
}

void Outbox::decide(Operation& send, CauseRef failure) {
  send.stage = Stage::decided;
  end_flight(send);
  if (failure) engine_.messaging().set_failure(send, std::move(failure));
  if (std::exchange(send.cancels_through, 0) != 0) {
    --send.queue->cancels;
    --engine_.peer(send.peer()).out.cancels;
  }
  if (send.with_movers) {
    engine_.tell_bulk([id = send.id](Bulk& bulk) { bulk.supplier().withdraw(id); });
  }
}

void Outbox::handle_released(Operation& send) {
  if (send.queue == nullptr) return complete_in_order(cancelled_);
  settle(*send.queue);
}

void Outbox::settle(SendQueue& queue) {
  complete_in_order(queue.sends);
  schedule(queue);
  if (queue.sends.empty()) queues_.erase(queue);
}

void Outbox::complete_in_order(TagList& sends) {
  while (!sends.empty() && sends.front().stage == Stage::decided && !sends.front().with_movers) {
    engine_.ledger().complete(sends.front());
  }
}

}  // namespace landfall::protocol
