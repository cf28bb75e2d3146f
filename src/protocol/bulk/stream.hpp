#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>

#include "protocol/base/connection.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/bulk/bulk_host.hpp"
#include "protocol/bulk/urgency.hpp"
#include "protocol/bulk/window.hpp"

namespace landfall::protocol {

/// One chunk in this many goes to whoever has waited longest, so that nothing starves.
inline constexpr std::uint64_t fairness_period = 16;

/// Granted and not yet known to have arrived. It bounds what a receiver can make a sender hold.
inline constexpr std::size_t max_chunks_per_stream = 1024;

/// For each of pulling and supplying.
inline std::size_t most_streams(const Config& config) { return config.sockets.data / 4; }

/// A message whose buffer the movers may touch, until they tell the engine that they let go.
struct Transfer {
  Operation* operation = nullptr;
  std::uint64_t message_id = 0;
  Rank peer = 0;
  std::int32_t priority = 0;
  std::uint32_t origin = 0;  ///< Where a receive's first byte lies in what its sender has exposed.
  std::uint32_t users = 0;   ///< Chunks that sit in a stream, and detached checks.
  /// A check may still write to its range, so no new chunk touches the buffer until these are over.
  std::uint32_t detached_checks = 0;
  BadBuffer bad_buffer = BadBuffer::none;
  bool ending = false;
  bool was_set_aside = false;  ///< Only once, since its pages may never seem resident.

  [[nodiscard]] bool is_available() const {
    return !ending && detached_checks == 0 && bad_buffer == BadBuffer::none;
  }
};

struct Chunk {
  /// Where its payload comes from or goes to. A chunk whose buffer is not available travels all the
  /// same, as filler, so that those behind it need neither wait nor find another stream.
  enum class Payload : std::uint8_t { undecided, buffer, filler };

  Transfer* transfer = nullptr;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  Urgency urgency{};
  Window::Flight flight{};
  std::uint64_t end_in_stream = 0;  ///< Once its sender has written it.

  // Only the stream's own mover touches these, so it needs no lock for them.
  Payload payload = Payload::undecided;
  wire::Frame header{};
  std::uint64_t moved_bytes = 0;  ///< The header's included.
  std::uint32_t checksum = 0;

  /// Its messages wait for each other, and the next ones for them. So sharing a call with a second
  /// costs a stream more time than it saves. See journal/rate-and-recalls.md.
  [[nodiscard]] bool is_of_a_bundle() const {
    return transfer != nullptr && transfer->operation->is_bundle;
  }
  [[nodiscard]] std::uint64_t bytes_to_move() const { return sizeof header + size - moved_bytes; }
  [[nodiscard]] std::uint64_t moved_payload_bytes() const {
    return moved_bytes - std::min<std::uint64_t>(moved_bytes, sizeof header);
  }
  [[nodiscard]] std::uint64_t unmoved_payload_bytes() const { return size - moved_payload_bytes(); }
  /// Counts up to `bytes` more as moved, and returns how many.
  std::uint64_t advance(std::uint64_t bytes) {
    bytes = std::min(bytes, bytes_to_move());
    moved_bytes += bytes;
    return bytes;
  }
  /// Sets `checksum` from the send's buffer. False if that has gone bad.
  [[nodiscard]] bool take_checksum();
};

/// Counts the peers of some streams, up to as many as a window can be spread over.
class PeerCount {
 public:
  void add(Rank peer) {
    if (!is_full() && std::ranges::count(peers_, peer) == 0) peers_.push_back(peer);
  }
  [[nodiscard]] std::uint32_t count() const { return peers_.size(); }
  [[nodiscard]] bool is_full() const { return count() == Window::most_spread; }

 private:
  absl::InlinedVector<Rank, Window::most_spread> peers_;
};

struct PageCheck;

/// One bulk connection. Chunks travel in the order of their grants, so both ends know where every
/// byte belongs before it moves, and one system call can span several chunks.
struct Stream {
  std::unique_ptr<Connection> connection;
  Rank peer = 0;
  std::deque<Chunk> chunks{};
  std::uint32_t chunks_done = 0;  ///< Since the connection began.
  unsigned quiet_ticks = 0;
  PageCheck* page_check = nullptr;
  /// Its mover is reading or writing outside the lock. Nobody else may call the socket, since the
  /// call would wait for the socket's own lock.
  bool in_use = false;
  std::size_t chunks_in_use = 0;  ///< That call reaches none after so many.
  unsigned ticks_in_use = 0;
  bool mover_replaced = false;
  bool doomed = false;  ///< Close it as soon as it is not in use.

  [[nodiscard]] bool is_busy() const { return in_use || page_check != nullptr; }
  [[nodiscard]] bool carries(const Transfer& transfer) const;
  /// For each tick while it is in use. True once, if the call is held up, as by a page that went
  /// away after its check. The loop then has another thread, and the stream is to be closed.
  bool abandon_if_held_up(BulkHost& host);
};

/// The chunks for one read or write: few enough to stay in cache between copy and checksum.
class ChunkRun {
 public:
  /// Takes from `chunks[first]` up to, but not including, `chunks[last]`.
  ChunkRun(std::deque<Chunk>& chunks, std::size_t first, std::size_t last);

  [[nodiscard]] std::span<Chunk* const> chunks() const { return chunks_; }
  /// `filler` is repeated as often as needed.
  [[nodiscard]] absl::InlinedVector<iovec, 64> unmoved_memory(
      std::span<const std::byte> filler) const;
  /// Reads what has come into the receives' buffers, and checksums it. A bad one gives EFAULT.
  [[nodiscard]] Moved read(Socket& socket, bool trusts_buffers) const;

 private:
  [[nodiscard]] Moved read_in_place(Socket& socket) const;
  /// It costs a further copy, but the checksum does not depend on what the buffers do.
  [[nodiscard]] Moved read_aside(Socket& socket) const;

  absl::InlinedVector<Chunk*, 16> chunks_;
};

inline constexpr std::size_t filler_bytes = 16 << 10;

/// Runs `io` on the stream, and on no more than its first `chunks`, outside the lock.
Moved move_unlocked(BulkHost& host, Stream& stream, std::size_t chunks,
                    absl::FunctionRef<Moved()> io);

/// Whether a socket's error comes from this machine's memory, and says nothing of the path.
bool is_local_error(int error);

/// Chooses the mover for each new stream of one direction.
///
/// A peer's first stream carries most of its bytes. Those go to the movers in turn, and the other
/// direction begins halfway round. So a few busy peers seldom share a mover, whatever their ranks.
class MoverDealer {
 public:
  enum class Way : std::uint8_t { in, out };

  MoverDealer(unsigned movers, Way way)
      : movers_(movers), dealt_(way == Way::in ? 0 : movers / 2) {}

  /// For a peer that has those `streams`. A further one goes where it has the fewest.
  LoopIndex choose(const auto& streams) {
    if (streams.empty()) return 1 + dealt_++ % movers_;
    const auto loop_of = [](const Stream* stream) { return stream->connection->loop(); };
    const auto load = [&](LoopIndex loop) { return std::ranges::count(streams, loop, loop_of); };
    LoopIndex best = loop_of(streams.front());
    for (unsigned i = 0; i < movers_; ++i) {
      const LoopIndex loop = 1 + (loop_of(streams.front()) + i) % movers_;
      if (load(loop) < load(best)) best = loop;
    }
    return best;
  }

 private:
  unsigned movers_;
  unsigned dealt_;
};

}  // namespace landfall::protocol
