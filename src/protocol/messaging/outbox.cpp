#include "protocol/messaging/outbox.hpp"

#include <bit>

#include "protocol/bulk/bulk.hpp"
#include "protocol/messaging/revocations.hpp"
#include "protocol/urgent/usher.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;
using wire::FrameType;

constexpr std::uint64_t most_eager_bytes_on_a_slow_link = 512;
/// Records pass a head, but no stream of them can hold it back for good.
constexpr std::size_t most_bytes_ahead_of_a_head = 64 << 10;

/// Sends that were refused at their post, as after a close, can only be last.
Operation* successor(Operation& send) {
  const auto next = std::next(send.queue->sends.iterator_to(send));
  return next == send.queue->sends.end() || next->stage == Stage::decided ? nullptr : &*next;
}

/// A payload is rarely in this core's cache, and the copy would wait for it line by line.
void prefetch_payload(const Operation& send, bool is_only_touched) {
  if (send.pieces.empty()) return;
  const std::span<const std::byte> bytes = send.pieces.front();
  for (std::size_t i = 0; i < std::min<std::size_t>(bytes.size(), is_only_touched ? 1 : 1024);
       i += 64)
    __builtin_prefetch(&bytes[i]);
  asm volatile("");  // GCC drops every call of a function that only prefetches.
}

/// As `Lookahead` does: a queue, then its send, and then that one's payload.
void prefetch_next_sends(ReadyQueues& ready, bool are_only_touched) {
  if (ready.empty()) return;
  std::size_t place = 0;
  ready.visit_next_queues(ready.most_urgent().priority, [&](const SendQueue& queue) {
    if (place == (are_only_touched ? 1 : 0)) prefetch_payload(*queue.next, are_only_touched);
    if (place == 3) Operation::prefetch_slot(*queue.next);
    if (place == 5) prefetch(&queue);
    return ++place <= 5;
  });
}

void unschedule(SendQueue& queue) {
  if (!queue.in_line.is_linked()) return;
  queue.is_parked = false;
  if (queue.by_priority.is_linked()) queue.by_priority.unlink();
  queue.in_line.unlink();
}

/// Priority decides all but two picks in sixteen. Those go to the queues that have waited longest,
/// so no stream of urgent messages can hold another back for good.
SendQueue& pick_queue(Outflow& out) {
  constexpr unsigned period = 16;
  const unsigned pick = ++out.picks % period;
  if (out.ready.empty() || (pick == period / 2 && out.has_parked_output())) {
    return out.parked.front();
  }
  return pick == 0 ? out.ready.longest_waiting() : out.ready.most_urgent();
}

/// Whether the peer has read a good many bytes for which it had no receives. It looks only at the
/// oldest sends, and so at one if the peer keeps up.
bool holds_early_bytes(const Peer& peer) {
  constexpr std::uint64_t many_bytes = 512 << 10;
  int looks = 32;
  std::uint64_t bytes = 0;
  for (const Operation& send : peer.out.in_flight) {
    if (send.sequence >= peer.stream.acknowledged || looks-- == 0) break;
    if (send.eager && (bytes += send.size) >= many_bytes) return true;
  }
  return false;
}

/// Whether it would only fill its receiver's memory. Pulling it later costs little beside its
/// bytes, unless it is short, or its priority has it pulled alone.
bool is_better_kept(const Peer& peer, const Operation& send) {
  return send.size > 16 << 10 && send.priority == 0 && holds_early_bytes(peer);
}

bool can_complete(const TagList& sends) {
  return !sends.empty() && sends.front().stage == Stage::decided && !sends.front().is_lent();
}

void count_success(PeerCounters& counters, const Operation& send, Time now) {
  ++counters.messages_sent;
  counters.bytes_sent += send.size;
  const Duration latency = std::max(now - send.posted_at, Duration::zero());
  auto& buckets = counters.send_latency.buckets;
  const std::size_t bucket = std::bit_width(static_cast<std::uint64_t>(latency / 1us));
  ++buckets[std::min(bucket, buckets.size() - 1)];
  counters.send_latency.sum += std::chrono::round<std::chrono::microseconds>(latency);
}

