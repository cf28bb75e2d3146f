#include "protocol/bulk/stream.hpp"

#include <algorithm>

#include "wire/checksum.hpp"

namespace landfall::protocol {

void Chunk::add_to_checksum(std::uint64_t from, std::uint64_t length) {
  for_each_slice(*transfer->operation, offset + from, length,
                 [this](auto slice) { checksum = wire::checksum(slice, checksum); });
}

bool Stream::carries(const Transfer& transfer) const {
  return std::ranges::find(chunks, &transfer, &Chunk::transfer) != chunks.end();
}

Moved move_unlocked(BulkHost& host, Stream& stream, absl::FunctionRef<Moved()> io) {
  Moved moved;
  stream.in_use = true;
  host.unlocked([&] { moved = io(); });
  stream.in_use = false;
  if (moved.bytes > 0) stream.quiet_ticks = 0;
  return moved;
}

ChunkRun::ChunkRun(std::deque<Chunk>& chunks, std::size_t first, std::size_t last) {
  std::uint64_t bytes = 0;
  for (std::size_t i = first; i < last && chunks_.size() < 16; ++i) {
    bytes += chunks[i].bytes_to_move();
    if (bytes > wire::max_chunk_bytes && !chunks_.empty()) break;
    chunks_.push_back(&chunks[i]);
  }
}

absl::InlinedVector<iovec, 64> ChunkRun::unmoved_memory() const {
  constexpr std::size_t max_parts = 1024;  // IOV_MAX
  absl::InlinedVector<iovec, 64> parts;
  for (Chunk* chunk : chunks_) {
    const std::uint64_t of_header =
        std::min<std::uint64_t>(chunk->moved_bytes, sizeof(wire::Frame));
    const std::uint64_t of_payload = chunk->moved_bytes - of_header;
    if (of_header < sizeof(wire::Frame)) {
      parts.push_back(iovec_of(wire::bytes_of(chunk->header).subspan(of_header)));
    }
    for_each_slice(*chunk->transfer->operation, chunk->offset + of_payload,
                   chunk->size - of_payload, [&](auto slice) { parts.push_back(iovec_of(slice)); });
  }
  if (parts.size() > max_parts) parts.resize(max_parts);
  return parts;
}

}  // namespace landfall::protocol
