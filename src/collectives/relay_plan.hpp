#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>

#include "landfall/types.hpp"

namespace landfall::collectives {

/// A tile's chunks are dealt in turn to this many stripes, and each stripe has a tree of its own.
inline constexpr std::size_t stripe_count = 2;

/// For each stripe, the rank that a receiver gets it from.
using Feeders = std::array<Rank, stripe_count>;

/// How a tile is cut up. It follows from the size alone, so all members agree.
///
/// Each chunk is a little longer than the one before. Links serve the message with the fewest bytes
/// left, so they then serve the earliest chunk, and no branch of a tree stalls while another runs.
class Chunking {
 public:
  explicit Chunking(std::size_t tile_bytes);

  [[nodiscard]] std::size_t chunks_in(std::size_t stripe) const;

  template <typename Byte>
  [[nodiscard]] std::span<Byte> chunk(std::span<Byte> tile, std::size_t stripe,
                                      std::size_t index) const {
    const std::size_t number = index * stripe_count + stripe;
    return tile.subspan(start_of(number), start_of(number + 1) - start_of(number));
  }

 private:
  [[nodiscard]] std::size_t start_of(std::size_t number) const;

  std::size_t tile_bytes_;
  std::size_t first_chunk_bytes_;
  std::size_t chunk_count_ = 0;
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
