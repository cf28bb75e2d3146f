#pragma once

#include <deque>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "bench/harness/payload.hpp"
#include "bench/harness/session.hpp"

namespace landfall::bench::fat {

/// Moves one tile at a time in each direction. Both calls block.
struct TilePath {
  std::function<void(std::span<const std::byte>)> send;
  std::function<void(std::span<std::byte>)> receive;
};
using FindTilePath = std::function<TilePath(Rank peer, unsigned size_index)>;

/// On the system under test.
FindTilePath tiles_by_messages(Session& session);

/// Tiles that flow both ways between rank 0 and its last neighbours, at `--tile-rate` in all. Tiles
/// of the whole `--tile-bytes`, and of a 4th, a 16th and a 64th of it, take turns.
///
/// Each size has a thread for each direction, so that checking a tile holds up nothing else.
class TileStreams {
 public:
  static constexpr unsigned sizes = 4;

  TileStreams(Session& session, const FindTilePath& find_path);

  void start(std::int64_t from_ns, std::int64_t until_ns);
  /// Waits for the last tiles. On rank 0, returns the Gbit/s that were kept up in the slower
  /// direction. Every rank calls it.
  double finish();

 private:
  struct Stream {
    Stream(Rank peer, TilePath path, std::size_t bytes, double phase)
        : peer(peer), path(std::move(path)), out(1, bytes), in(1, bytes), phase(phase) {}

    Rank peer;
    TilePath path;
    Buffers out;
    Buffers in;
    double phase;  ///< The share of the period after which its tile is due.
    std::uint64_t due_bytes = 0;
    std::uint64_t begun_bytes = 0;
  };

  void send(Stream& stream, std::int64_t from_ns, std::int64_t until_ns) const;

  Session& session_;
  double period_ns_ = 0;
  std::deque<Stream> streams_;
  std::vector<std::jthread> threads_;
};

}  // namespace landfall::bench::fat
