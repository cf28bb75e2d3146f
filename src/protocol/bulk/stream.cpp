#include "protocol/bulk/stream.hpp"

#include <algorithm>
#include <cassert>
#include <cerrno>

#include "wire/checksum.hpp"

namespace landfall::protocol {

void Chunk::add_to_checksum(std::uint64_t from, std::uint64_t length) {
  if (payload != Payload::buffer) return;
  for_each_slice(*transfer->operation, offset + from, length,
                 [this](auto slice) { checksum = wire::checksum(slice, checksum); });
}

bool Stream::carries(const Transfer& transfer) const {
  return std::ranges::find(chunks, &transfer, &Chunk::transfer) != chunks.end();
}

bool Stream::abandon_if_held_up(BulkHost& host) {
  constexpr unsigned most_ticks = 5;  // A thread that has only lost its core is back sooner.
  if (mover_replaced || ++ticks_in_use < most_ticks) return false;
  mover_replaced = host.replace_mover(connection->loop());
  if (mover_replaced) connection->socket().unwatch();
  return mover_replaced;
}

Moved move_unlocked(BulkHost& host, Stream& stream, std::size_t chunks,
                    absl::FunctionRef<Moved()> io) {
  assert(!stream.is_busy() && !stream.doomed);
  Moved moved;
  stream.in_use = true;
  stream.chunks_in_use = chunks;
  host.unlocked([&] { moved = io(); });
  stream.in_use = false;
  stream.chunks_in_use = stream.ticks_in_use = 0;
  if (moved.bytes > 0) stream.quiet_ticks = 0;
  return moved;
}

bool is_local_error(int error) { return error == EFAULT || error == ENOMEM || error == ENOBUFS; }

ChunkRun::ChunkRun(std::deque<Chunk>& chunks, std::size_t first, std::size_t last) {
  std::uint64_t bytes = 0;
  for (std::size_t i = first; i < last && chunks_.size() < 16; ++i) {
    bytes += chunks[i].bytes_to_move();
    if (bytes > wire::max_chunk_bytes && !chunks_.empty()) break;
    chunks_.push_back(&chunks[i]);
  }
}

absl::InlinedVector<iovec, 64> ChunkRun::unmoved_memory(std::span<const std::byte> filler) const {
  constexpr std::size_t max_parts = 1024;  // IOV_MAX
  absl::InlinedVector<iovec, 64> parts;
  for (Chunk* chunk : chunks_) {
    const std::uint64_t of_header =
        std::min<std::uint64_t>(chunk->moved_bytes, sizeof(wire::Frame));
    const std::uint64_t of_payload = chunk->moved_bytes - of_header;
    if (of_header < sizeof(wire::Frame)) {
      parts.push_back(iovec_of(wire::bytes_of(chunk->header).subspan(of_header)));
    }
    std::uint64_t left = chunk->size - of_payload;
    if (chunk->payload == Chunk::Payload::buffer) {
      for_each_slice(*chunk->transfer->operation, chunk->offset + of_payload, left,
                     [&](auto slice) { parts.push_back(iovec_of(slice)); });
      continue;
    }
    for (; left > 0; left -= parts.back().iov_len) {
      parts.push_back(iovec_of(filler.first(std::min<std::uint64_t>(left, filler.size()))));
    }
  }
  if (parts.size() > max_parts) parts.resize(max_parts);
  return parts;
}

}  // namespace landfall::protocol
