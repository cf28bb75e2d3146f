// One rank of a closed-loop load in which a few peers and tags are far busier than the rest.
// Both ends derive each message's tag, size and bytes from its number and its sender's generation,
// so a wrong order, a repeat or an old incarnation's message shows as wrong bytes. Beside that, a
// thread sends 4 KiB records at two priorities.
// Usage: load_uneven FILE, where FILE gets a `Failure` for each transfer that fails.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <landfall/landfall.hpp>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "common/random.hpp"
#include "harness/program.hpp"

namespace landfall::scenario {
namespace {

using common::mix;

const double depth = setting("DEPTH", 50'000);  // Sends and receives in flight, together.
const double largest_bytes = setting("LARGEST", 256 * mib);
const double skew = setting("SKEW", 1);  // The exponent of Zipf's law, for peers.
const double block_share = setting("BLOCK_SHARE", 0.01);
const double tile_share = setting("TILE_SHARE", 0.0003);
const double receive_room_bytes = setting("ROOM", 2e9);
const double sends_per_second = setting("RATE", 0);  // 0: no pacing.
const u64 ms_between_records = setting("RECORD_MS", 1);
constexpr double tags = 10'000;
constexpr Tag record_tag = 1ULL << 62;

struct Failure {
  double posted_at;
  double failed_at;
  u32 peer;
  u32 is_send;
};

struct Shape {
  u64 number;
  Tag tag;
  std::size_t size;
  const char* bytes;
  double posted_at = now();
};

/// The traffic with one peer, in one direction.
struct Direction {
  u64 next = 0;
  u64 pending = 0;
  u64 pending_bytes = 0;
  u64 window = 0;
  std::unordered_map<Tag, u64> next_by_tag;
};

struct Peer {
  Direction out;
  Direction in;
  bool is_up = true;
  bool is_unheard = true;  ///< In this session.
  u64 records = 0;         ///< That it has had from there, of the higher priority.
  u64 session = 0;
  u64 generation = 0;
  double session_began_at = 0;
  double share = 0;  ///< Of this rank's sends.
};

std::vector<u64> pattern;
std::vector<Peer> peers;
std::mutex is_up_mutex;  // The thread that sends records reads `is_up`. The worker has the rest.
const Node* node;
std::FILE* failures;

Shape shape_of(Rank from, Rank to, u64 generation, u64 number) {
  const u64 hash = mix(mix(mix(1) + from * 65536 + to) + number);
  const auto fraction = [](u64 bits) { return (bits >> 11) * 0x1p-53; };
  const auto between = [&](double least, double most) {
    return std::min(largest_bytes, least * std::pow(most / least, fraction(mix(hash + 1))));
  };
  const double kind = fraction(hash);
  const double size = kind < tile_share    ? between(4 * mib, 400 * mib)
                      : kind < block_share ? between(128 * kib, 4 * mib)
                      : kind < 0.1         ? between(4 * kib, 128 * kib)
                                           : 4 * kib;
  return {number, Tag(std::pow(tags + 1, fraction(mix(hash + 2)))), std::size_t(size),
          reinterpret_cast<const char*>(pattern.data()) + mix(hash + 3 + generation) % (8 * mib)};
}

void set_up(Peer& peer, bool is_up) {
  const std::lock_guard lock(is_up_mutex);
  peer.is_up = is_up;
}

void fill_windows(Rank rank);

void finish(Rank rank, Direction& way, u64 session, const Shape& shape, const Completion& done) {
  Peer& peer = peers[rank];
  --way.pending;
  way.pending_bytes -= shape.size;
  const double time = seconds_of(done.ready_at);
  if (!done.ok()) {
    const Failure failure{shape.posted_at, time, rank, &way == &peer.out};
    std::fwrite(&failure, sizeof failure, 1, failures);
  }
  if (session != peer.session) {
    return log_at(time, "{} {} {}", done.ok() ? "WRONG" : "leftover", rank, done.error.message);
  }
  if (!done.ok()) return set_up(peer, false);
  if (std::exchange(way.next_by_tag[shape.tag], shape.number + 1) > shape.number) {
    log_line("WRONG {} order", rank);
  }
  fill_windows(rank);
}

void check_arrival(Rank rank, const Shape& shape, const char* bytes, const Completion& done) {
  Peer& peer = peers[rank];
  const auto differs = [&](std::size_t size) {
    const Shape sent = shape_of(rank, node->rank(), peer.generation, shape.number);
    return std::memcmp(bytes, sent.bytes, size) != 0;
  };
  // No event tells a replacement the generations of its peers, so their first messages must.
  if (peer.is_unheard && node->generation() != 0 && peer.session == 0) {
    while (peer.generation < 999 && differs(64)) ++peer.generation;
  }
  if (done.size != shape.size || differs(shape.size)) {
    log_line("WRONG {} bytes of message {}", rank, shape.number);
  }
  if (std::exchange(peer.is_unheard, false)) log_line("first {}", rank);
}

Shape open_transfer(Direction& way, Rank from, Rank to, u64 generation) {
  const Shape shape = shape_of(from, to, generation, way.next++);
  ++way.pending;
  way.pending_bytes += shape.size;
  return shape;
}

void fill_windows(Rank rank) {
  Peer& peer = peers[rank];
  if (!peer.is_up || rank == node->rank()) return;
  const u64 session = peer.session;
  const double room = receive_room_bytes * peer.in.window / (depth / 2);
  while (peer.in.pending < peer.in.window && peer.in.pending_bytes < room) {
    const Shape shape = open_transfer(peer.in, rank, node->rank(), 0);
    auto buffer = std::make_unique_for_overwrite<char[]>(shape.size);
    const MutableBuffer place(buffer.get(), shape.size);
    node->receive(rank, shape.tag, place,
                  [=, &peer, buffer = std::move(buffer)](Completion done) mutable {
                    if (done.ok()) check_arrival(rank, shape, buffer.get(), done);
                    buffer.reset();
                    finish(rank, peer.in, session, shape, done);
                  });
  }
  const double due = (now() - peer.session_began_at) * sends_per_second * peer.share;
  while (peer.out.pending < peer.out.window && (sends_per_second == 0 || peer.out.next < due)) {
    const Shape shape = open_transfer(peer.out, node->rank(), rank, node->generation());
    node->send(rank, shape.tag, {shape.bytes, shape.size},
               [=, &peer](Completion done) { finish(rank, peer.out, session, shape, done); });
  }
}

using Record = std::array<char, 4 * kib>;

void receive_records(Rank rank, Tag tag, const std::shared_ptr<Record>& record) {
  node->receive(rank, tag, *record, [=, session = peers[rank].session](Completion done) {
    if (done.ok() && peers[rank].is_up && peers[rank].session == session) {
      peers[rank].records += tag - record_tag;
      receive_records(rank, tag, record);
    }
  });
}

void send_record(Rank rank, int urgency) {
  const std::lock_guard lock(is_up_mutex);
  if (rank == node->rank() || !peers[rank].is_up) return;
  const auto record = std::make_shared<Record>();
  node->send(rank, record_tag + urgency, *record, [record](Completion) {},
             {.priority = urgency * 1'000'000});
}

void begin_session(Rank rank) {
  Peer& peer = peers[rank];
  for (Direction* const way : {&peer.in, &peer.out}) {
    way->next = 0;
    way->next_by_tag.clear();
  }
  peer.is_unheard = true;
  peer.session_began_at = now();
  set_up(peer, true);
  for (Rank index = 0; index < 4000 / node->size(); ++index) {
    receive_records(rank, record_tag + index % 2, std::make_shared<Record>());
  }
  fill_windows(rank);
}

void handle_event(const PeerEvent& event) {
  log_line("{} {} {}", word_for(event.kind), event.peer, event.cause);
  Peer& peer = peers[event.peer];
  if (event.kind == PeerEvent::Kind::replaced) ::_exit(0);
  if (event.kind != PeerEvent::Kind::readmitted) set_up(peer, false);
  if (event.kind == PeerEvent::Kind::ready) node->readmit(event.peer);
  if (event.kind != PeerEvent::Kind::readmitted || peer.is_up) return;
  ++peer.session;
  peer.generation = event.generation;
  begin_session(event.peer);
}

double share_of(Rank from, Rank to) {
  double total = 0;
  for (Rank rank = 0; rank < node->size(); ++rank) {
    if (rank != from) total += std::pow(rank + 1, -skew);
  }
  return std::pow(to + 1, -skew) / total;
}

void start_load() {
  node->on_peer_event(handle_event);
  for (Rank rank = 0; rank < node->size(); ++rank) {
    peers[rank].share = share_of(node->rank(), rank);
    peers[rank].out.window = 1 + depth / 2 * peers[rank].share;
    peers[rank].in.window = 1 + depth / 2 * share_of(rank, node->rank());
    if (rank != node->rank()) begin_session(rank);
  }
}

void log_traffic() {
  for (Rank rank = 0; rank < node->size(); ++rank) {
    const Peer& peer = peers[rank];
    log_line("traffic {} pending {} records {}", rank, peer.in.pending + peer.out.pending,
             peer.records);
  }
}

[[noreturn]] void run(const char* failures_path) {
  failures = std::fopen(failures_path, "w");
  pattern.resize((largest_bytes + 8 * mib) / 8 + 1);
  for (std::size_t index = 0; index < pattern.size(); ++index) pattern[index] = mix(index);
  ThreadPool pool(1);
  node = join_or_exit(pool);
  peers.resize(node->size());
  pool.submit(start_load);
  for (u64 tick = 0;; ++tick, sleep_for(0.001)) {
    if (sends_per_second != 0) {
      pool.submit([] {
        for (Rank rank = 0; rank < node->size(); ++rank) fill_windows(rank);
      });
    }
    if (tick % 100 == 0) std::fflush(failures);
    if (tick % 500 == 0) pool.submit(log_traffic);
    const u64 record = tick / ms_between_records;
    if (tick % ms_between_records == 0) send_record(record / 2 % node->size(), record % 2);
  }
}

}  // namespace
}  // namespace landfall::scenario

int main(int, char** argv) { landfall::scenario::run(argv[1]); }
