#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "store/messages.hpp"

namespace landfall::store {

/// One bit for each chunk of a block.
using ChunkSet = std::uint64_t;
static_assert(max_chunks == 8 * sizeof(ChunkSet));

constexpr ChunkSet only(unsigned chunk) { return ChunkSet{1} << chunk; }

void for_each_chunk(ChunkSet chunks, auto visit) {
  for (; chunks != 0; chunks &= chunks - 1) visit(static_cast<unsigned>(std::countr_zero(chunks)));
}

/// Each chunk costs three control messages, and each relay delays a block by one chunk.
inline constexpr std::size_t min_chunk_bytes = 256 << 10;

/// It follows from the size alone, so all ranks agree. An empty block has one empty chunk.
constexpr unsigned chunk_count(std::size_t block_bytes) {
  return std::clamp<std::size_t>(block_bytes / min_chunk_bytes, 1, max_chunks);
}

constexpr ChunkSet all_chunks(std::size_t block_bytes) {
  return ~ChunkSet{0} >> (max_chunks - chunk_count(block_bytes));
}

template <typename Byte>
std::span<Byte> chunk_of(std::span<Byte> block, unsigned chunk) {
  const auto start_of = [&](unsigned index) {
    return block.size() * index / chunk_count(block.size());
  };
  return block.subspan(start_of(chunk), start_of(chunk + 1) - start_of(chunk));
}

}  // namespace landfall::store
