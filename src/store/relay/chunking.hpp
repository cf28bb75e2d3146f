#pragma once

#include <algorithm>
#include <bit>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <span>

#include "store/messages.hpp"

namespace landfall::store {

/// One bit for each chunk of a block.
using ChunkSet = std::bitset<max_chunks>;

inline ChunkSet only(unsigned chunk) { return ChunkSet().set(chunk); }

void for_each_chunk(ChunkSet chunks, auto visit) {
  constexpr unsigned word_bits = 64;
  for (unsigned first = 0; chunks.any(); first += word_bits, chunks >>= word_bits) {
    for (std::uint64_t word = (chunks & ChunkSet(UINT64_MAX)).to_ullong(); word != 0;
         word &= word - 1)
      visit(first + static_cast<unsigned>(std::countr_zero(word)));
  }
}

inline constexpr std::size_t min_chunk_bytes = 256 << 10;
inline constexpr std::size_t large_chunk_bytes = 1 << 20;

/// Each chunk costs three control messages, and each relay delays a block by one chunk. All ranks
/// work out the same count. An empty block has one empty chunk. A multicast's tile is not cached,
/// and is cut finer when it is small, so that its receivers can share the relaying evenly.
constexpr unsigned chunk_count(std::size_t block_bytes, bool is_cached) {
  const std::size_t fewest =
      is_cached ? 1 : std::clamp<std::size_t>(block_bytes / (32 << 10), 1, 4);
  const auto of_least_size = std::clamp<std::size_t>(block_bytes / min_chunk_bytes, fewest, 128);
  return std::clamp<std::size_t>(block_bytes / large_chunk_bytes, of_least_size, max_chunks);
}

inline ChunkSet all_chunks(unsigned count) { return ~ChunkSet() >> (max_chunks - count); }

template <typename Byte>
std::span<Byte> chunk_of(std::span<Byte> block, unsigned chunk, bool is_cached) {
  const auto start_of = [&](unsigned index) {
    return block.size() * index / chunk_count(block.size(), is_cached);
  };
  return block.subspan(start_of(chunk), start_of(chunk + 1) - start_of(chunk));
}

}  // namespace landfall::store