wire::Frame header_of(const Operation& send, FrameType type) {
  wire::Frame frame{.type = type,
                    .code = send.refusal,
                    .patient = send.patient && type == FrameType::eager,
                    .channel = send.channel,
                    .tag = send.tag,
                    .id = send.id,
                    .size = send.size,
                    .priority = send.priority};
  if (type == FrameType::eager || type == FrameType::announce || type == FrameType::bundled) {
    user_header_in(frame) = send.header;
    if (send.is_urgent) wire::add_serial(frame, send.urgent->serial);
  }
  return frame;
}

}  // namespace

Outbox::Outbox(const Context& context, Failures& failures, const Revocations& revocations,
               Usher& usher, Backlog& backlog)
    : context_(context),
      failures_(failures),
      revocations_(revocations),
      usher_(usher),
      backlog_(backlog),
      pusher_(context) {}

/// A longer one is announced first, so that its receiver can read it straight into its buffer.
/// Nothing is read between a rank and itself.
bool Outbox::is_record(const Operation& send) const {
  return send.size <= context_.config.eager_bytes / 8 || send.peer() == context_.config.rank;
}

/// The movers spread a stream of blocks over more threads, which shards have done already.
bool Outbox::is_paced(const Peer& peer, const Operation& send) const {
  const bool has_shards = context_.shards.is_split() || peer.out.bundling == Bundling::has_shards;
  return send.size <= context_.config.eager_bytes / (has_shards ? 1 : 8);
}

bool Outbox::lay_out_eager(const Operation& send, wire::FrameWriter& writer) const {
  return is_record(send) ? Copies::add_copy(send, header_of(send, FrameType::eager), 0, writer)
                         : lay_out_block(send, send.size, writer);
}

bool Outbox::lay_out_block(const Operation& send, std::uint32_t bytes,
                           wire::FrameWriter& writer) const {
  wire::Frame announcement = header_of(send, FrameType::announce);
  if (send.patient && bytes == send.size) announcement.patient = 1;
  announcement.extra = send.size;
  wire::FrameWriter extended = writer;
  extended.add(announcement);
  if (!pusher_.lay_out(send, 0, bytes, extended)) return false;
  writer = extended;
  return true;
}

bool Outbox::lay_out_express(const Operation& send, wire::FrameWriter& writer) const {
  if (send.size <= context_.config.eager_bytes) return lay_out_eager(send, writer);
  return pusher_.has_room_for(send) && !pusher_.is_behind_the_lead(send, send.posted_at) &&
         lay_out_block(send, pusher_.frame_bytes(), writer);
}

void Outbox::expose(Peer& peer, Operation& send) {
  if (send.with_movers) return;
  ++peer.out.transfers;
  const Transfer transfer{.operation = &send, .message_id = send.id, .peer = send.peer()};
  context_.host.tell_bulk([transfer](Bulk& bulk) { bulk.supplier().expose(transfer); });
  send.with_movers = true;
}

SendQueue& Outbox::enqueue(Operation& send) {
  SendQueue& queue = queues_.of(send.peer()).find_or_add({send.tag, send.channel, send.peer()});
  Outflow& out = context_.peer(send.peer()).out;
  if (queue.sends.empty() && !queue.completing) ++out.tags;
  queue.sends.push_back(send);
  send.queue = &queue;
  out.sends.push_back(send);
  ++out.pending;
  if (send.awaits_buffer) ++out.without_buffer;
  return queue;
}

void Outbox::post(Operation& send) {
  pusher_.note_posted(send, context_.wall_time());
  SendQueue& queue = enqueue(send);
  if (const wire::Frame* const confirm = send.is_urgent ? usher_.note_send(send) : nullptr)
    return take_confirm(context_.peer(send.peer()), send, *confirm);
  if (CauseRef obstacle = failures_.obstacle_to(send).cause) {
    if (send.has_copy) send.delivery = Delivery::unknown;
    decide(send, std::move(obstacle));
    return settle(queue);
  }
  if (queue.next == nullptr) queue.next = &send;
  schedule(queue);
}

void Outbox::adopt(Operation& send) {
  SendQueue& queue = enqueue(send);
  Peer& peer = context_.peer(send.peer());
  send.eager = send.size <= context_.config.eager_bytes;
  mark_written(peer, send);
  if (!send.eager) {
    expose(peer, send);
    pusher_.begin(peer, send, pusher_.frame_bytes(), send.posted_at);
  }
  // A revocation goes ahead of any record on the connection, so the receiver will drop this one.
  if (CauseRef obstacle = failures_.obstacle_to(send).cause) {
    decide(send, std::move(obstacle));
    settle(queue);
  }
}

