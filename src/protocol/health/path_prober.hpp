#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "protocol/base/shared_state.hpp"
#include "protocol/health/failure_detector.hpp"
#include "protocol/health/roster.hpp"

namespace landfall::protocol {

/// Shows the detector which paths work.
///
/// A path joins two addresses, so one probe serves all ranks at an address. Each awaited path has a
/// fixed place in a period of 20 ticks, which it skips while heartbeats cross it. One that does not
/// answer gets no more probes than that: its far end is asked, by relay, to call back.
///
/// A probe knocks, and the far end answers with the port and packets that it saw. Once that has
/// shown that nothing accepts in its place, a bare TCP handshake will do, which wakes nobody.
class PathProber {
 public:
  PathProber(const Config& config, const AwakeClock& clock, HealthHost& host, SharedState& shared,
             const Roster& roster, FailureDetector& detector)
      : config_(config),
        clock_(clock),
        host_(host),
        shared_(shared),
        roster_(roster),
        detector_(detector) {}

  /// The sockets that it takes to keep the schedule with this many addresses.
  static std::uint32_t sockets_for(std::size_t addresses) {
    return std::max<std::size_t>(2, (addresses + 63) / 64);
  }

  /// Queues the probes that are due.
  void handle_tick(absl::FunctionRef<void(Rank, Duration unanswered_for)> ask_for_call);
  /// Starts those that there are sockets for.
  void handle_turn();
  /// False if the token is not one of its own.
  bool handle_socket(Token token);
  /// On a health connection.
  void note_round_trip(Rank rank, Time asked_at);
  /// The rank's own probes go unanswered, so this node probes it for a while, awaited or not.
  /// Returns when the path last worked, on the host's clock.
  Time note_asked_by(Rank rank);
  /// Its answer to such a question.
  void note_vouched(Rank rank, Time at);
  /// Whether its kernel has taken a probe that nobody answers, as when the process is stopped.
  [[nodiscard]] bool is_deaf(Rank rank) {
    return paths_[roster_[rank].endpoint.address].has_connected;
  }
  /// To add to a verdict. Empty unless the last probe could not be made.
  [[nodiscard]] const std::string& shortage() const { return shortage_; }
  /// On the awake clock.
  [[nodiscard]] Time deadline() const;
  void stop();

 private:
  using Address = decltype(wire::Endpoint::address);

  struct Path {
    std::vector<Rank> ranks;
    Time probed_at{};
    Time unanswered_since = never;
    Time crossed_at{};  ///< By a round trip on a health connection, on the host's clock.
    Time proved_at{};   ///< In any way, likewise.
    Time asked_until{};
    std::uint64_t phase = 0;  ///< Its place in the period.
    std::size_t target = 0;   ///< Which of `ranks` lends its port.
    bool is_queued = false;
    bool is_covered = false;  ///< By such round trips.
    bool is_direct = false;
    bool has_connected = false;
  };

  struct Probe {
    std::unique_ptr<Socket> socket;
    Address address;
    Instant began;
    bool has_knocked = false;
    std::uint16_t port = 0;
  };

  void regroup();
  [[nodiscard]] bool is_awaited(const Path& path) const;
  [[nodiscard]] bool needs_last_probe(const Path& path) const;
  [[nodiscard]] bool is_nearly_lost(const Path& path) const;
  [[nodiscard]] bool trusts_handshakes() const { return !shared_.is_proxied; }
  void evict_oldest();
  void excuse_delay(const Path& path);
  void enqueue(const Address& address, Path& path);
  Rank choose_target(Path& path) const;
  bool start(const Address& address, Path& path);
  void note_proof(Path& path, Time at);

  const Config& config_;
  const AwakeClock& clock_;
  HealthHost& host_;
  SharedState& shared_;
  const Roster& roster_;
  FailureDetector& detector_;

  std::map<Address, Path> paths_;
  std::uint64_t grouped_at_change_ = ~0ULL;
  std::vector<Address> queue_;
  std::map<Token, Probe> probes_;      ///< Oldest first.
  Token last_token_ = Token{1} << 62;  ///< Apart from those of connections.
  std::uint64_t ticks_ = 0;
  Time ticked_at_ = never;
  std::size_t most_probes_ = 0;  ///< Fewer than its share, while descriptors are short.
  bool has_direct_path_ = false;
  std::string shortage_;
};

}  // namespace landfall::protocol
