#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>

#include "landfall/types.hpp"

namespace landfall::collectives {

/// A tile is cut into this many equal stripes, and each stripe has a tree of its own.
inline constexpr std::size_t stripe_count = 2;
/// Few enough to post all at once, and enough that filling the pipeline takes little of the time.
inline constexpr std::size_t max_chunks_in_stripe = 128;

/// For each stripe, the rank that a receiver gets it from.
using Feeders = std::array<Rank, stripe_count>;

/// How a tile is cut up. It follows from the size alone, so all members agree.
///
/// Each chunk is a little longer than the one before. Links serve the message with the fewest bytes
/// left, so they then serve the earliest chunk, and no branch of a tree stalls while another runs.
class Chunking {
 public:
  explicit Chunking(std::size_t tile_bytes);

  [[nodiscard]] std::size_t chunks_in(std::size_t stripe) const {
    return start_of(stripe, 0) < start_of(stripe, chunks_in_stripe_) ? chunks_in_stripe_ : 0;
  }

  template <typename Byte>
  [[nodiscard]] std::span<Byte> chunk(std::span<Byte> tile, std::size_t stripe,
                                      std::size_t index) const {
    const std::size_t start = start_of(stripe, index);
    return tile.subspan(start, start_of(stripe, index + 1) - start);
  }

 private:
  [[nodiscard]] std::size_t length_of_first(std::size_t chunks) const;
  [[nodiscard]] std::size_t start_of(std::size_t stripe, std::size_t index) const;

  std::size_t tile_bytes_;
  std::size_t first_chunk_bytes_;
  std::size_t chunks_in_stripe_ = 1;
};

/// Grows the relay trees in the order in which receivers post, so a late one is in nobody's way.
/// Each receiver relays one stripe to three others: no link carries over one and a half tiles.
class RelayPlan {
 public:
  explicit RelayPlan(Rank root) : root_(root) {}

  Feeders add(Rank receiver);
  /// Gives `receiver` nobody else to feed.
  void retire(Rank receiver);

 private:
  Rank root_;
  /// A rank appears once for each further receiver that it could feed. Nearest the root first.
  std::array<std::deque<Rank>, stripe_count> vacancies_;
};

}  // namespace landfall::collectives
