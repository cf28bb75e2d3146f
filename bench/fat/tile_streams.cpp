#include "bench/fat/tile_streams.hpp"

#include <algorithm>
#include <stdexcept>

namespace landfall::bench::fat {
namespace {

constexpr Rank most_peers = 4;
/// As a tile's sequence number, it ends the stream.
constexpr std::uint64_t last_tile = UINT64_MAX;

void wait_for(const auto& post) {
  Countdown done(1);
  post([&done](const Completion& completion) {
    if (!completion.ok()) give_up(completion.error.message);
    done.arrive();
  });
  done.wait();
}

/// Any failure ends the process, since a stream's thread has nobody to tell.
std::jthread start_thread(std::function<void()> body) {
  return std::jthread([body = std::move(body)] {
    try {
      body();
    } catch (const std::exception& error) {
      give_up(error.what());
    }
  });
}

void receive_all(const TilePath& path, std::span<std::byte> buffer, Rank source) {
  for (std::uint64_t expected = 0;; ++expected) {
    path.receive(buffer);
    const std::uint64_t sequence = verify(buffer, source).sequence;
    if (sequence == last_tile) return;
    if (sequence != expected) throw std::runtime_error("a tile was lost or repeated");
  }
}

}  // namespace

FindTilePath tiles_by_messages(Session& session) {
  constexpr std::int32_t priority = -1;
  return [&job = session.messenger()](Rank peer, unsigned size_index) {
    const Tag tag = tags::flow + size_index;
    return TilePath{
        [&job, peer, tag](std::span<const std::byte> tile) {
          wait_for([&](Callback then) { job.send(peer, tag, tile, priority, std::move(then)); });
        },
        [&job, peer, tag](std::span<std::byte> tile) {
          wait_for([&](Callback then) { job.receive(peer, tag, tile, priority, std::move(then)); });
        }};
  };
}

TileStreams::TileStreams(Session& session, const FindTilePath& find_path) : session_(session) {
  const Parameters& p = session.parameters();
  if (p.tile_bits_per_second() == 0) return;
  const auto size = [&](unsigned index) {
    return std::max<std::uint64_t>(p.tile_bytes >> 2 * index, sizeof(Stamp));
  };
  const Rank peers = std::min(p.senders, most_peers);
  std::uint64_t cycle_bytes = 0;
  for (unsigned index = 0; index < sizes; ++index) cycle_bytes += peers * size(index);
  period_ns_ =
      static_cast<double>(cycle_bytes) * 8e9 / static_cast<double>(p.tile_bits_per_second());

  std::uint64_t bytes_before = 0;
  for (Rank neighbour = p.senders - peers + 1; neighbour <= p.senders; ++neighbour) {
    for (unsigned index = 0; index < sizes; bytes_before += size(index++)) {
      if (session.rank() != 0 && session.rank() != neighbour) continue;
      const Rank peer = session.rank() == 0 ? neighbour : 0;
      streams_.emplace_back(peer, find_path(peer, index), size(index),
                            static_cast<double>(bytes_before) / static_cast<double>(cycle_bytes));
      streams_.back().out.fill(session.rank());
    }
  }
}

void TileStreams::start(std::int64_t from_ns, std::int64_t until_ns) {
  for (Stream& stream : streams_) {
    threads_.push_back(start_thread([=, this, &stream] { send(stream, from_ns, until_ns); }));
    threads_.push_back(
        start_thread([&stream] { receive_all(stream.path, stream.in[0], stream.peer); }));
  }
}

/// A stream that falls behind begins fewer tiles than were due.
void TileStreams::send(Stream& stream, std::int64_t from_ns, std::int64_t until_ns) const {
  for (std::uint64_t sequence = 0;; ++sequence) {
    const double periods = static_cast<double>(sequence) + stream.phase;
    const std::int64_t due_ns = from_ns + static_cast<std::int64_t>(periods * period_ns_);
    if (due_ns >= until_ns) break;
    stream.due_bytes += stream.out[0].size();
    if (session_.now_ns() >= until_ns) continue;
    session_.sleep_until(due_ns);
    stream.begun_bytes += stream.out[0].size();
    stream.path.send(stream.out.stamped({.sequence = sequence}));
  }
  session_.sleep_until(until_ns);
  stream.path.send(stream.out.stamped({.sequence = last_tile}));
}

double TileStreams::finish() {
  threads_.clear();
  double due = 0;
  double begun = 0;
  for (const Stream& stream : streams_) {
    due += static_cast<double>(stream.due_bytes);
    begun += static_cast<double>(stream.begun_bytes);
  }
  const double both_ways =
      session_.team().reduce(begun, [](double& sum, double more) { sum += more; });
  if (due == 0) return 0;
  const double offered_gbit_s =
      static_cast<double>(session_.parameters().tile_bits_per_second()) / 1e9;
  return offered_gbit_s * std::min(begun, both_ways - begun) / due;
}

}  // namespace landfall::bench::fat