void Outbox::schedule(SendQueue& queue) {
  if (queue.next == nullptr) queue.allowance = 0;
  if (queue.next == nullptr || queue.cancels > 0 || queue.next->in_copy ||
      queue.next->awaits_buffer)
    return unschedule(queue);
  if (queue.in_line.is_linked()) return;
  if (!revocations_.are_caught_up()) return held_.push_back(queue);
  Peer& peer = context_.peer(queue.key.peer);
  peer.out.ready.add(queue);
  context_.sessions.mark_dirty(peer);
}

void Outbox::take_turn() {
  if (held_.empty() || !revocations_.are_caught_up()) return;
  backlog_.run([this] {
    if (held_.empty()) return false;
    SendQueue& queue = held_.front();
    held_.pop_front();
    schedule(queue);
    return true;
  });
}

bool Outbox::holds_sends() const { return !held_.empty() || !revocations_.are_caught_up(); }

void Outbox::write(Peer& peer, wire::FrameWriter& writer) {
  Outflow& out = peer.out;
  while (out.has_output() && writer.has_room()) {
    if (out.is_pushing() &&
        (!out.has_messages() || writer.bytes().size() > most_bytes_ahead_of_a_head)) {
      pusher_.write(peer, writer);
      break;
    }
    SendQueue& queue = pick_queue(out);
    Operation& send = *queue.next;
    unschedule(queue);
    if (out.refused && queue.allowance == 0) {
      wire::Frame probe = header_of(send, FrameType::probe);
      probe.extra = out.tags;
      writer.add(probe);
      out.window.add();
      queue.probe_sequence = peer.stream.sent++;
      queue.is_parked = true;
      out.parked.push_back(queue);
      out.probed = true;
      continue;
    }
    prefetch_next_sends(out.ready, bundler_.is_open());
    if (!write_message(peer, send, writer)) continue;
    if (queue.allowance > 0) --queue.allowance;
    queue.next = successor(send);
    schedule(queue);
  }
  bundler_.close();
  if (out.ready.empty()) out.allowance.end_run();
  if (out.ready.empty() && peer.out.transfers == 0) out.overflows = false;
  if (out.is_clear() && (out.refused || out.probed)) {
    out.refused = out.probed = false;
    context_.sessions.send(peer, {.type = FrameType::caught_up});
  }
}

EagerAllowance::Room Outbox::room_for(const Peer& peer) const {
  EagerAllowance::Room room = peer.out.allowance.room();
  room.largest_bytes = std::min(room.largest_bytes, context_.config.eager_bytes);
  return room;
}

bool Outbox::write_message(Peer& peer, Operation& send, wire::FrameWriter& writer) {
  if (const BundlePlace place = bundler_.offer(peer, send)) {
    send.eager = false;
    wire::Frame frame = header_of(send, FrameType::bundled);
    wire::add_place(frame, place);
    writer.add(frame);
    mark_written(peer, send);
    return true;
  }
  const bool has_room =
      room_for(peer).allows(send.size) || (is_paced(peer, send) && !is_better_kept(peer, send) &&
                                           !peer.out.is_overflow(send, context_.wall_time()));
  // As a record, it would pass the more urgent ones that have overflowed.
  const bool follows_overflow = peer.out.overflows && peer.out.transfers > 0 && send.size > 0 &&
                                send.priority < peer.out.usual_priority;
  // A record whose buffer is bad is announced, and then fails at both ends as a tile does.
  send.eager = !send.with_movers && send.bad_buffer == BadBuffer::none && has_room &&
               !follows_overflow &&
               (!peer.out.pulls_large || send.size <= most_eager_bytes_on_a_slow_link);
  if (send.eager)
    send.eager = context_.copies.gather(peer, send, [&] { return lay_out_eager(send, writer); });
  if (send.in_copy) return false;
  if (send.eager && !is_record(send)) peer.out.allowance.extend_run(send.size);
  // Whatever made this a second attempt would meet a head again.
  const bool is_pushed = !send.eager && !send.with_movers && pusher_.may_push(peer, send);
  if (!send.eager) {
    expose(peer, send);
    wire::Frame announcement = header_of(send, FrameType::announce);
    announcement.extra = is_pushed ? send.size : 0;
    writer.add(announcement);
  }
  mark_written(peer, send);
  if (is_pushed) pusher_.begin(peer, send, 0, context_.wall_time());
  return true;
}

