// The Supplier's messages and streams: taking grants, writing and closing.

#include "protocol/bulk/supplier.hpp"

#include <algorithm>
#include <array>

namespace landfall::protocol {
namespace {

/// A grant is answered after this long whatever the window says, or silence would look like a
/// stall.
constexpr unsigned max_ticks_waited = 3;

/// Checksums each new chunk, which also brings it into cache for the kernel's copy.
Moved write_run(Socket& socket, const ChunkRun& run, Duration round_trip) {
  for (Chunk* chunk : run.chunks()) {
    if (chunk->header.type == wire::FrameType::chunk) continue;
    chunk->add_to_checksum(0, chunk->size);
    chunk->header = {.type = wire::FrameType::chunk,
                     .channel = static_cast<std::uint32_t>(round_trip / 1us),
                     .tag = chunk->offset,
                     .id = chunk->transfer->message_id,
                     .size = chunk->size,
                     .payload_checksum = chunk->checksum};
    wire::seal(chunk->header);
  }
  const Moved moved = socket.write(run.unmoved_memory());
  std::uint64_t left = moved.bytes;
  for (Chunk* chunk : run.chunks()) {
    const std::uint64_t taken = std::min(left, chunk->bytes_to_move());
    chunk->moved_bytes += taken;
    left -= taken;
  }
  return moved;
}

}  // namespace

bool Supplier::SupplyStream::must_close() const {
  return doomed || std::ranges::any_of(chunks, [](const Chunk& chunk) {
           return chunk.transfer != nullptr && chunk.transfer->ending;
         });
}

void Supplier::withdraw(std::uint64_t message_id) {
  Transfer& transfer = exposed_.at(message_id);
  transfer.ending = true;
  ++transfer.chunks;  // Keeps it while its streams close.
  if (transfer.chunks > 1 && receivers_.contains(transfer.peer)) {
    const auto streams = receivers_[transfer.peer].streams;
    for (SupplyStream* stream : streams) {
      // A confirmation can overtake the return of the write that earned it.
      if (!stream->in_use && stream->carries(transfer)) close(*stream);
    }
  }
  --transfer.chunks;
  release_if_done(transfer);
}

void Supplier::release_if_done(Transfer& transfer) {
  if (!transfer.ending || transfer.chunks > 0) return;
  Operation* const operation = transfer.operation;
  exposed_.erase(std::uint64_t{transfer.message_id});
  host_.tell_engine([operation](BulkClient& engine) { engine.handle_released(*operation); });
}

void Supplier::forget(Rank peer) {
  if (!receivers_.contains(peer)) return;
  const auto streams = receivers_[peer].streams;
  for (SupplyStream* stream : streams) close(*stream);
}

void Supplier::add_stream(Rank peer, std::unique_ptr<Connection> connection) {
  shed_streams();
  Receiver& receiver = receivers_[peer];

  connection->move_to(least_used_loop(receiver.streams, config_.movers, peer + 1));
  SupplyStream& stream = streams_[connection->token()];
  stream.connection = std::move(connection);
  stream.peer = peer;
  receiver.streams.push_back(&stream);
}

/// Short of sockets, receivers take turns: idle streams go first, then any that have been served.
void Supplier::shed_streams() {
  while (streams_.size() >= config_.max_sockets / 4) {
    SupplyStream* victim = nullptr;
    for (auto& [token, stream] : streams_) {
      if (stream.in_use || (stream.chunks_done == 0 && stream.quiet_ticks <= max_ticks_waited))
        continue;
      if (victim == nullptr || (stream.chunks.empty() && !victim->chunks.empty())) victim = &stream;
    }
    if (victim == nullptr) return;
    close(*victim);
  }
}

void Supplier::handle_socket(Token token, bool readable, bool writable) {
  const auto found = streams_.find(token);
  if (found == streams_.end()) return;
  SupplyStream& stream = found->second;
  if (writable) {
    stream.blocked = false;
    requeue(stream);
  }
  if (readable) read_grants(stream);
}

void Supplier::read_grants(SupplyStream& stream) {
  std::array<std::byte, 128 * sizeof(wire::Frame)> scratch;
  std::span<const std::byte> bytes;
  const Moved moved =
      move_unlocked(host_, stream, [&] { return stream.connection->read(scratch, bytes); });

  bool sound = moved.error == 0 && !stream.must_close();
  const Time now = host_.clock();
  for (; sound && bytes.size() >= sizeof(wire::Frame); bytes = bytes.subspan(sizeof(wire::Frame))) {
    sound = take(stream, wire::load<wire::Frame>(bytes), now);
  }
  if (!sound) return close(stream);
  stream.connection->keep(bytes);
  stream.quiet_ticks = 0;
  requeue(stream);
}

bool Supplier::take(SupplyStream& stream, const wire::Frame& frame, Time now) {
  const std::uint32_t arrived = frame.extra - stream.chunks_done;
  if (!wire::is_intact(frame) || arrived > stream.written) return false;
  for (std::uint32_t i = 0; i < arrived; ++i) {
    window_.arrive(stream.chunks.front().flight, now);
    stream.chunks.pop_front();
  }
  stream.chunks_done += arrived;
  stream.written -= arrived;
  stream.admitted -= arrived;
  if (frame.type == wire::FrameType::receipt) return true;

  // A grant for a withdrawn message ends the stream. The receiver hears why from the engine.
  const auto found = exposed_.find(frame.id);
  if (frame.type != wire::FrameType::grant || found == exposed_.end()) return false;
  Transfer& transfer = found->second;
  if (transfer.ending || transfer.peer != stream.peer || frame.size > wire::max_chunk_bytes ||
      frame.tag > transfer.operation->size || frame.size > transfer.operation->size - frame.tag) {
    return false;
  }
  ++transfer.chunks;
  Chunk& chunk = stream.chunks.emplace_back();
  chunk.transfer = &transfer;
  chunk.offset = frame.tag;
  chunk.size = frame.size;
  chunk.urgency = {-std::int64_t{frame.priority}, transfer.operation->size - chunk.offset,
                   transfer.operation->size};
  return true;
}

void Supplier::requeue(SupplyStream& stream) {
  if (stream.written == stream.admitted) {
    stream.active.unlink();
  } else if (!stream.active.is_linked()) {
    active_.push_back(stream);
  }
  if (stream.written == stream.admitted || stream.blocked || stream.yielding) {
    stream.writing.unlink();
  } else if (!stream.writing.is_linked()) {
    writing_.push_back(stream);
  }
  if (stream.admitted == stream.chunks.size()) {
    stream.waiting.unlink();
  } else if (!stream.waiting.is_linked()) {
    waiting_.push_back(stream);
  }
  for (std::size_t i = stream.written; i < stream.chunks.size(); ++i) {
    const Urgency urgency = stream.chunks[i].urgency;
    stream.urgency = i == stream.written ? urgency : std::min(stream.urgency, urgency);
  }
}

bool Supplier::write_some(LoopIndex loop) {
  const auto found =
      std::ranges::find(writing_, loop, [](auto& stream) { return stream.connection->loop(); });
  if (found == writing_.end()) return false;
  SupplyStream& stream = *found;

  const Time now = host_.clock();
  if (yields_until(stream) > now) {
    stream.yielding = true;
    stream.connection->await_writable(false);
    requeue(stream);
    return true;
  }

  const ChunkRun run(stream.chunks, stream.written, stream.admitted);
  Socket& socket = stream.connection->socket();
  tune(stream, now);
  const Duration round_trip = stream.round_trip;
  const Moved moved =
      move_unlocked(host_, stream, [&] { return write_run(socket, run, round_trip); });
  note_written(stream, moved.bytes, now);

  for (Chunk* chunk : run.chunks()) {
    if (chunk->bytes_to_move() > 0) break;
    ++stream.written;
    Transfer& transfer = *std::exchange(chunk->transfer, nullptr);
    --transfer.chunks;
    release_if_done(transfer);
  }
  if (moved.error != 0 || stream.must_close()) {
    close(stream);
    return true;
  }
  stream.blocked = run.chunks().back()->bytes_to_move() > 0;
  if (stream.blocked || stream.written == stream.admitted)
    stream.connection->await_writable(stream.blocked);
  stream.writing.unlink();
  requeue(stream);
  return true;
}

void Supplier::close(SupplyStream& stream) {
  if (!std::exchange(stream.doomed, true)) {
    for (Chunk& chunk : stream.chunks) window_.abandon(chunk.flight);
    stream.waiting.unlink();
    stream.writing.unlink();
    stream.active.unlink();
    auto& streams = receivers_[stream.peer].streams;
    streams.erase(std::ranges::find(streams, &stream));
    if (streams.empty()) receivers_.erase(stream.peer);
  }
  if (stream.in_use) return;

  const auto closed = streams_.extract(stream.connection->token());
  for (const Chunk& chunk : stream.chunks) {
    if (chunk.transfer == nullptr) continue;
    --chunk.transfer->chunks;
    release_if_done(*chunk.transfer);
  }
}

/// On a very slow link, pings and receipts queue behind chunks, and only TCP shows that they move.
void Supplier::note_trickle(SupplyStream& stream) {
  const std::uint64_t bytes = stream.connection->socket().acknowledged_bytes();
  if (std::exchange(stream.acknowledged_bytes, bytes) == bytes) return;
  stream.quiet_ticks = 0;
  host_.tell_engine([rank = stream.peer](BulkClient& engine) { engine.note_bulk_moved(rank); });
}

void Supplier::handle_tick() {
  shed_streams();
  for (auto next = streams_.begin(); next != streams_.end();) {
    SupplyStream& stream = (next++)->second;
    if (stream.admitted > 0) note_trickle(stream);
    if (++stream.quiet_ticks > 2 * config_.retire_after() / config_.tick()) {
      close(stream);  // The receiver gave this one up long ago, and its close did not get through.
    } else if (stream.waiting.is_linked() && ++stream.ticks_waited >= max_ticks_waited) {
      admit_chunk(stream, host_.clock(), control_loop);
    }
  }
}

}  // namespace landfall::protocol
