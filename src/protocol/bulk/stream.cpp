#include "protocol/bulk/stream.hpp"

#include <algorithm>
#include <array>
#include <cassert>
#include <cerrno>

#include "memory/overlapping_writes.hpp"
#include "wire/checksum.hpp"

namespace landfall::protocol {

bool Chunk::take_checksum() {
  return payload != Payload::buffer ||
         add_to_checksum(*transfer->operation, offset, size, checksum);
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
    bytes += chunks[i].unmoved_payload_bytes();
    const std::uint64_t most_bytes = wire::max_chunk_bytes / (chunks[i].is_of_a_bundle() ? 2 : 1);
    if (bytes > most_bytes && !chunks_.empty()) break;
    chunks_.push_back(&chunks[i]);
  }
}

Moved ChunkRun::read(Socket& socket, bool trusts_buffers) const {
  // The pieces of a list may overlap, and the kernel is slow over short ones.
  const auto is_no_list = [](const Chunk* chunk) {
    if (chunk->payload != Chunk::Payload::buffer) return false;
    const Operation& receive = *chunk->transfer->operation;
    return receive.pieces.size() == 1 || receive.is_bundle;
  };
  return trusts_buffers && std::ranges::all_of(chunks_, is_no_list) ? read_in_place(socket)
                                                                    : read_aside(socket);
}

Moved ChunkRun::read_in_place(Socket& socket) const {
  const Moved moved = socket.read(unmoved_memory({}));
  std::uint64_t left = moved.bytes;
  for (Chunk* chunk : chunks_) {
    const std::uint64_t from = chunk->moved_payload_bytes();
    left -= chunk->advance(left);
    if (!add_to_checksum(*chunk->transfer->operation, chunk->offset + from,
                         chunk->moved_payload_bytes() - from, chunk->checksum)) {
      return {.error = EFAULT};
    }
  }
  return moved;
}

Moved ChunkRun::read_aside(Socket& socket) const {
  std::array<std::byte, sizeof(wire::Frame) + wire::max_chunk_bytes> space;
  std::uint64_t wanted = 0;
  for (const Chunk* chunk : chunks_) wanted += chunk->bytes_to_move();
  const iovec into{space.data(), std::min<std::uint64_t>(wanted, space.size())};
  const Moved moved = socket.read({&into, 1});

  auto left = std::span(space).first(moved.bytes);
  for (Chunk* chunk : chunks_) {
    const auto take = [&](std::uint64_t most) {
      const auto taken = left.first(chunk->advance(std::min<std::uint64_t>(left.size(), most)));
      left = left.subspan(taken.size());
      return taken;
    };
    if (chunk->moved_bytes < sizeof(wire::Frame)) {
      const auto missing = wire::writable_bytes_of(chunk->header).subspan(chunk->moved_bytes);
      std::ranges::copy(take(missing.size()), missing.begin());
    }
    if (left.empty()) break;
    const std::uint64_t offset = chunk->offset + chunk->moved_payload_bytes();
    const auto payload = take(chunk->bytes_to_move());
    if (chunk->payload != Chunk::Payload::buffer) continue;
    chunk->checksum = wire::checksum(payload, chunk->checksum);
    const memory::OverlappingWrites allowed;
    if (!copy_into(*chunk->transfer->operation, payload, offset)) return {.error = EFAULT};
  }
  return moved;
}

absl::InlinedVector<iovec, 64> ChunkRun::unmoved_memory(std::span<const std::byte> filler) const {
  constexpr std::size_t max_parts = 1024;  // IOV_MAX
  absl::InlinedVector<iovec, 64> parts;
  for (Chunk* chunk : chunks_) {
    const std::uint64_t of_payload = chunk->moved_payload_bytes();
    const std::uint64_t of_header = chunk->moved_bytes - of_payload;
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