void Outbox::mark_written(Peer& peer, Operation& send) {
  send.stage = Stage::written;
  send.sequence = peer.stream.sent;
  peer.stream.sent = end_of(send);
  if (peer.out.express_credit() > 0) peer.out.usual_priority = send.priority;
  const std::uint32_t places =
      send.eager && is_paced(peer, send) ? peer.out.allowance.places_for(send.size) : 1;
  // The last to fit must leave the headroom to urgent ones.
  peer.out.window.add(std::clamp(peer.out.express_credit(), 1U, places));
  if (peer.out.in_flight.empty()) ++peers_with_flights_;
  peer.out.in_flight.push_back(send);
  if (send.size <= context_.config.eager_bytes) peer.out.allowance.count(send.size, send.eager, +1);
}

std::uint64_t Outbox::end_of(const Operation& send) const {
  return send.sequence + (send.eager && !is_record(send) ? 2 : 1);
}

void Outbox::handle_link_dropped(Peer& peer) {
  pusher_.end(peer);
  if (peer.out.failing) return;
  // The window keeps this short.
  auto& sends = peer.out.in_flight;
  for (auto send = sends.rbegin(); send != sends.rend(); ++send) {
    if (end_of(*send) <= peer.stream.acknowledged) break;
    if (send->eager && !is_record(*send) && !send->awaits_buffer) expose(peer, *send);
  }
}

void Outbox::end_flight(Operation& send) {
  if (!send.in_flight.is_linked()) return;
  send.in_flight.unlink();
  Peer& peer = context_.peer(send.peer());
  if (peer.out.in_flight.empty()) --peers_with_flights_;
  if (peer.out.push.send == &send) pusher_.end(peer);
  if (send.size <= context_.config.eager_bytes) peer.out.allowance.count(send.size, send.eager, -1);
}

/// The oldest lost message is sent again first, whatever its priority. If the path damages it every
/// time, nothing then gets through, and the repair fails in time. Urgent messages that passed it
/// would count as progress, and it would wait for as long as they kept coming.
void Outbox::rewind(Peer& peer, std::uint64_t sequence) {
  auto& sends = peer.out.in_flight;
  const auto has_arrived = [sequence](const Operation& send) { return send.sequence < sequence; };
  const auto oldest_lost = std::find_if(sends.rbegin(), sends.rend(), has_arrived).base();
  if (oldest_lost != sends.end()) {
    oldest_lost->goes_first = true;
    peer.out.picks = 0;
  }
  take_back(peer, sequence);
}

