// Which of the Supplier's streams may write next, and how much.

#include <algorithm>

#include "protocol/bulk/supplier.hpp"

namespace landfall::protocol {
namespace {

constexpr Duration round_trip_read_every = 4ms;
/// The link counts as busy while it carries this part of the estimated rate, which errs high.
constexpr double busy_part = 0.85;
/// How long a pause in the writes may be before the link counts as idle.
constexpr Duration longest_pause = 300us;
/// However busy the link, a stream yields for no longer than this many windows at a time.
constexpr int most_windows_yielded = 8;

}  // namespace

Time Supplier::admit(LoopIndex caller) {
  if (waiting_.empty() && active_.empty()) return never;
  const Time now = host_.clock();
  if (!waiting_.empty() && now >= std::max(next_search_, link_busy_until_))
    find_delivered_chunks(now);
  Time deadline = admit_waiting(now, caller);
  if (deadline != never) deadline = std::min(deadline, std::max(next_search_, link_busy_until_));
  if (!waiting_.empty() && now - std::exchange(queued_at_, now) > long_queue_time())
    queued_since_ = now;
  return std::min(deadline, resume_yielders(now, caller));
}

/// A receiver that reads slowly sends its receipts late, and would hold the window of an idle link.
void Supplier::find_delivered_chunks(Time now) {
  next_search_ =
      now + std::max(window_.window_time() / 4, window_.time_for(config_.min_window_bytes));
  for (auto& [token, stream] : streams_) {
    if (stream.in_use || stream.doomed || stream.written == 0 ||
        !stream.chunks[stream.written - 1].flight.counted.is_linked())
      continue;
    const std::uint64_t delivered_bytes = stream.connection->socket().acknowledged_bytes();
    for (std::size_t i = 0; i < stream.written && stream.chunks[i].end_in_stream <= delivered_bytes;
         ++i)
      window_.leave(stream.chunks[i].flight);
  }
}

/// In a shorter burst, the most urgent receiver may not have asked yet.
Duration Supplier::long_queue_time() const { return 8 * window_.window_time(); }

bool Supplier::has_long_queue(Time now) const {
  return queued_at_ - queued_since_ >= long_queue_time() && now - queued_at_ <= long_queue_time();
}

/// It passes over only receivers that have chunks in flight, however many others wait.
Supplier::SupplyStream* Supplier::choose_waiting(bool is_alone, Time now) {
  const auto may_have_more = [&](const SupplyStream& stream) {
    return is_alone || window_.allows(stream.receiver->share);
  };
  // All at one tick, their chunks would overflow the link's queue.
  if (admissions_ % 2 == 1 && has_long_queue(now)) {
    const auto due = std::ranges::find_if(due_, may_have_more);
    if (due != due_.end()) return &*due;
  }
  if (admissions_ % fairness_period == 0) {
    const auto starved = std::ranges::find_if(waiting_, [&](const SupplyStream& stream) {
      return !stream.urgency.takes_turns_with(waiting_by_urgency_.begin()->urgency) &&
             may_have_more(stream);
    });
    if (starved != waiting_.end()) return &*starved;
  }
  const auto found = std::ranges::find_if(waiting_by_urgency_, may_have_more);
  return found == waiting_by_urgency_.end() ? nullptr : &*found;
}

bool Supplier::waits_only(Rank peer) const {
  return std::ranges::all_of(waiting_,
                             [peer](const SupplyStream& stream) { return stream.peer == peer; });
}

std::uint64_t Supplier::waiting_receivers() const {
  PeerCount receivers;
  for (const SupplyStream& stream : waiting_) {
    if (receivers.is_full()) break;
    receivers.add(stream.peer);
  }
  return receivers.count();
}

bool Supplier::has_one_priority() const {
  return have_one_priority(waiting_by_urgency_) &&
         (waiting_.empty() || active_.empty() ||
          active_.front().urgency.negated_priority == waiting_.front().urgency.negated_priority);
}

Time Supplier::admit_waiting(Time now, LoopIndex caller) {
  window_.expire(now);
  window_.note_backlog(host_.has_backlog(now));
  window_.note_demand({waiting_receivers(), busy_receivers_, has_one_priority()});
  while (!waiting_.empty()) {
    SupplyStream& most_urgent = *waiting_by_urgency_.begin();
    if (overtakes_all(most_urgent)) {
      admit_chunk(most_urgent, now, caller);
      continue;
    }
    // A lone receiver's own window already bounds the queue.
    const bool alone =
        waits_only(most_urgent.peer) && window_.is_used_only_by(most_urgent.receiver->share);
    SupplyStream* const best = choose_waiting(alone, now);
    if (best == nullptr) return window_.deadline();
    const bool is_short =
        best->urgency.size_class < size_class_of(window_.chunk_bytes(best->receiver->share));
    if (!alone && !window_.has_room_for(best->receiver->share, is_short)) return window_.deadline();
    if (best == &most_urgent) rounds_.note_served(best->urgency.round);
    admit_chunk(*best, now, caller);
  }
  return never;
}

/// Such a stream needs no room in the window, since those that fill it will yield.
bool Supplier::overtakes_all(const SupplyStream& stream) const {
  bool any = false;
  for (const SupplyStream& other : active_) {
    if (&other == &stream) continue;
    if (!other.is_on_short_path() || !stream.urgency.outranks(other.urgency)) return false;
    any = true;
  }
  return any;
}

bool Supplier::passes_another_receiver(const SupplyStream& stream) const {
  const auto is_passed = [&](const SupplyStream& other) {
    return other.peer != stream.peer && stream.urgency.outranks(other.urgency);
  };
  return std::ranges::any_of(active_, is_passed) || std::ranges::any_of(waiting_, is_passed);
}

/// The receivers that compete with this stream's.
std::uint32_t Supplier::rivals_of(const SupplyStream& stream) const {
  PeerCount rivals;
  for (const SupplyStream& other : waiting_by_urgency_) {
    if (rivals.is_full() || stream.urgency.outranks(other.urgency)) break;
    if (other.peer != stream.peer) rivals.add(other.peer);
  }
  for (const SupplyStream& other : active_) {
    if (rivals.is_full()) break;
    if (other.peer != stream.peer && !stream.urgency.outranks(other.urgency))
      rivals.add(other.peer);
  }
  return rivals.count();
}

void Supplier::admit_chunk(SupplyStream& stream, Time now, LoopIndex caller) {
  if (!stream.active.is_linked()) stream.served_at = now;
  Chunk& chunk = stream.chunks[stream.admitted++];
  window_.issue(chunk.flight, stream.receiver->share, chunk.size, now);
  ++admissions_;
  stream.ticks_waited = 0;
  stream.waiting.unlink();
  stream.waiting_by_urgency.unlink();
  stream.due.unlink();
  requeue_and_wake(stream, caller);
}

void Supplier::requeue_and_wake(SupplyStream& stream, LoopIndex caller) {
  const bool was_writing = stream.writing.is_linked();
  requeue(stream);
  const LoopIndex loop = stream.connection->loop();
  if (!was_writing && stream.writing.is_linked() && loop != caller) host_.wake(loop);
}

/// A short path's socket holds so little that an urgent message can have the link almost at once.
/// It cannot keep the link idle, though, as when its receiver is slow.
Time Supplier::yields_until(const SupplyStream& stream, Time now) const {
  if (!stream.is_on_short_path()) return {};
  // On a hub only the most urgent socket is deep, which keeps order and leaves the link no gaps.
  if (has_long_queue(now) && !waiting_.empty() && !waits_only(waiting_.front().peer)) return {};
  double link_filled = 0;
  for (const SupplyStream& other : active_) {
    if (other.goes_before(stream)) {
      const auto flows =
          std::ranges::count_if(other.receiver->streams,
                                [](const SupplyStream* each) { return each->active.is_linked(); });
      link_filled += 1 / static_cast<double>(flows * window_.spread(other.receiver->share));
    }
  }
  if (link_filled < 0.99) return {};
  return std::min(link_busy_until_,
                  stream.served_at + most_windows_yielded * window_.window_time());
}

Time Supplier::resume_yielders(Time now, LoopIndex caller) {
  Time deadline = never;
  for (SupplyStream& stream : active_) {
    if (!stream.yielding) continue;
    if (const Time until = yields_until(stream, now); until > now) {
      deadline = std::min(deadline, until);
    } else {
      stream.yielding = false;
      requeue_and_wake(stream, caller);
    }
  }
  return deadline;
}

void Supplier::note_written(SupplyStream& stream, std::uint64_t bytes, Time now) {
  stream.served_at = now;
  // A deep socket goes on sending. With a long queue it is more likely held up by its receiver.
  const bool is_sending = stream.held_limit_bytes == 0 && !has_long_queue(now);
  const Duration held = is_sending ? window_.window_time() : Duration{};
  link_busy_until_ = std::clamp(link_busy_until_, now, now + longest_pause + held) +
                     std::chrono::duration_cast<Duration>(window_.time_for(bytes) / busy_part);
}

/// Keeps a short path's socket from holding more than its part of the wire limit. Bytes that wait
/// unsent leave when an acknowledgement comes, in the time of whichever thread it interrupts, and
/// on a fast link that can go on for milliseconds.
void Supplier::tune(SupplyStream& stream, Time now) {
  if (stream.peer == config_.rank) return;
  Socket& socket = stream.connection->socket();
  Window::Share& share = stream.receiver->share;
  const bool is_paced = stream.holding == wire::Holding::deep_and_paced;
  if (now >= stream.round_trip_read_at + round_trip_read_every / (is_paced ? 4 : 1)) {
    stream.round_trip_read_at = now;
    stream.own_round_trip = socket.round_trip();
    stream.round_trip = stream.least_round_trip_nearby();
    stream.wait = stream.own_round_trip + socket.queueing_delay() - stream.round_trip;
    window_.note_round_trip(share, stream.round_trip);
    // The receiver's window prevents congestion, and a long path is slow to win its rate back.
    if (!stream.is_on_short_path()) socket.adapt_to_loss();
    pace(stream, now);
  }
  if (!stream.is_on_short_path()) return;
  const bool is_first = std::ranges::none_of(
      active_, [&](const SupplyStream& other) { return other.goes_before(stream); });
  // A shallow socket runs dry whenever its mover is late. Then all who queue for the link pay, or
  // routine chunks take it from the urgent ones.
  const bool is_queue_long = has_long_queue(now);
  if (stream.holding != wire::Holding::shallow ||
      (is_first && (is_queue_long || passes_another_receiver(stream)))) {
    if (std::exchange(stream.held_limit_bytes, 0) != 0) socket.lift_held_limit();
    return;
  }
  // A receiver's further streams share nothing: it uses them only while they raise its rate.
  const auto writers = 1 + std::ranges::count_if(active_, [&](const SupplyStream& other) {
                         return other.peer != stream.peer && !other.yielding;
                       });
  const std::uint64_t part = std::max<std::uint64_t>(
      is_queue_long ? 0 : window_.wire_limit_bytes(share) / writers, config_.min_window_bytes / 4);
  if (std::exchange(stream.held_limit_bytes, part) != part) socket.limit_held_bytes(part);
}

/// Follows each reading of the stream's round trip. The flows that are in use divide the rate.
void Supplier::pace(SupplyStream& stream, Time now) {
  Socket& socket = stream.connection->socket();
  Receiver& receiver = *stream.receiver;
  std::uint64_t limit = 0;
  if (stream.holding == wire::Holding::deep_and_paced) {
    const std::uint64_t bytes = socket.acknowledged_bytes();
    if (const std::uint64_t before = std::exchange(stream.paced_bytes, bytes); before > 0)
      receiver.pacing.note_sample(bytes - before, stream.wait, now);
    const auto flows = std::ranges::count_if(receiver.streams, [now](const SupplyStream* each) {
      return !each->chunks.empty() || now - each->round_trip_read_at <= 4 * round_trip_read_every;
    });
    limit = static_cast<std::uint64_t>(receiver.pacing.bytes_per_second()) / flows;
  } else if (std::exchange(stream.paced_bytes, 0) > 0) {
    receiver.pacing.note_pause();
  }
  if (std::exchange(stream.rate_limit, limit) != limit) socket.limit_rate(limit);
}

}  // namespace landfall::protocol
