#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <deque>
#include <memory>

#include "protocol/base/connection.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/bulk/bulk_host.hpp"
#include "protocol/bulk/window.hpp"

namespace landfall::protocol {

/// Less is served sooner: the higher priority, then the fewer bytes left.
struct Urgency {
  std::int64_t negated_priority = 0;
  std::uint64_t bytes_left = 0;
  std::uint64_t message_bytes = 0;

  auto operator<=>(const Urgency&) const = default;
  /// More urgent by enough to be worth interrupting `other` for.
  [[nodiscard]] bool outranks(const Urgency& other) const {
    return Urgency{negated_priority, 4 * message_bytes} < other;
  }
};

/// One chunk in this many goes to whoever has waited longest, so that nothing starves.
inline constexpr std::uint64_t fairness_period = 16;

/// A message whose buffer the movers may touch, until they tell the engine that they let go.
struct Transfer {
  Operation* operation = nullptr;
  std::uint64_t message_id = 0;
  Rank peer = 0;
  std::int32_t priority = 0;
  std::uint32_t chunks = 0;  ///< That sit in a stream.
  bool ending = false;
};

struct Chunk {
  Transfer* transfer = nullptr;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  Urgency urgency{};
  Window::Flight flight{};

  // Only the stream's own mover touches these, so it needs no lock for them.
  wire::Frame header{};
  std::uint64_t moved_bytes = 0;  ///< The header's included.
  std::uint32_t checksum = 0;

  [[nodiscard]] std::uint64_t bytes_to_move() const { return sizeof header + size - moved_bytes; }
  /// Continues `checksum` over these bytes of the payload.
  void add_to_checksum(std::uint64_t from, std::uint64_t length);
};

/// One bulk connection. Chunks travel in the order of their grants, so both ends know where every
/// byte belongs before it moves, and one system call can span several chunks.
struct Stream {
  std::unique_ptr<Connection> connection;
  Rank peer = 0;
  std::deque<Chunk> chunks{};
  std::uint32_t chunks_done = 0;  ///< Since the connection began.
  unsigned quiet_ticks = 0;
  bool in_use = false;  ///< Its mover is working on it outside the lock.
  bool doomed = false;  ///< Close it as soon as it is not in use.

  [[nodiscard]] bool carries(const Transfer& transfer) const;
};

/// The chunks for one read or write: few enough to stay in cache between copy and checksum.
class ChunkRun {
 public:
  /// Takes from `chunks[first]` up to, but not including, `chunks[last]`.
  ChunkRun(std::deque<Chunk>& chunks, std::size_t first, std::size_t last);

  [[nodiscard]] std::span<Chunk* const> chunks() const { return chunks_; }
  [[nodiscard]] absl::InlinedVector<iovec, 64> unmoved_memory() const;

 private:
  absl::InlinedVector<Chunk*, 16> chunks_;
};

/// Runs `io` on the stream outside the lock.
Moved move_unlocked(BulkHost& host, Stream& stream, absl::FunctionRef<Moved()> io);

/// The mover with the fewest of `streams`, starting the search at a place that depends on `seed`.
template <typename Streams>
LoopIndex least_used_loop(const Streams& streams, unsigned movers, std::size_t seed) {
  const auto load = [&](LoopIndex loop) {
    return std::ranges::count(streams, loop,
                              [](auto* stream) { return stream->connection->loop(); });
  };
  LoopIndex best = 1 + seed % movers;
  for (unsigned i = 1; i < movers; ++i) {
    const LoopIndex loop = 1 + (seed + i) % movers;
    if (load(loop) < load(best)) best = loop;
  }
  return best;
}

}  // namespace landfall::protocol
