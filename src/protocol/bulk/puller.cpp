// The Puller's messages and streams: opening, reading, checking and repairing.

#include "protocol/bulk/puller.hpp"

#include <algorithm>

namespace landfall::protocol {
namespace {

constexpr std::uint64_t backlog_bytes_per_stream = 1 << 20;
/// With this many streams the movers all have work, and no peer needs a second one.
constexpr std::size_t plenty_of_streams = 24;

/// Reads what has come, and checksums it while it is in cache.
Moved read_run(Socket& socket, const ChunkRun& run) {
  const Moved moved = socket.read(run.unmoved_memory());
  std::uint64_t left = moved.bytes;
  for (Chunk* chunk : run.chunks()) {
    const auto payload_moved = [chunk] {
      return std::max<std::uint64_t>(chunk->moved_bytes, sizeof(wire::Frame)) - sizeof(wire::Frame);
    };
    const std::uint64_t before = payload_moved();
    const std::uint64_t taken = std::min(left, chunk->bytes_to_move());
    chunk->moved_bytes += taken;
    left -= taken;
    chunk->add_to_checksum(before, payload_moved() - before);
  }
  return moved;
}

bool is_as_granted(const Chunk& chunk) {
  const wire::Frame& header = chunk.header;
  return wire::is_intact(header) && header.type == wire::FrameType::chunk &&
         header.id == chunk.transfer->message_id && header.tag == chunk.offset &&
         header.size == chunk.size && header.payload_checksum == chunk.checksum;
}

}  // namespace

Puller::Source& Puller::source_of(Rank peer) {
  Source& source = sources_[peer];
  source.rank = peer;
  return source;
}

void Puller::pull(const Transfer& transfer) {
  Pull& pull = pulls_[transfer.operation];
  static_cast<Transfer&>(pull) = transfer;
  pull.missing_bytes = transfer.operation->size;
  Source& source = source_of(pull.peer);
  source.missing_bytes += pull.missing_bytes;
  queue(pull, {0, pull.missing_bytes});
  open_streams(source);
}

void Puller::queue(Pull& pull, Range range) {
  Source& source = source_of(pull.peer);
  pull.ungranted.push_back(range);
  pull.ungranted_bytes += range.size;
  pull.by_urgency.unlink();
  source.by_urgency.insert(pull);
  if (!pull.by_age.is_linked()) source.by_age.push_back(pull);
  if (!source.wanting.is_linked()) wanting_.push_back(source);
}

void Puller::abort(const Operation& operation) {
  const auto found = pulls_.find(&operation);
  if (found == pulls_.end()) return;
  Pull& pull = found->second;
  pull.ending = true;
  pull.by_urgency.unlink();
  pull.by_age.unlink();
  ++pull.chunks;  // Keeps it while its streams close.
  const auto streams = source_of(pull.peer).streams;
  for (PullStream* stream : streams) {
    if (stream->carries(pull)) close(*stream);
  }
  --pull.chunks;
  release_if_done(pull);
}

void Puller::release_if_done(Pull& pull) {
  if (pull.chunks > 0 || (pull.missing_bytes > 0 && !pull.ending)) return;
  source_of(pull.peer).missing_bytes -= pull.missing_bytes;
  Operation* const operation = pull.operation;
  pulls_.erase(operation);
  host_.tell_engine([operation](BulkClient& engine) { engine.handle_released(*operation); });
}

void Puller::forget(Rank peer) {
  if (!sources_.contains(peer)) return;
  Source& source = source_of(peer);
  const auto streams = source.streams;
  for (PullStream* stream : streams) close(*stream);
  source.ticks_without_headway = source.failed_streams = 0;
}

void Puller::open_streams(Source& source) {
  if (source.dialling || source.by_age.empty()) return;
  if (!source.streams.empty()) {
    const std::uint64_t useful = 1 + source.missing_bytes / backlog_bytes_per_stream;
    if (source.streams.size() >= std::min<std::uint64_t>(useful, config_.movers) ||
        streams_.size() + dials_ >=
            std::min<std::size_t>(plenty_of_streams, config_.max_sockets / 8)) {
      return;
    }
  } else if (!make_room_for_stream()) {
    short_of_streams_ = true;
    return;
  }
  source.dialling = true;
  ++dials_;
  host_.tell_engine([rank = source.rank](BulkClient& engine) { engine.dial_bulk(rank); });
}

bool Puller::make_room_for_stream() {
  if (streams_.size() + dials_ < config_.max_sockets / 4) return true;
  for (auto& [token, stream] : streams_) {
    if (stream.in_use || source_of(stream.peer).missing_bytes > 0) continue;
    close(stream);
    return true;
  }
  return false;
}

void Puller::add_stream(Rank peer, std::unique_ptr<Connection> connection) {
  Source& source = source_of(peer);
  handle_dial_failed(peer, false);
  if (peer != config_.rank && source.streams.empty())
    window_.note_round_trip(source.share, connection->socket().round_trip());
  // Asking to be woken late is the one way to a large buffer that needs no privilege.
  connection->socket().wake_at(4 * wire::max_chunk_bytes);
  connection->socket().wake_at(1);
  connection->move_to(least_used_loop(source.streams, config_.movers, peer));
  PullStream& stream = streams_[connection->token()];
  stream.connection = std::move(connection);
  stream.peer = peer;
  source.streams.push_back(&stream);
  open_streams(source);
}

void Puller::handle_dial_failed(Rank peer, bool answered) {
  Source& source = source_of(peer);
  if (std::exchange(source.dialling, false)) --dials_;
  if (answered) source.ticks_without_headway = 0;
}

void Puller::flush_later(PullStream& stream) {
  if (!std::exchange(stream.to_flush, true)) to_flush_.push_back(stream.connection->token());
}

/// Has the mover sleep until a whole chunk is in, and gives the stream its part of the wire limit.
void Puller::tune(PullStream& stream) {
  if (stream.in_use || stream.chunks.empty()) return;
  Socket& socket = stream.connection->socket();
  const std::uint64_t bytes = stream.trickles ? 1 : stream.chunks.front().bytes_to_move();
  if (std::exchange(stream.wake_at_bytes, bytes) != bytes) socket.wake_at(bytes);

  const auto rivals = std::ranges::count_if(active_, [this](const PullStream& other) {
    return source_of(other.peer).share.counted_flights > 0;
  });
  const std::uint64_t part =
      window_.wire_limit_bytes(source_of(stream.peer).share) / std::max<std::ptrdiff_t>(rivals, 1);
  // Every time, since the kernel lifts the limit whenever it enlarges the buffer.
  socket.limit_wire_bytes(std::max<std::uint64_t>(part, config_.min_window_bytes / 2));
}

void Puller::flush_streams() {
  for (const Token token : to_flush_) {
    const auto found = streams_.find(token);
    if (found == streams_.end() || found->second.doomed) continue;
    PullStream& stream = found->second;
    stream.to_flush = false;
    if (std::exchange(stream.chunks_reported, stream.chunks_done) != stream.chunks_done) {
      wire::Frame receipt{.type = wire::FrameType::receipt, .extra = stream.chunks_done};
      wire::seal(receipt);
      stream.connection->hold(wire::bytes_of(receipt));
    }
    tune(stream);
    stream.connection->write();  // An error shows up on the reading side too.
    stream.connection->await_writable(stream.connection->holds_output());
  }
  to_flush_.clear();
}

bool Puller::handle_socket(Token token, bool readable) {
  const auto found = streams_.find(token);
  if (found == streams_.end()) return false;
  PullStream& stream = found->second;
  if (!readable) {
    flush_later(stream);
    return true;
  }
  // With nothing granted, readable can only mean closed. A grant may have raced with that.
  if (stream.chunks.empty()) {
    close(stream);
  } else {
    read_chunks(stream);
  }
  return true;
}

void Puller::read_chunks(PullStream& stream) {
  const ChunkRun run(stream.chunks, 0, stream.chunks.size());
  const Moved moved =
      move_unlocked(host_, stream, [&] { return read_run(stream.connection->socket(), run); });
  if (moved.bytes > 0) source_of(stream.peer).got_bytes = true;
  bool sound = moved.error == 0 && !stream.doomed;
  const Time now = host_.clock();
  while (sound && !stream.chunks.empty() && stream.chunks.front().bytes_to_move() == 0) {
    sound = take_chunk(stream, now);
  }
  if (!sound) return close(stream);
  flush_later(stream);
}

bool Puller::take_chunk(PullStream& stream, Time now) {
  Chunk& chunk = stream.chunks.front();
  if (!is_as_granted(chunk)) {
    window_.collapse();  // Smaller chunks stand a better chance on a path that flips bits.
    host_.tell_engine([peer = stream.peer](BulkClient& engine) { engine.note_corruption(peer); });
    return false;
  }
  auto& pull = static_cast<Pull&>(*chunk.transfer);
  Source& source = source_of(stream.peer);
  window_.arrive(chunk.flight, now);
  source.failed_streams = 0;
  stream.trickles = false;
  striping_.note_arrival(chunk.size, now, window_.window_time());
  if (stream.peer != config_.rank) {
    window_.note_round_trip(source.share, std::chrono::microseconds(chunk.header.channel));
  }
  source.ticks_without_headway = 0;
  source.missing_bytes -= chunk.size;
  pull.missing_bytes -= chunk.size;
  stream.outstanding_bytes -= chunk.size;
  ++stream.chunks_done;
  stream.chunks.pop_front();
  if (stream.chunks.empty()) stream.active.unlink();
  --pull.chunks;
  release_if_done(pull);
  return true;
}

void Puller::close(PullStream& stream) {
  Source& source = source_of(stream.peer);
  if (!std::exchange(stream.doomed, true)) {
    stream.active.unlink();
    source.streams.erase(std::ranges::find(source.streams, &stream));
    for (Chunk& chunk : stream.chunks) window_.abandon(chunk.flight);
  }
  if (stream.in_use) return;

  if (!stream.chunks.empty() && stream.chunks.front().moved_bytes > 0) ++source.failed_streams;

  // Only now is it certain that no late byte can land in these ranges.
  const auto closed = streams_.extract(stream.connection->token());
  for (const Chunk& chunk : stream.chunks) {
    auto& pull = static_cast<Pull&>(*chunk.transfer);
    --pull.chunks;
    if (!pull.ending) queue(pull, {chunk.offset, chunk.size});
    release_if_done(pull);
  }
  // A stream that never worked is replaced at the next tick, so that a bad path is not hammered.
  if (stream.chunks_done > 0) open_streams(source);
}

void Puller::handle_tick() {
  for (auto next = streams_.begin(); next != streams_.end();) {
    const Token token = next->first;
    PullStream& stream = next->second;
    const bool awaited = !stream.chunks.empty();
    if (++stream.quiet_ticks * config_.tick() >
        (awaited ? config_.redial_after() : config_.retire_after())) {
      close(stream);
    } else if (awaited && stream.quiet_ticks == 2 && !stream.doomed) {
      // The link may have slowed, so that a chunk is no longer a sensible thing to sleep through.
      stream.trickles = true;
      if (window_.is_used_only_by(source_of(stream.peer).share)) window_.collapse();
      flush_later(stream);
    }
    next = streams_.upper_bound(token);
  }

  for (auto next = sources_.begin(); next != sources_.end();) {
    Source& source = (next++)->second;
    open_streams(source);
    check_headway(source);
    if (source.missing_bytes == 0 && source.streams.empty() && !source.dialling)
      sources_.erase(source.rank);
  }
}

/// Part of a chunk is headway unless one attempt after another has come to nothing.
void Puller::check_headway(Source& source) {
  const Rank rank = source.rank;
  const bool moved = std::exchange(source.got_bytes, false) && !is_failing(source);
  if (moved) host_.tell_engine([rank](BulkClient& engine) { engine.note_bulk_moved(rank); });
  if (moved || source.missing_bytes == 0) source.ticks_without_headway = 0;

  // Waiting for this node's own window or sockets is not the sender's fault.
  const bool awaited =
      source.share.outstanding_bytes > 0 || (source.streams.empty() && source.dialling);
  if (awaited && ++source.ticks_without_headway * config_.tick() >
                     config_.peer_timeout + config_.ping_after()) {
    source.ticks_without_headway = 0;
    host_.tell_engine([rank](BulkClient& engine) { engine.handle_stall(rank); });
  }
}

}  // namespace landfall::protocol
