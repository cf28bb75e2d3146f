#pragma once

#include <deque>
#include <functional>
#include <map>

#include "tests/sim/world/tcp.hpp"

namespace landfall::sim {

/// The most that one end of a connection writes up to the end of its handshake, and of one frame.
inline constexpr std::size_t handshake_bytes = sizeof(wire::Challenge) + sizeof(wire::Greeting);
inline constexpr std::size_t first_frame_bytes = handshake_bytes + sizeof(wire::Frame);

/// What is wrong with one direction between two ranks' machines. Faults overlap, hence the counts.
struct Path {
  int cuts = 0;
  int rejecting_cuts = 0;  ///< Those of the cuts that answer with resets, as a firewall may.
  int bulk_cuts = 0;       ///< They swallow the movers' connections and let the rest pass.
  int noises = 0;          ///< They damage every write past a connection's first `clean_bytes`.
  std::size_t clean_bytes = 0;
  int flips = 0;  ///< Writes that have yet to get one bit flipped.
  /// A relay acknowledges all that follows a connection's first `relayed_bytes`, and drops it.
  int swallows = 0;
  std::size_t relayed_bytes = 0;
  bool spares_small_writes = false;  ///< Those two limits are for each write, as an MTU would be.
  Harm calls;                        ///< What is done to each connection that is dialled this way.
  /// A relay forwards the write that brings this to 0 `copies` times, and all others once.
  int writes_to_mishap = 0;
  unsigned copies = 1;
  Time open_at = never;  ///< When it passes packets, once one has been sent. See `set_up_time`.
  /// Unless it is 0, all that goes this way waits in one queue, which empties at this rate.
  std::uint64_t queue_bytes_per_second = 0;
  Time queue_empty_at{};

  [[nodiscard]] Duration queue_at(Time now) const {
    return std::max(queue_empty_at - now, Duration{});
  }
};

/// What stands between one rank's processes and the network.
struct Machine {
  /// A proxy accepts each of its calls at once, and connects afterwards from a port of its own.
  bool is_proxied = false;
  /// Its listener hands over one caller in so many before it has spoken, as Linux does with one
  /// that was slow to connect.
  unsigned early_accept_odds = 0;
  Duration delay{};              ///< Of all that it sends, as behind a full queue.
  unsigned syns_per_second = 0;  ///< That its firewall admits, or 0 for all.
  Time syns_paid_at{};
  std::uint64_t syns = 0;                         ///< That have reached its firewall.
  std::array<bool, 2> has_dead_card{};            ///< For each network.
  std::array<std::uint64_t, 2> bytes_received{};  ///< Likewise.
};

/// One process's share of its kernel: a listener and some sockets.
struct Station {
  enum class State {
    up,
    gone,  ///< The process has ended, and its kernel refuses calls.
    dark,  ///< The machine has lost power.
  };

  Rank rank = 0;
  std::string name{};
  State state = State::up;
  std::deque<Tcp*> backlog{};
  Function<void()> on_call{};
  std::uint32_t open_sockets = 0;
  std::uint32_t peak_sockets = 0;
  std::uint64_t dials = 0;
  Duration cpu_time{};
  std::uint32_t socket_limit = 1 << 30;  ///< What the application's own descriptors leave.

  [[nodiscard]] bool is_out_of_descriptors(std::uint32_t reserve) const {
    return open_sockets >= socket_limit + reserve;
  }
};

/// Each rank has a machine of its own, 10.0.x.y, and each of its processes may have a port there.
wire::Endpoint endpoint_of(Rank rank, std::uint32_t number);
Rank rank_at(const wire::Endpoint& endpoint);
/// With two networks, it is 10.1.x.y too. The faults of a `Path` hit both.
wire::Cards cards_of(const World& world, Rank rank);
inline unsigned network_of(const wire::Endpoint& endpoint) { return endpoint.address[13]; }

/// Every machine's kernel, and the wires between them.
class Network {
 public:
  Network(World& simulated, Rank size)
      : world(simulated), size_(size), paths_(size * size), machines_(size) {}

  Station& add_station(Rank rank, std::string name);
  void listen(Station& station, const wire::Endpoint& endpoint);
  [[nodiscard]] Station* listener_at(const wire::Endpoint& endpoint) const;
  /// Closes its listener and its sockets, or with `dark` just falls silent.
  void end(Station& station, Station::State state);
  void stop_listening(Station& station);

  /// `loops` are those that the socket can be told to report to. The last is for health.
  protocol::Opened dial(Station& from, std::span<Loop* const> loops, const wire::Endpoint& to,
                        std::uint32_t reserve = 0);
  static protocol::Opened accept(Station& station, std::span<Loop* const> loops,
                                 std::uint32_t reserve = 0);
  Tcp& add_socket(Station& station) { return sockets_.emplace_back(*this, station, ++made_); }

  Path& path(Rank from, Rank to) { return paths_[from * size_ + to]; }
  Machine& machine(Rank rank) { return machines_[rank]; }
  bool admits_syn(Rank rank);
  /// How long a packet that is sent now waits for the path to be set up.
  Duration wait_for_path(Rank from, Rank to);
  /// To the ends of these connections that are at `from`.
  void harm(Rank from, Rank to, const Harm& harm, absl::FunctionRef<bool(const Tcp&)> is_chosen);
  /// A relay stops forwarding one direction of these connections, for good.
  void swallow(Rank from, Rank to, absl::FunctionRef<bool(const Tcp&)> is_chosen) {
    harm(from, to, {.kind = Harm::Kind::swallow}, is_chosen);
  }
  /// Has every socket look again at whether it can write.
  void note_healing();
  /// Resets some of the connections of that rank.
  void reset_some(Rank rank);

  World& world;
  /// The first packet on each path is held for so long, as while a tunnel or a neighbour is found.
  Duration set_up_time{};
  std::uint64_t paths_set_up = 0;
  /// Sees all memory that a socket reads or writes.
  std::function<void(const iovec&)> on_touch;
  /// How far into its buffer some memory ends.
  std::function<std::size_t(const iovec&)> reach_of;

 private:
  Rank size_;
  std::vector<Path> paths_;
  std::vector<Machine> machines_;
  std::deque<Station> stations_;
  std::map<std::pair<Rank, std::uint16_t>, Station*> listeners_;  ///< By machine and port.
  std::deque<Tcp> sockets_;
  unsigned made_ = 0;
};

}  // namespace landfall::sim
