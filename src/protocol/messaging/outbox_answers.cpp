// What receivers answer to the Outbox's messages and probes.

#include <bit>

#include "protocol/messaging/outbox.hpp"
#include "protocol/messaging/revocations.hpp"
#include "protocol/urgent/usher.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;
using wire::FrameType;

void count_success(PeerCounters& counters, const Operation& send, Time now) {
  ++counters.messages_sent;
  counters.bytes_sent += send.size;
  const Duration latency = std::max(now - send.posted_at, Duration::zero());
  auto& buckets = counters.send_latency.buckets;
  const std::size_t bucket = std::bit_width(static_cast<std::uint64_t>(latency / 1us));
  ++buckets[std::min(bucket, buckets.size() - 1)];
  counters.send_latency.sum += std::chrono::round<std::chrono::microseconds>(latency);
}

}  // namespace

void Outbox::handle_frame(Peer& peer, const wire::Frame& frame) {
  switch (frame.type) {
    case FrameType::confirm:
      return handle_confirm(peer, frame);
    case FrameType::want:
      return handle_want(peer, frame);
    case FrameType::refuse:
      peer.out.refused = true;
      take_back(peer, frame.id);
      return context_.sessions.send(peer, {.type = FrameType::rewound});
    case FrameType::resume:
      peer.out.refused = false;
      return;
    default:  // probe_again
      // A later probe is answered anyway, and repeating it would make that answer stale.
      peer.out.stale_before = std::min(frame.id, peer.stream.sent);
  }
}

void Outbox::handle_confirm(Peer& peer, const wire::Frame& frame) {
  Operation* const send = context_.ledger.find(frame.id);
  // It is gone if its channel was revoked in the meantime.
  if (send == nullptr) return usher_.keep_confirm(peer, frame);
  const bool is_out =
      send->stage == Stage::written || (send->stage == Stage::waiting && send->has_copy);
  if (is_out && send->peer() == peer.rank()) take_confirm(peer, *send, frame);
}

void Outbox::take_confirm(Peer& peer, Operation& send, const wire::Frame& frame) {
  if (!revocations_.empty()) {
    if (const CauseRef cause = revocations_.cause_for(send.channel))
      return fail(send, cause, false);
  }
  if (frame.code == ErrorCode::cancelled) {
    if (send.cancels_through == 0 || send.cancel_won) return;
    if (frame.extra != cancel_has_lost) return cancel_from(send);
    end_cancel(send);
    return schedule(*send.queue);
  }
  SendQueue& queue = *send.queue;
  if (queue.next == &send) {
    // Its copy has been received. Any probe or allowance was for this one.
    queue.next = successor(send);
    queue.allowance = 0;
    unschedule(queue);
  }
  if (frame.code == ErrorCode::ok) {
    if (frame.patient != 0) patience_.note_delayed_confirm(send.posted_at, context_.wall_time());
    const auto& flights = peer.out.in_flight;
    if (!send.is_urgent)
      patience_.note_confirm(&flights.front() == &flights.back() && peers_with_flights_ == 1);
    count_success(peer.counters(), send, context_.wall_time());
    decide(send, nullptr);
  } else if (static_cast<BadBuffer>(frame.extra) == BadBuffer::refused) {
    decide(send, other_end_refused());
  } else if (frame.code == ErrorCode::too_large ||
             (frame.code == ErrorCode::invalid_argument &&
              static_cast<BadBuffer>(frame.extra) == BadBuffer::none)) {
    decide(send, wrong_size(send.size, frame.size));
  } else if (frame.code == ErrorCode::invalid_argument) {
    decide(send, bad_buffer(send, static_cast<BadBuffer>(frame.extra)));
  } else if (frame.code == ErrorCode::no_room) {
    decide(send, make_cause(frame.code, "the receiver is out of memory for the message"));
  } else if (frame.code != ErrorCode::rejected && !context_.is_self(peer)) {
    send.delivery = Delivery::unknown;
    return context_.sessions.give_up(peer, "it sent a confirmation that makes no sense");
  } else {
    decide(send, make_cause(frame.code));
  }
  settle(queue);
}

void Outbox::handle_want(Peer& peer, const wire::Frame& frame) {
  SendQueue* const queue = queues_.of(peer.rank()).find({frame.tag, frame.channel, peer.rank()});
  // A want that crossed the tag's latest probe is stale, and the probe will bring a true one.
  if (queue == nullptr || !queue->is_parked || frame.id <= queue->probe_sequence) return;
  queue->allowance = frame.size;
  unschedule(*queue);
  schedule(*queue);
}

}  // namespace landfall::protocol
