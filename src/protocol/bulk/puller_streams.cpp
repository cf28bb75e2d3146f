// The Puller's streams: opening, sharing out, examining and replacing them.

#include <algorithm>
#include <cassert>

#include "protocol/bulk/puller.hpp"

namespace landfall::protocol {
namespace {

constexpr std::uint64_t long_backlog_bytes = 2 << 20;
/// With this many for each flow that a path needs, the movers all have work and no peer gets more.
constexpr std::size_t plenty_of_streams = 24;
/// While other sources wait for a stream, one is kept for this long.
constexpr unsigned ticks_in_a_turn = 5;
/// After this long without a byte, the link may have slowed or the stream may be dead.
constexpr unsigned ticks_of_silence = 2;

}  // namespace

const Transfer* Puller::Source::any_transfer() const {
  for (const PullStream* stream : streams) {
    if (!stream->chunks.empty()) return stream->chunks.front().transfer;
  }
  return by_age.empty() ? nullptr : &by_age.front();
}

void Puller::forget(Rank peer) {
  if (!sources_.contains(peer)) return;
  Source& source = source_of(peer);
  const auto streams = source.streams;
  for (PullStream* stream : streams) close(*stream);
  source.stall = {};
  source.repair = {};
}

void Puller::replace_streams(Rank peer) {
  if (!sources_.contains(peer)) return;
  Source& source = source_of(peer);
  const auto streams = source.streams;
  for (PullStream* stream : streams) {
    if (stream->is_stalled) source.stall.note_trouble(failed_at(*stream));
    close(*stream);
  }
}

void Puller::open_streams(Source& source) {
  if (source.is_dialling() || source.by_age.empty() || judge_.now() < source.rests_until) return;
  if (source.streams.empty()) {
    if (source.gave_way != gives_way(source)) {
      source.gave_way = !source.gave_way;
      source.awaiting_stream.unlink();
    }
    auto& queue = source.gave_way ? giving_way_ : awaiting_stream_;
    if (!source.awaiting_stream.is_linked()) queue.push_back(source);
    return;
  }
  // The sender has many to serve first, and its sockets may not be enough for two streams each.
  if (source.share.waiting_window_bytes > 0) return;
  // A spare stream lets an urgent message pass, and a long backlog may show that more flows pay.
  // No flow is worth a dial for only a few round trips.
  const bool has_backlog = source.missing_bytes > long_backlog_bytes;
  const bool wants_spare =
      has_backlog || (source.pulls > 1 && source.missing_bytes > 2 * wire::max_chunk_bytes);
  const std::uint64_t wanted = std::min(
      {(wants_spare ? 2 : 1) * window_.flows(source.share), std::uint64_t{Window::most_spread},
       1 + source.missing_bytes / (5 * config_.min_window_bytes)});
  if (!source.stall.is_running() && source.streams.size() < wanted &&
      streams_.size() + dials_ <
          std::min<std::size_t>(plenty_of_streams * window_.flows(source.share),
                                config_.sockets.data / 8)) {
    dial(source);
  }
}

/// Whether another failed attempt would bring its verdict no nearer.
bool Puller::gives_way(const Source& source) const {
  return source.stall.faults() + 1 >= StallTimer::fewest_faults &&
         judge_.now() - source.stall.started_at() < config_.longest_hiccup();
}

/// A source in trouble makes room for another, or each would be found out only when its turn came.
void Puller::hand_out_streams() {
  const std::size_t most = std::min(most_streams(config_) + troubled_sources_,
                                    std::size_t{config_.sockets.data} * 3 / 4);
  while (are_streams_awaited()) {
    Source& source = awaiting_stream_.empty() ? giving_way_.front() : awaiting_stream_.front();
    const bool needs_one =
        !source.by_age.empty() && source.streams.empty() && !source.is_dialling();
    if (needs_one && streams_.size() + dials_ >= most) {
      if (spare_.empty()) return;
      close(spare_.front());
    }
    source.awaiting_stream.unlink();
    if (needs_one) dial(source);
  }
}

/// A source with endless work, or one that does not answer, must not keep its stream from others.
void Puller::rotate_streams() {
  if (!are_streams_awaited()) return;
  std::size_t left = 1 + streams_.size() / 32;  // So that dials stay a small cost.
  for (auto next = streams_.begin(); next != streams_.end() && left > 0;) {
    PullStream& stream = (next++)->second;
    if (stream.doomed || stream.age_ticks < ticks_in_a_turn) continue;
    const bool is_silent = stream.quiet_ticks > 2 * StallJudge::ticks_to_prove_a_stream;
    if (stream.chunks.empty() ? stream.chunks_done > 0 : is_silent) {
      close(stream);
    } else if (stream.chunks_done > 0 && !stream.retiring) {
      retire(stream);
    } else {
      continue;
    }
    --left;
  }
}

void Puller::dial(Source& source, Duration silence) {
  const bool is_retry = silence > Duration::zero();
  source.dialled_at = judge_.now();
  source.dial_ticks = 0;
  source.is_retrying = is_retry;
  if (!is_retry) ++dials_;
  host_.tell_engine([rank = source.rank, is_retry, silence](BulkClient& engine) {
    is_retry ? engine.redial_bulk(rank, silence) : engine.dial_bulk(rank);
  });
}

Puller::Source& Puller::end_dial(Rank peer) {
  Source& source = source_of(peer);
  assert(source.is_dialling());
  source.dialled_at = never;
  if (!source.is_retrying) --dials_;
  return source;
}

/// An attempt that stalls takes long, and the peer may pause before the next one has a stream.
/// So one that would begin just too soon to tell a hiccup from an outage keeps its stream and
/// waits.
Time Puller::next_attempt_at(const Source& source) const {
  const Time now = judge_.now();
  if (!source.stall.is_running() || source.last_fault != overtaken) return now;
  const Time telling = source.stall.telling_from(config_);
  const bool is_near = telling - now <= config_.retry_after() + 2 * config_.pace();
  return is_near && !are_streams_awaited() ? std::max(now, telling) : now;
}

void Puller::add_stream(Rank peer, std::unique_ptr<Connection> connection) {
  // The sender has answered this call, and has left grants unanswered for several times as
  // long. Once that has happened again and again, the sender is not merely slow. Both are counted
  // in ticks, which are longer on a busy host.
  const auto is_overtaken = [&](const PullStream* stream) {
    const Source& source = *stream->source;
    const unsigned times = source.stall.faults() < StallTimer::fewest_faults ? 3 : 0;
    return stream->is_stalled && stream->quiet_ticks > times * source.dial_ticks;
  };
  const auto& streams = source_of(peer).streams;
  const bool has_overtaken = std::ranges::any_of(streams, is_overtaken);
  for (auto old = streams.begin();
       (old = std::ranges::find_if(streams, is_overtaken)) != streams.end();)
    fail(**old, overtaken);
  Source& source = end_dial(peer);
  if (has_overtaken ? are_streams_awaited() : source.is_retrying) return open_streams(source);
  if (peer != config_.rank && source.streams.empty())
    window_.note_round_trip(source.share, connection->socket().round_trip());
  // Asking to be woken late is the one way to a large buffer that needs no privilege.
  connection->socket().wake_at(2 * wire::long_chunk_bytes);
  connection->socket().wake_at(1);
  connection->move_to(dealer_.choose(source.streams));
  PullStream& stream = streams_[connection->token()];
  stream.link = connection->socket().link.users.get();
  source.share.is_relayed = connection->socket().link.is_relayed;
  source.share.links = connection->socket().link.choices;
  stream.connection = std::move(connection);
  stream.peer = peer;
  stream.source = &source;
  stream.opened_at = next_attempt_at(source);
  stream.is_early = stream.opened_at > judge_.now();
  source.streams.push_back(&stream);
  interleave_links(source);
  reschedule(source);
  retry_at_once(source);
  open_streams(source);
}

void Puller::handle_dial_fault(Rank peer, Fault fault, Time reported_at, const std::string& why,
                               bool has_ended) {
  const Duration took = judge_.now() - source_of(peer).dialled_at;
  // The other clock may count more of a pause of this process.
  for (Time* time : {&fault.happened_at, &fault.attempt_began})
    *time = judge_.now() - std::min(reported_at - *time, took);
  Source& source = has_ended ? end_dial(peer) : source_of(peer);
  // Only a dial that something waits for is evidence. An idle stream proves nothing either way.
  const auto streams = source.streams;
  const bool is_awaited = streams.empty() || std::ranges::any_of(streams, &PullStream::is_stalled);
  if (!is_awaited || !source.any_transfer()) return;
  // Progress on another stream would put the verdict off for ever, so that one gets the chunks.
  const bool another_works = std::ranges::any_of(streams, [](const PullStream* stream) {
    return !stream->chunks.empty() && stream->quiet_ticks < ticks_of_silence;
  });
  for (PullStream* stream : streams) {
    if (!stream->is_stalled) continue;
    source.stall.note_trouble(failed_at(*stream));
    if (another_works) close(*stream);
  }
  note_fault(source, fault, "a failed dial: " + why);
  // A call that fails at this end may stay open at the other. Too many would use up the sender's
  // sockets, and its "busy" would then hide the fault.
  if (has_ended && source.stall.faults() >= StallTimer::fewest_faults)
    source.rests_until = judge_.now() - took + config_.retry_after();
  if (took > config_.pace()) open_streams(source);
}

void Puller::handle_dial_step(Rank peer, Duration took) {
  if (sources_.contains(peer)) source_of(peer).stall.note_step(judge_.now(), took, config_);
}

void Puller::handle_trial_step(Rank peer, Duration round_trip, bool has_reached_peer) {
  if (sources_.contains(peer))
    source_of(peer).stall.note_trial(judge_.now(), round_trip, has_reached_peer, config_);
}

void Puller::handle_dial_deferred(Rank peer) {
  Source& source = end_dial(peer);
  if (!source.is_retrying) note_put_off(source);
}

/// Faults on either side of a long wait are not one hiccup.
void Puller::note_put_off(Source& source) {
  if (judge_.now() - source.stall.last_fault_at() >
      StallJudge::ticks_to_prove_a_stream * config_.pace()) {
    source.stall = {};
  }
}

void Puller::flush_later(PullStream& stream) {
  if (!std::exchange(stream.to_flush, true)) to_flush_.push_back(stream.connection->token());
}

/// A whole chunk. Under a backlog, several small ones, unless their sender may hold some back.
std::uint64_t Puller::bytes_worth_waking_for(const PullStream& stream) const {
  if (stream.trickles) return 1;
  const Source& source = *stream.source;
  std::uint64_t bytes = stream.chunks.front().bytes_to_move();
  // Most of a last chunk is copied while its end is still on the wire.
  constexpr std::uint64_t end_bytes = 96 << 10;
  if (source.by_age.empty() && stream.chunks.size() == 1 && bytes > 2 * end_bytes &&
      !window_.is_relaxed())
    return bytes - end_bytes;
  if (source.by_age.empty() || source.share.rivals > 0 || stream.chunks.front().is_of_a_bundle())
    return bytes;
  const std::uint64_t most = window_.chunk_bytes(source.share);
  std::uint64_t payload_bytes = stream.chunks.front().unmoved_payload_bytes();
  for (auto next = std::next(stream.chunks.begin());
       next != stream.chunks.end() && (payload_bytes += next->size) <= most; ++next) {
    bytes += next->bytes_to_move();
  }
  return bytes;
}

/// The stream's part of the wire limit.
std::uint64_t Puller::wire_bytes_for(const PullStream& stream) const {
  std::uint64_t all_bytes = stream.outstanding_bytes;
  std::uint64_t streams = 1;
  for (const PullStream& other : active_) {
    if (&other == &stream || other.source->share.counted_flights == 0) continue;
    all_bytes += other.outstanding_bytes;
    ++streams;
  }
  const std::uint64_t limit = window_.wire_limit_bytes(stream.source->share);
  // Linux wakes a reader, for nothing, with any packet that fills its window. So a part is over the
  // 64 KiB of a packet, while that no more than doubles the limit or pacing keeps the queue short.
  const std::uint64_t least = config_.min_window_bytes;
  const bool is_paced = window_.holding(stream.source->share) == wire::Holding::deep_and_paced;
  return std::max(limit * stream.outstanding_bytes / all_bytes,
                  is_paced ? least : std::clamp(2 * limit / streams, least / 4, least * 5 / 8));
}

bool Puller::flush_streams(LoopIndex loop) {
  while (!to_flush_.empty()) {
    const auto found = streams_.find(to_flush_.front());
    to_flush_.pop_front();
    if (found == streams_.end() || found->second.doomed) continue;
    PullStream& stream = found->second;
    stream.to_flush = false;
    // If it is in use, its mover asks again when that call returns.
    if (!stream.in_use && flush(stream, loop)) return true;
  }
  return false;
}

/// These calls take about a fifth as long as the read of a whole chunk, so the stream's own mover
/// makes them outside the lock. Any other thread would then leave that mover unable to read.
bool Puller::flush(PullStream& stream, LoopIndex loop) {
  Connection& connection = *stream.connection;
  for (const wire::Frame& grant : stream.grants) connection.hold(grant);
  stream.grants.clear();
  if (std::exchange(stream.owes_receipt, false))
    connection.hold({.type = wire::FrameType::receipt, .extra = stream.chunks_done});

  const bool awaits_chunks = !stream.chunks.empty();
  const std::uint64_t wake_at_bytes =
      awaits_chunks ? bytes_worth_waking_for(stream) : stream.wake_at_bytes;
  const bool is_changed = std::exchange(stream.wake_at_bytes, wake_at_bytes) != wake_at_bytes;
  const std::uint64_t wire_bytes = awaits_chunks ? wire_bytes_for(stream) : 0;
  const auto tune_and_write = [&] {
    if (is_changed) connection.socket().wake_at(wake_at_bytes);
    // Every time, since the kernel lifts the limit whenever it enlarges the buffer.
    if (awaits_chunks) connection.socket().limit_wire_bytes(wire_bytes);
    return Moved{.error = connection.write()};
  };

  const bool unlocks = connection.loop() == loop && !stream.is_busy();
  const Moved moved = unlocks ? move_unlocked(host_, stream, 0, tune_and_write) : tune_and_write();
  if (stream.doomed) {
    streams_.erase(connection.token());  // It holds no chunk, and its source may be gone.
    return unlocks;
  }
  if (moved.error != 0) stream.write_failed = true;
  connection.await_writable(connection.holds_output());
  if (!stream.grants.empty()) flush_later(stream);
  return unlocks;
}

/// A stall shows late. After a silence that outlasts every deadline, the wait was for the sender.
Time Puller::failed_at(const PullStream& stream) const {
  const Duration quiet = stream.quiet_ticks * config_.pace();
  return judge_.now() - (stream.is_stalled && quiet < config_.lose_after() ? quiet : Duration{});
}

void Puller::note_fault(Source& source, const Fault& fault, std::string_view why) {
  source.last_fault = why;
  if (source.stall.faults() == 0 || source.explanation != overtaken) source.explanation = why;
  judge_.note_fault(source.rank, source.stall, fault, source.served_at, source.explanation);
}

void Puller::fail(PullStream& stream, std::string_view why) {
  Source& source = *stream.source;
  // Where nothing came at all, smaller chunks could only hide a path that drops large packets.
  if (const std::uint64_t moved_bytes = stream.chunks.front().moved_bytes; moved_bytes > 0) {
    source.repair.note_loss(moved_bytes, host_.clock() - stream.first_chunk_due_since,
                            2 * config_.pace());
  }
  note_fault(source, {failed_at(stream), stream.opened_at}, why);
  discard(stream);
}

/// The source's idle streams go too. They may have died unseen, and would fail one after another.
void Puller::discard(PullStream& stream) {
  const auto streams = stream.source->streams;
  for (PullStream* other : streams) {
    if (other->chunks.empty()) close(*other);
  }
  stream.connection->socket().abort();
  close(stream);
}

/// While a read is under way, its chunks stay, since a late byte could still land in their ranges.
void Puller::close(PullStream& stream) {
  Source& source = *stream.source;
  if (!std::exchange(stream.doomed, true)) {
    stream.active.unlink();
    stream.spare.unlink();
    source.streams.erase(std::ranges::find(source.streams, &stream));
    pages_.detach(stream);
    for (Chunk& chunk : stream.chunks) window_.abandon(chunk.flight);
  }
  for (; stream.chunks.size() > stream.chunks_in_use; stream.chunks.pop_back()) {
    const Chunk& chunk = stream.chunks.back();
    auto& pull = static_cast<Pull&>(*chunk.transfer);
    --pull.users;
    pull.ungranted.push_back({chunk.offset, chunk.size});
    settle(pull);
  }
  reschedule(source);
  // A stream that failed at once is replaced at the next tick, so that a bad path is not hammered.
  const bool has_lasted = stream.chunks_done > 0 || stream.age_ticks > 1;
  if (!stream.in_use) streams_.erase(stream.connection->token());
  if (has_lasted) open_streams(source);
}

void Puller::detach_slow_checks() {
  pages_.handle_tick([this](Transfer& transfer) { settle(static_cast<Pull&>(transfer)); });
}

void Puller::handle_tick() {
  detach_slow_checks();
  while (!resting_.empty()) {
    Pull& pull = resting_.front();
    resting_.pop_front();
    settle(pull);
  }
  for (auto next = streams_.begin(); next != streams_.end();) {
    const Token token = next->first;
    examine(next->second);  // It may close others too.
    next = streams_.upper_bound(token);
  }
  rotate_streams();
  compare_streams();
  troubled_sources_ = 0;
  for (auto next = sources_.begin(); next != sources_.end();) examine((next++)->second);
}

void Puller::examine(PullStream& stream) {
  ++stream.age_ticks;
  stream.awaited_ticks = stream.chunks.empty() ? 0 : stream.awaited_ticks + 1;
  if (stream.in_use) {
    if (!stream.abandon_if_held_up(host_)) return;
    trusts_pages_ = false;
    return close(stream);
  }
  Source& source = *stream.source;
  if (stream.is_early && stream.opened_at <= judge_.now()) {
    stream.is_early = false;
    reschedule(source);
  }
  ++stream.quiet_ticks;
  if (stream.chunks.empty()) {
    if (stream.quiet_ticks * config_.pace() > config_.retire_after()) close(stream);
    return;
  }
  if (std::exchange(stream.got_bytes, false) &&
      stream.awaited_ticks >= StallJudge::ticks_to_prove_a_stream) {
    source.stall.note_progress();
  }
  if (stream.quiet_ticks < ticks_of_silence) return;
  // An error from the path would have been read by now, so this node broke the stream itself.
  if (stream.write_failed && stream.quiet_ticks > 2 * ticks_of_silence) return close(stream);

  if (stream.quiet_ticks == ticks_of_silence) {
    // A chunk may no longer be a sensible thing to sleep through.
    stream.trickles = true;
    if (window_.is_used_only_by(source.share)) window_.collapse();
    flush_later(stream);
  }
  // A bad path gives a fault with each dial. So a silence that outlasts every deadline without
  // one was a wait for the sender itself, and earlier faults are no part of any later trouble.
  if (stream.quiet_ticks * config_.pace() >= config_.lose_after() &&
      judge_.now() - source.stall.last_fault_at() >= config_.lose_after()) {
    source.stall = {};
  }
  // Silence proves nothing, unless a fresh connection is answered or fails meanwhile.
  const Duration patience =
      are_streams_awaited() ? config_.retry_after() : source.stall.patience(config_);
  stream.is_stalled = stream.quiet_ticks * config_.pace() >= patience && !stream.is_busy();
  if (stream.is_stalled && !source.is_dialling() && !judge_.is_suspected(source.rank) &&
      judge_.now() >= source.rests_until) {
    dial(source, stream.quiet_ticks * config_.pace());
  }
}

void Puller::examine(Source& source) {
  if (source.is_dialling()) ++source.dial_ticks;
  if (std::exchange(source.has_moved, false) && !source.stall.is_running()) {
    host_.tell_engine([rank = source.rank](BulkClient& engine) { engine.note_bulk_moved(rank); });
  }
  if (source.by_age.empty() && source.share.outstanding_bytes == 0) source.stall = {};
  const Transfer* const held_up = source.any_transfer();
  source.owed_since = held_up != nullptr ? std::min(source.owed_since, judge_.now()) : never;
  if (held_up != nullptr)
    judge_.review(*held_up, source.stall, source.owed_since, source.served_at, source.explanation);
  const auto is_silent = [](const PullStream* stream) {
    return !stream->chunks.empty() && stream->quiet_ticks >= ticks_of_silence;
  };
  if (source.stall.is_running() || std::ranges::any_of(source.streams, is_silent)) {
    ++troubled_sources_;
  }
  retry_at_once(source);
  probe_if_passed_over(source);
  open_streams(source);
  if (source.pulls == 0 && source.streams.empty() && !source.is_dialling()) {
    sources_.erase(Rank{source.rank});
  }
}

}  // namespace landfall::protocol
