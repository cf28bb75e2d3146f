#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "protocol/health/failure_detector.hpp"
#include "protocol/health/roster.hpp"

namespace landfall::protocol {

/// Shows the detector which paths work, with bare TCP handshakes that wake nobody.
///
/// A path joins two addresses, so one probe serves all ranks at an address. Each awaited path has a
/// fixed place in a period of 20 ticks. One that has not answered is probed again as often as the
/// fixed total rate allows, and in any case once after the longest hiccup would have ended.
class PathProber {
 public:
  PathProber(const Config& config, const AwakeClock& clock, HealthHost& host, const Roster& roster,
             FailureDetector& detector)
      : config_(config), clock_(clock), host_(host), roster_(roster), detector_(detector) {}

  /// The sockets that it takes to keep the schedule with this many addresses.
  static std::uint32_t sockets_for(std::size_t addresses) {
    return std::max<std::size_t>(2, (addresses + 63) / 64);
  }

  /// Queues the probes that are due.
  void handle_tick();
  /// Starts those that there are sockets for.
  void handle_turn();
  /// False if the token is not one of its own.
  bool handle_socket(Token token);
  /// On the awake clock.
  [[nodiscard]] Time deadline() const;
  void stop();

 private:
  using Address = decltype(wire::Endpoint::address);

  struct Path {
    std::vector<Rank> ranks;
    Time probed_at{};
    Time unanswered_since = never;
    std::size_t target = 0;  ///< Which of `ranks` lends its port.
    bool is_queued = false;
  };

  struct Probe {
    std::unique_ptr<Socket> socket;
    Address address;
    Instant began;
  };

  void regroup();
  [[nodiscard]] bool is_awaited(const Path& path) const;
  [[nodiscard]] bool needs_last_probe(const Path& path) const;
  void excuse_delay(const Path& path);
  void enqueue(const Address& address, Path& path);
  Rank choose_target(Path& path) const;
  void start(const Address& address, Path& path);
  void note_proof(Path& path, Time at);

  const Config& config_;
  const AwakeClock& clock_;
  HealthHost& host_;
  const Roster& roster_;
  FailureDetector& detector_;

  std::map<Address, Path> paths_;
  std::uint64_t grouped_at_change_ = ~0ULL;
  std::vector<Address> queue_;
  std::map<Token, Probe> probes_;      ///< Oldest first.
  Token last_token_ = Token{1} << 62;  ///< Apart from those of connections.
  std::uint64_t ticks_ = 0;
  Time ticked_at_ = never;
};

}  // namespace landfall::protocol
