#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <vector>

#include "chaos/injector/packet_filter.hpp"
#include "chaos/record/fault.hpp"
#include "chaos/workload/workload.hpp"
#include "launch/commands/local_job.hpp"

namespace landfall::chaos {

/// The processes of a run, and the faults that can be applied to them. Each rank has two hosts, so
/// that it can restart at another address, even while its old process still exists.
class ProcessGroup {
 public:
  enum class Place : std::uint8_t { same_address, other_port, other_host };

  /// Starts every rank.
  ProcessGroup(Rank ranks, const Load& load, std::filesystem::path folder);

  /// A process's host, which also identifies the process while it runs.
  using Host = Rank;
  [[nodiscard]] Host host_of(Rank rank) const { return members_[rank].host; }

  void start(Rank rank, Place place);
  void signal(Host host, int signal_number) { job_.signal(host, signal_number); }
  [[nodiscard]] bool has_ended(Host host);
  [[nodiscard]] bool has_restarted(Rank rank) const { return members_[rank].incarnations > 1; }
  /// Whether the rank's newest process has recorded `step`.
  [[nodiscard]] bool has_reached(Rank rank, Happening step) const;

  void cut(RankSet from, RankSet to) { job_.cut(hosts_of(from), hosts_of(to)); }
  void heal(RankSet from, RankSet to) { job_.heal(hosts_of(from), hosts_of(to)); }
  void reset_connections(Rank rank, RankSet others);
  /// For what passes between the rank's present host and any host of the others.
  [[nodiscard]] PacketFilter packet_filter(Rank rank, RankSet others) const;
  /// Ready when the flipping has ended.
  [[nodiscard]] std::future<std::string> flip_bits(Rank rank, Micros duration_us,
                                                   std::uint64_t seed);

  /// Waits for every process. Describes each that neither exited with 0 nor got SIGKILL.
  std::vector<std::string> wait_for_all(Micros deadline_us);

 private:
  struct Member {
    Host host = 0;
    unsigned port = 7000;
    unsigned incarnations = 0;
  };
  struct Process {
    Rank rank = 0;
    unsigned incarnation = 0;
  };

  [[nodiscard]] std::vector<Host> hosts_of(RankSet ranks) const;
  void reap(Host host, Micros timeout_us);

  Load load_;
  std::filesystem::path folder_;
  launch::LocalJob job_;
  std::vector<Member> members_;
  std::vector<std::optional<Process>> running_;  ///< Indexed by host.
  std::vector<std::string> abnormal_exits_;
};

}  // namespace landfall::chaos
