#include "common/pattern.hpp"

#include <cstring>

#include "common/random.hpp"

// ThreadSanitizer instruments the resolver of a clone, which runs before its runtime is ready.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define LANDFALL_FOR_EACH_CPU __attribute__((target_clones("avx2", "default")))
#else
#define LANDFALL_FOR_EACH_CPU
#endif

namespace landfall::common {
namespace {

using Words = std::uint64_t __attribute__((vector_size(32)));

/// Four arithmetic sequences with odd strides. No word repeats within a lane, so bytes that are
/// stale, shifted or from another block never pass.
struct Pattern {
  explicit Pattern(std::uint64_t key) {
    for (int lane = 0; lane < 4; ++lane) {
      words[lane] = key = mix(key);
      strides[lane] = (key = mix(key)) | 1;
    }
  }

  Words words{};
  Words strides{};
};

}  // namespace

LANDFALL_FOR_EACH_CPU void fill_pattern(std::span<std::byte> block, std::uint64_t key) {
  const Pattern pattern(key);
  Words words = pattern.words;
  const std::size_t whole = block.size() - block.size() % sizeof(Words);
#pragma GCC unroll 4
  for (std::size_t at = 0; at < whole; at += sizeof(Words)) {
    std::memcpy(&block[at], &words, sizeof(Words));
    words += pattern.strides;
  }
  const Words last = words;
  if (whole < block.size()) std::memcpy(&block[whole], &last, block.size() - whole);
}

LANDFALL_FOR_EACH_CPU bool is_pattern(std::span<const std::byte> block, std::uint64_t key) {
  const Pattern pattern(key);
  Words words = pattern.words;
  Words wrong{};
  const std::size_t whole = block.size() - block.size() % sizeof(Words);
#pragma GCC unroll 4
  for (std::size_t at = 0; at < whole; at += sizeof(Words)) {
    Words found;
    std::memcpy(&found, &block[at], sizeof(Words));
    wrong |= found ^ words;
    words += pattern.strides;
  }
  const Words last = words;
  if (whole < block.size() && std::memcmp(&block[whole], &last, block.size() - whole) != 0) {
    return false;
  }
  return (wrong[0] | wrong[1] | wrong[2] | wrong[3]) == 0;
}

}  // namespace landfall::common
