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

/// Each chunk costs three control messages, and each relay delays a block by one chunk. The count
/// follows from the size alone, so all ranks agree. An empty block has one empty chunk.
constexpr unsigned chunk_count(std::size_t block_bytes) {
  const std::size_t of_least_size = std::clamp<std::size_t>(block_bytes / min_chunk_bytes, 1, 128);
  return std::clamp<std::size_t>(block_bytes / large_chunk_bytes, of_least_size, max_chunks);
}

inline ChunkSet all_chunks(std::size_t block_bytes) {
  return ~ChunkSet() >> (max_chunks - chunk_count(block_bytes));
}

template <typename Byte>
std::span<Byte> chunk_of(std::span<Byte> block, unsigned chunk) {
  const auto start_of = [&](unsigned index) {
    return block.size() * index / chunk_count(block.size());
  };
  return block.subspan(start_of(chunk), start_of(chunk + 1) - start_of(chunk));
}

}  // namespace landfall::store
