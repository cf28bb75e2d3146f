// Writes the Outbox's messages and probes, and takes back those that were refused or lost.

#include "protocol/bulk/bulk.hpp"
#include "protocol/messaging/outbox.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;
using wire::FrameType;

constexpr std::uint64_t most_eager_bytes_on_a_slow_link = 512;
/// Records pass a head, but no stream of them can hold it back for good.
constexpr std::size_t most_bytes_ahead_of_a_head = 64 << 10;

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

}  // namespace

wire::Frame Outbox::header_of(const Operation& send, FrameType type) {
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

/// A longer one is announced first, so that its receiver can read it straight into its buffer.
/// Nothing is read between a rank and itself.
bool Outbox::is_record(const Operation& send) const {
  return send.size <= context_.config.eager_bytes / 8 || send.peer() == context_.config.rank;
}

/// The movers spread a stream of blocks over more threads, which shards have done already. On a
/// long path, only a stream makes up for the round trip that a pull costs.
bool Outbox::is_paced(const Peer& peer, const Operation& send) const {
  const bool has_shards = context_.shards.is_split() || peer.out.bundling == Bundling::has_shards;
  const bool is_long = peer.link && !peer.link->is_short;
  const bool paces_it =
      has_shards || (is_long && peer.out.allowance.is_outside_a_stream(send.size));
  return send.size <= context_.config.eager_bytes / (paces_it ? 1 : 8);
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
  context_.loans.begin(peer, send);
  const Transfer transfer{.operation = &send, .message_id = send.id, .peer = send.peer()};
  context_.host.tell_bulk([transfer](Bulk& bulk) { bulk.supplier().expose(transfer); });
}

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
  if (out.ready.empty() && out.bundles == 0) out.overflows = false;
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
  if (peer.out.overflows && context_.loans.has_tiles()) peer.out.overflows = false;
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
  const bool follows_overflow = peer.out.overflows && peer.out.bundles > 0 && send.size > 0 &&
                                send.priority < peer.out.usual_priority;
  // A record whose buffer is bad is announced, and then fails at both ends as a tile does.
  send.eager = !send.with_movers && send.bad_buffer == BadBuffer::none && has_room &&
               !follows_overflow &&
               (!peer.out.pulls_large || send.size <= most_eager_bytes_on_a_slow_link);
  if (send.eager)
    send.eager = context_.copies.gather(peer, send, [&] { return lay_out_eager(send, writer); });
  if (send.in_copy) return false;
  // Whatever made this a second attempt would meet a head again.
  const bool is_pushed = !send.eager && !send.with_movers && pusher_.may_push(peer, send);
  if (!send.eager) {
    expose(peer, send);
    wire::Frame announcement = header_of(send, FrameType::announce);
    announcement.extra = is_pushed ? send.size : 0;
    writer.add(announcement);
  }
  mark_written(peer, send);
  if (send.eager && !is_record(send)) peer.out.allowance.extend_run(send.size);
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

}  // namespace landfall::protocol