void Outbox::take_back(Peer& peer, std::uint64_t sequence) {
  Outflow& out = peer.out;
  if (out.failing) return;
  out.window.acknowledge(peer.stream.acknowledged, peer.stream.sent);
  // The window keeps this short.
  std::vector<Key> rewound;
  while (!out.parked.empty() && out.parked.back().probe_sequence >= sequence) {
    rewound.push_back(out.parked.back().key);
    unschedule(out.parked.back());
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
    if (send.cancels_through != 0) cancel_unwritten(peer, send);
  }
  for (auto key = rewound.rbegin(); key != rewound.rend(); ++key) {
    if (SendQueue* queue = queues_.of(peer.rank()).find(*key)) settle(*queue);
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

void Outbox::cancel(Operation& send) {
  SendQueue& queue = *send.queue;
  if (send.cancels_through != 0) return;
  send.cancels_through = context_.ledger.last_order();
  Peer& peer = context_.peer(send.peer());
  ++queue.cancels;
  ++peer.out.cancels;
  if (send.stage == Stage::waiting) return cancel_unwritten(peer, send);
  // Only the receiver can tell. It answers, unless the confirmation is on its way.
  schedule(queue);
  wire::Frame frame = header_of(send, FrameType::cancel);
  frame.size = send.sequence;
  context_.sessions.send(peer, frame);
}

/// Only the receiver can tell whether a copy has matched.
void Outbox::cancel_unwritten(Peer& peer, Operation& send) {
  if (!send.has_copy || send.cancel_won) return cancel_from(send);
  schedule(*send.queue);
  wire::Frame frame = header_of(send, FrameType::cancel);
  frame.extra = send.urgent->serial;
  context_.sessions.send(peer, frame);
}

void Outbox::cancel_from(Operation& first) {
  if (std::exchange(first.cancel_won, true)) return;
  backlog_.run([this, id = first.id]() mutable {
    Operation* const send = context_.ledger.find(id);
    // Whatever failed it in the meantime fails the later ones too.
    if (send == nullptr || send->stage == Stage::decided) return false;
    const Operation* const later = cancel_next(*send);
    if (later != nullptr) id = later->id;
    return later != nullptr;
  });
}

/// Hands the cancellation on to the next send, which keeps the queue from being written until the
/// last has failed. Returns that send, unless it is spared or another task has it.
Operation* Outbox::cancel_next(Operation& send) {
  SendQueue& queue = *send.queue;
  Outflow& out = context_.peer(send.peer()).out;
  Operation* later = successor(send);
  if (queue.next == &send) queue.next = later;
  if (later != nullptr && later->order <= send.cancels_through) {
    if (later->cancels_through == 0) {
      ++queue.cancels;
      ++out.cancels;
    }
    later->cancels_through = std::max(later->cancels_through, send.cancels_through);
    if (std::exchange(later->cancel_won, true)) later = nullptr;
  } else {
    later = nullptr;
  }
  context_.ledger.note_cancel(send);
  decide(send, cancellation_);
  // It was never a message, so it need not wait for the ones before it.
  send.by_tag.unlink();
  send.queue = nullptr;
  if (!send.is_lent()) complete(send);
  settle(queue);
  return later;
}

void Outbox::end_cancel(Operation& send) {
  if (std::exchange(send.cancels_through, 0) == 0) return;
  --send.queue->cancels;
  --context_.peer(send.peer()).out.cancels;
}

void Outbox::fail(Operation& send, const CauseRef& cause, bool certain) {
  if (send.stage == Stage::decided) return;
  if ((send.stage == Stage::written || send.has_copy) && !certain)
    send.delivery = Delivery::unknown;
  SendQueue& queue = *send.queue;
  queue.next = nullptr;
  decide(send, cause);
  settle(queue);
}

void Outbox::decide(Operation& send, CauseRef failure) {
  send.stage = Stage::decided;
  end_flight(send);
  if (failure) failures_.set_failure(send, std::move(failure));
  end_cancel(send);
  withdraw_buffer(send);
}

void Outbox::give_back_buffers(Peer& peer) {
  for (Operation& send : peer.out.sends) {
    const bool is_borrowed = send.size > 0 && (!send.storage || send.in_copy);
    if (!is_borrowed || send.stage == Stage::decided || send.awaits_buffer) continue;
    if (peer.out.push.send == &send) pusher_.end(peer);
    withdraw_buffer(send);
    send.awaits_buffer = true;
    ++peer.out.without_buffer;
    schedule(*send.queue);
  }
}

void Outbox::withdraw_buffer(Operation& send) {
  pusher_.note_ended(send);
  if (send.awaits_buffer) return;
  if (send.in_copy) context_.host.withdraw_copy(send);
  if (send.bundle != nullptr) bundler_.note_decided(send);
  if (send.with_movers) {
    context_.host.tell_bulk([id = send.id](Bulk& bulk) { bulk.supplier().withdraw(id); });
  }
}

void Outbox::handle_buffer(Operation& send) {
  send.awaits_buffer = false;
  --context_.peer(send.peer()).out.without_buffer;
  schedule(*send.queue);
}

void Outbox::handle_released(Operation& send) {
  if (send.queue != nullptr) return settle(*send.queue);
  if (!send.is_lent()) complete(send);
}

void Outbox::complete(Operation& send) {
  Outflow& out = context_.peer(send.peer()).out;
  --out.pending;
  if (send.awaits_buffer) --out.without_buffer;
  context_.ledger.complete(send);
}

void Outbox::settle(SendQueue& queue) {
  schedule(queue);
  complete_in_order(queue);
}

/// It erases the queue once that is empty.
void Outbox::complete_in_order(SendQueue& queue) {
  if (std::exchange(queue.completing, true)) return;
  backlog_.run([this, &queue] {
    if (can_complete(queue.sends)) {
      complete(queue.sends.front());
      if (can_complete(queue.sends)) return true;
    }
    queue.completing = false;
    if (queue.sends.empty()) {
      --context_.peer(queue.key.peer).out.tags;
      queues_.of(queue.key.peer).erase(queue);
    }
    return false;
  });
}

}  // namespace landfall::protocol
