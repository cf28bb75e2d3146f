#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/sim/checkers/checkers.hpp"
#include "tests/sim/scenario/cluster.hpp"

namespace landfall::sim {

/// Ranks from `first` up to, but not including, `end`.
std::vector<Rank> ranks(Rank first, Rank end);

/// Whether or not its head is pushed, 200 KB of it must be pulled over a connection of its own.
inline constexpr std::uint64_t tile_bytes = (256 << 10) + 200'000;
/// The longest fault that the scripts expect to be harmless. The contract says "under 5 s".
inline constexpr Duration hiccup = 4950ms;
/// A fault that outlasts every deadline.
inline constexpr Duration outage = 14s;
/// A record of 10 KB takes 4 s to cross it.
inline constexpr Physics slow_link{.bytes_per_second = 2500, .socket_bytes = 1000};

/// No rank relays, so a dead link has no detour.
inline const protocol::Config no_relays{.max_relayed_sockets = 0};

struct Job {
  Rank size = 2;
  protocol::Config config{};
  std::map<Rank, Duration> peer_timeouts{};  ///< Of the ranks that differ from `config`.
  Physics physics{};
  std::vector<Rank> proxied{};  ///< The hosts that send all their calls through a local proxy.
  unsigned readmits_in_four = 0;
  Duration warm_up = 1s;   ///< How long it has run when the script begins.
  std::uint64_t seed = 1;  ///< Of small things, such as which thread wakes first.
};

struct Transfer {
  const Record& send;
  const Record& receive;
};

/// One run whose posts and faults a test chooses. When it goes out of scope, it ends as a random
/// schedule does and is judged by the same rules. With LANDFALL_SIM_TRACE set in the environment,
/// the first run of a test that fails prints its whole story.
class Script {
 public:
  explicit Script(Job job);
  ~Script();

  void run_for(Duration duration) { world_.run_for(duration); }
  /// Returns when `condition` holds, and fails the test if that takes a minute.
  void run_until(absl::FunctionRef<bool()> condition);
  void run_until_done(const Record& record);
  [[nodiscard]] Time now() const { return world_.now(); }

  // What the programs do. Each acts on the latest process of the rank.
  const Record& post(Rank rank, Record plan) { return post(process(rank), std::move(plan)); }
  const Record& post(Application& application, Record plan, std::int32_t priority = 0);
  const Record& send(Rank from, Rank to, std::uint64_t bytes = 8, Tag tag = 0);
  const Record& receive(Rank rank, Sources from, std::uint64_t bytes = 8, Tag tag = 0);
  Transfer transfer(Rank from, Rank to, std::uint64_t bytes = 8, Tag tag = 0);
  /// A receive that no send will match, so that only a failure can end it.
  const Record& await(Rank rank, Sources from);
  const Record& readmit(Rank rank, Rank peer);
  void close(Rank rank) { process(rank).close(); }

  // What is done to them.
  void pause(Rank rank, Duration duration) { cluster_.pause(process(rank), duration); }
  /// The rank's threads get a core for a moment after each `gap`.
  void starve(Rank rank, Duration gap, Duration duration);
  void kill(Rank rank) { process(rank).crash(Station::State::gone); }
  void power_off(Rank rank) { process(rank).crash(Station::State::dark); }
  /// Starts a replacement, and does not wait for it.
  void restart(Rank rank) { cluster_.restart(rank); }
  /// Starts a replacement, and returns when its `join` does.
  void replace(Rank rank);
  void cut(Rank from, Rank to, Duration duration);
  void cut_both_ways(Rank one, Rank other, Duration duration);
  /// A cut of both ways that answers with resets.
  void reject(Rank one, Rank other, Duration duration) {
    cluster_.reject(one, other, duration);
    cluster_.reject(other, one, duration);
  }
  void fail_card(Rank rank, unsigned network, Duration duration) {
    cluster_.fail_card(rank, network, duration);
  }
  void cut_off(const std::vector<Rank>& inside, Duration duration, Ways ways = Ways::both);
  /// Damages all that is written on each connection after its first `spared_bytes`.
  void add_noise(Rank from, Rank to, Duration duration, std::size_t spared_bytes = 0);
  /// A relay acknowledges and drops all that follows each connection's first `relayed_bytes`.
  void swallow(Rank from, Rank to, Duration duration, std::size_t relayed_bytes);
  void cut_tiles(Rank from, Rank to, Duration duration) {
    cluster_.spoil(Fault::Kind::bulk_cut, from, to, duration);
  }
  void swallow_tiles(Rank one, Rank other, Duration duration);
  void harm_calls(Rank from, Rank to, const Harm& harm, Duration duration) {
    cluster_.harm_calls(from, to, harm, duration);
  }
  /// Both ways, so that no call back helps.
  void harm_all_calls(Rank one, Rank other, const Harm& harm, Duration duration) {
    harm_calls(one, other, harm, duration);
    harm_calls(other, one, harm, duration);
  }
  void flip_a_bit(Rank from, Rank to) { cluster_.flip_a_bit(from, to); }
  void reset_connections(Rank rank) { cluster_.reset_connections(rank); }
  void use_up_descriptors(Rank rank) {
    process(rank).station().socket_limit = station(rank).open_sockets;
  }
  const History& history() { return cluster_.stage().history; }
  Network& network() { return cluster_.stage().network; }

  /// Has the rules allow the rank as much more time for an error as its timeout does.
  void scale_deadlines(Rank rank, Duration timeout) {
    cluster_.stage().history.long_timeouts[rank] = timeout;
  }

  // What can be seen.
  Application& process(Rank rank) { return cluster_.latest(rank); }
  const Station& station(Rank rank) { return process(rank).station(); }
  /// How often the latest processes have dialled, in all.
  std::uint64_t dials();
  /// What the rank's latest process has been told about `peer`, in order.
  std::vector<PeerEvent::Kind> events(Rank rank, Rank peer);
  /// Every loss that any process has reported.
  std::vector<std::string> losses();

 private:
  const bool had_failed_ = testing::Test::HasFailure();
  std::string trace_;
  World world_;
  Cluster cluster_;
};

/// Plays `scenario` with each value from `first` to `last`, and stops at the first that fails.
void sweep(Duration first, Duration last, Duration step,
           absl::FunctionRef<void(Duration)> scenario);

/// How much of each connection noise may spare: nothing, the handshake, or a first frame as well.
inline constexpr std::array<std::size_t, 3> spared_by_noise{0, handshake_bytes, first_frame_bytes};

std::ostream& operator<<(std::ostream& out, const Record& record);
std::ostream& operator<<(std::ostream& out, const Transfer& transfer);

MATCHER(IsPending, "") { return !arg.done; }
MATCHER(Succeeded, "") { return arg.succeeded(); }
MATCHER(Arrived, "") { return arg.send.succeeded() && arg.receive.succeeded(); }
MATCHER_P(FailedWith, code, "") { return arg.done && arg.code() == code; }
MATCHER(LostItsPeer, "") { return arg.done && arg.code() == ErrorCode::peer_lost; }

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pointee;

}  // namespace landfall::sim
