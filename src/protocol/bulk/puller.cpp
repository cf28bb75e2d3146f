// The Puller's messages: which can be granted, and reading and verifying their chunks.

#include "protocol/bulk/puller.hpp"

#include <algorithm>
#include <cassert>
#include <cerrno>

namespace landfall::protocol {
namespace {

using Payload = Chunk::Payload;

Key key_of(const Operation& receive) { return {reinterpret_cast<std::uintptr_t>(&receive)}; }

/// Whether the sender sent the message's bytes, and this end kept them.
bool has_delivered(const Chunk& chunk) {
  return chunk.payload == Payload::buffer && chunk.header.code == ErrorCode::ok;
}

bool is_hang_up(const Chunk& chunk, Connection& connection) {
  return chunk.moved_bytes == sizeof chunk.header && connection.verify(chunk.header) &&
         chunk.header.type == wire::FrameType::hang_up;
}

bool is_as_granted(const Chunk& chunk, Connection& connection) {
  const wire::Frame& header = chunk.header;
  return connection.verify(header) && header.type == wire::FrameType::chunk &&
         header.id == chunk.transfer->message_id &&
         header.tag == chunk.transfer->origin + chunk.offset && header.size == chunk.size &&
         (!has_delivered(chunk) || header.payload_checksum == chunk.checksum);
}

void populate(BulkHost& host, const Chunk& chunk) {
  const Operation& receive = *chunk.transfer->operation;
  if (receive.pieces.size() != 1) return;
  host.populate(receive.pieces.front().subspan(chunk.offset, chunk.size));
}

}  // namespace

Puller::Source& Puller::source_of(Rank peer) {
  Source& source = sources_[peer];
  source.rank = peer;
  return source;
}

void Puller::pull(const Transfer& transfer, std::uint64_t from, std::uint64_t to) {
  assert(from <= transfer.operation->size);
  Source& source = source_of(transfer.peer);
  Pull& pull = pulls_.find_or_add(key_of(*transfer.operation));
  static_cast<Transfer&>(pull) = transfer;
  pull.source = &source;
  pull.missing_bytes = std::min(to, transfer.operation->size) - from;
  pull.urgency = {
      .negated_priority = -std::int64_t{transfer.priority},
      .size_class = std::max<unsigned>(size_class_of(transfer.operation->size),
                                       transfer.operation->least_size_class),
      .round = rounds_.enter(transfer.peer, transfer.priority, transfer.operation->size),
      .distance = config_.rank - transfer.peer};
  if (source.pulls++ == 0) ++busy_sources_;
  source.missing_bytes += pull.missing_bytes;
  if (pull.missing_bytes > 0) pull.ungranted.push_back({from, pull.missing_bytes});
  settle(pull);
  open_streams(source);
}

void Puller::abort(const Operation& operation) {
  Pull* const found = pulls_.find(key_of(operation));
  if (found == nullptr) return;
  Pull& pull = *found;
  pull.ending = true;
  if (pull.users > 0) {
    ++pull.users;  // Keeps it while its streams close.
    const auto streams = pull.source->streams;
    for (PullStream* stream : streams) {
      if (stream->carries(pull)) close(*stream);
    }
    --pull.users;
  }
  settle(pull);
}

void Puller::set_priority(const Operation& operation, std::int32_t priority) {
  Pull* const pull = pulls_.find(key_of(operation));
  if (pull == nullptr || !pull->is_grantable()) return;
  pull->by_urgency.unlink();
  pull->priority = priority;
  pull->urgency.negated_priority = -std::int64_t{priority};
  settle(*pull);
}

/// Follows every change to a pull: queues it for grants or not, and releases it if it is over.
void Puller::settle(Pull& pull) {
  Source& source = *pull.source;
  if (pull.is_grantable()) {
    if (!pull.by_urgency.is_linked()) source.by_urgency.insert(pull);
    if (!pull.by_age.is_linked()) source.by_age.push_back(pull);
  } else {
    pull.by_urgency.unlink();
    pull.by_age.unlink();
  }
  const bool has_failed = pull.ending || pull.bad_buffer != BadBuffer::none;
  if (pull.users == 0 && (has_failed || pull.ungranted.empty())) {
    assert(has_failed || pull.missing_bytes == 0);
    if (--source.pulls == 0) --busy_sources_;
    source.missing_bytes -= pull.missing_bytes;
    Operation* const operation = pull.operation;
    if (has_failed) rounds_.refund(source.rank, pull.priority, operation->size, pull.missing_bytes);
    host_.give_back(*operation, [operation, bad_buffer = pull.bad_buffer](BulkClient& engine) {
      operation->bad_buffer = bad_buffer;
      engine.handle_released(*operation);
    });
    pull.resting.unlink();
    pull.ungranted.clear();
    pull.is_postponed = false;
    pulls_.erase(pull);
  }
  reschedule(source);
}

/// Follows every change to a source's grantable pulls or to its streams.
void Puller::reschedule(Source& source) {
  const bool wants = !source.by_age.empty();
  if (wants != (source.wanting_since != 0)) {
    source.ready_by_urgency.unlink();
    source.wanting_since = wants ? ++wants_begun_ : 0;
    wants ? ++wanting_sources_ : --wanting_sources_;
  }
  for (PullStream* stream : source.streams) {
    if (wants || !stream->chunks.empty()) {
      stream->spare.unlink();
    } else if (!stream->spare.is_linked()) {
      spare_.push_back(*stream);
    }
  }
  if (!wants || std::ranges::none_of(source.streams, &PullStream::takes_grants)) {
    source.ready_by_urgency.unlink();
    source.ready_by_turn.unlink();
    return;
  }
  if (const Urgency urgency = source.by_urgency.begin()->urgency; urgency != source.urgency) {
    source.ready_by_urgency.unlink();
    source.urgency = urgency;
  }
  if (!source.ready_by_urgency.is_linked()) ready_by_urgency_.insert(source);
  if (!source.ready_by_turn.is_linked()) ready_by_turn_.insert(source);
}

bool Puller::handle_socket(Token token, bool readable) {
  const auto found = streams_.find(token);
  if (found == streams_.end()) return false;
  PullStream& stream = found->second;
  if (stream.is_busy()) return true;  // With a mover that has been replaced.
  if (!readable) {
    flush_later(stream);
  } else if (stream.chunks.empty()) {
    close(stream);  // With nothing granted, readable can only mean closed.
  } else {
    read_chunks(stream);
  }
  return true;
}

void Puller::read_chunks(PullStream& stream) {
  // A large chunk is read alone, so a bad or slow page in it costs other transfers only a new
  // stream. Until that has happened once, it is not worth the time that its check would take.
  Chunk& first = stream.chunks.front();
  const bool is_large = first.size > wire::max_chunk_bytes / 2 ||
                        (first.size == wire::max_chunk_bytes / 2 && first.is_of_a_bundle());
  const bool is_unchecked = is_large && trusts_pages_ && first.payload == Payload::undecided &&
                            first.transfer->is_available();
  if (is_unchecked) first.payload = Payload::buffer;
  const ChunkRun run(stream.chunks, 0, is_large ? 1 : stream.chunks.size());
  if (!pages_.check(stream, run, [this](Transfer& pull) { settle(static_cast<Pull&>(pull)); }))
    return;
  const bool trusts_buffers = stream.source->trusts_buffers;
  const Moved moved = move_unlocked(host_, stream, run.chunks().size(), [&] {
    if (is_unchecked) populate(host_, first);
    return run.read(stream.connection->socket(), trusts_buffers);
  });
  if (moved.error == EFAULT) trusts_pages_ = false;
  if (stream.doomed || is_local_error(moved.error)) return close(stream);
  if (moved.error != 0) {
    // A sender that is short of sockets closes streams that it has served, and hangs up idle ones.
    if (stream.chunks_done > 0 || is_hang_up(stream.chunks.front(), *stream.connection))
      return discard(stream);
    return fail(stream, "a reset connection");
  }
  if (moved.bytes > 0) {
    stream.got_bytes = stream.source->has_moved = true;
    stream.is_stalled = false;
  }

  const Time now = host_.clock();
  while (!stream.chunks.empty() && stream.chunks.front().bytes_to_move() == 0) {
    if (!is_as_granted(stream.chunks.front(), *stream.connection)) {
      host_.tell_engine([peer = stream.peer](BulkClient& engine) { engine.note_corruption(peer); });
      stream.source->trusts_buffers = false;
      return fail(stream, "corrupt data");
    }
    take_chunk(stream, now);
  }
  if (stream.retiring && stream.chunks.empty()) return close(stream);
  flush_later(stream);
}

void Puller::take_chunk(PullStream& stream, Time now) {
  Chunk& chunk = stream.chunks.front();
  auto& pull = static_cast<Pull&>(*chunk.transfer);
  Source& source = *stream.source;
  source.owed_since = never;
  window_.arrive(chunk.flight, now);
  if (stream.peer != config_.rank) {
    // Streams that were all opened under load, as after a link has failed, take the queue for the
    // path. A window of that length would keep the queue up, and starve the sender's own grants.
    const Duration round_trip = std::chrono::microseconds(chunk.header.channel);
    source.least_round_trip =
        source.share.is_relayed ? round_trip : std::min(source.least_round_trip, round_trip);
    window_.note_round_trip(source.share, source.least_round_trip);
    window_.note_wait(source.share, std::chrono::microseconds(chunk.header.priority), now);
  }

  const std::uint16_t report = chunk.header.patient;
  window_.note_rivals(source.share, chunk.header.extra,
                      report & ~(wire::crowded_sender | wire::shared_sender));
  const bool is_crowded = (report & wire::crowded_sender) != 0 || host_.is_crowded(now);
  window_.note_crowding(source.share, is_crowded && (report & wire::shared_sender) == 0, now);

  if (has_delivered(chunk)) {
    source.stall.note_progress();
    source.served_at = judge_.last_tick();
    source.repair.note_arrival();
    source.missing_bytes -= chunk.size;
    pull.missing_bytes -= chunk.size;
  } else {
    pull.ungranted.push_back({chunk.offset, chunk.size});
    note_put_off(source);
  }
  pull.is_postponed = chunk.header.code != ErrorCode::ok;
  // A haul does not wait for a slow page. It fails, and its members are pulled alone.
  if (chunk.header.code == ErrorCode::invalid_argument ||
      (pull.is_postponed && pull.operation->is_bundle))
    pull.bad_buffer = BadBuffer::senders;
  if (pull.is_postponed && !pull.resting.is_linked()) resting_.push_back(pull);

  stream.trickles = false;
  stream.carried_bytes += chunk.size;
  stream.lately.bytes += chunk.size;
  stream.lately.waited += now - std::exchange(stream.first_chunk_due_since, now);
  stream.outstanding_bytes -= chunk.size;
  ++stream.chunks_done;
  stream.owes_receipt = true;
  stream.chunks.pop_front();
  if (stream.chunks.empty()) stream.active.unlink();
  --pull.users;
  settle(pull);
}

}  // namespace landfall::protocol
