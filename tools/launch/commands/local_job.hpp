#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "landfall/types.hpp"
#include "launch/base/output.hpp"
#include "launch/base/recovery.hpp"
#include "launch/process/command.hpp"
#include "launch/process/process.hpp"
#include "launch/shaping/paths.hpp"

namespace landfall::launch {

struct JobSpec {
  Rank ranks = 1;
  /// Started as every rank by the constructor. Empty: nothing starts until `LocalJob::start`.
  Command command{};
  Environment environment{};
  Output output = Output::labelled;

  /// Gives each rank a network namespace and a link, shaped both ways, to one switch. 0: loopback.
  std::uint64_t link_bits_per_second = 0;
  /// Anything but the default gives ranks their namespaces too.
  Paths paths{};
  /// Gives ranks their namespaces even with no rate, so that links can be cut.
  bool own_networks = false;
  /// Each rank gets this many of the caller's cores to itself. 0: ranks share them all.
  unsigned cores_per_rank = 0;
  /// A new or empty folder. Empty: a private temporary one.
  std::filesystem::path job_dir{};
};

/// The ranks of one job, as children of this process. Each leads a process group, which ends with
/// it. Those groups, the network and the job folder go when this object does, or when this process
/// dies in any way. Use it from one thread at a time. Failures throw `std::exception`.
class LocalJob {
 public:
  explicit LocalJob(JobSpec spec);
  ~LocalJob();

  [[nodiscard]] Rank size() const;
  [[nodiscard]] const std::filesystem::path& job_dir() const;
  /// For the caller's own files, which go with the job. Only if the spec names no job folder.
  [[nodiscard]] std::filesystem::path scratch() const { return job_dir().parent_path(); }

  /// For the `ProcessSpec` of another process that must end with the job.
  [[nodiscard]] int registry() const;

  /// Starts `command` as `rank`, after killing the rank's present process if it has one.
  /// `environment` overrides that of the job, LANDFALL_* included.
  void start(Rank rank, const Command& command, const Environment& environment = {});
  /// The same, with what the rank was last started with.
  void restart(Rank rank);
  /// Lets the rank's process live on beside the next one started. It still ends with the job.
  Process& set_aside(Rank rank);
  [[nodiscard]] pid_t pid(Rank rank) const;
  /// Signals the rank's process group. Does nothing once the rank has ended.
  void signal(Rank rank, int signal_number);

  /// Runs a keeper for the job from now on, as `run` does. Ranks with networks of their own need
  /// the `landfall` command for that.
  void start_keeper(const std::string& landfall_command, const Recovery& recovery = {});
  void stop_keeper();
  /// Enters in the job's log that these ranks' processes are gone. A keeper tells the others.
  void retire(const std::vector<Rank>& ranks);

  /// Empty if the rank is still there, running or stopped, after `timeout`.
  std::optional<Exit> wait(Rank rank, std::chrono::milliseconds timeout = {});
  /// Starts `command` as every rank and waits for them as `landfall run` does, and returns its exit
  /// code. Signals to this process are passed on. Ranks that fail or hang are dealt with as
  /// `recovery` says, which only the `landfall` command may ask for. After a failure beyond that,
  /// the others get 10 s to report it and are then ended.
  int run(const Command& command, const Recovery& recovery = {});
  /// The same, for ranks that have all been started.
  int supervise();

  /// What all of the rank's processes have written so far, under `Output::captured`.
  [[nodiscard]] std::string output(Rank rank) const;
  [[nodiscard]] std::string errors(Rank rank) const;

  /// Silently drops what any rank of `from` sends to any of `to`. Needs ranks with own networks.
  void cut(const std::vector<Rank>& from, const std::vector<Rank>& to);
  void cut_both_ways(const std::vector<Rank>& some, const std::vector<Rank>& others);
  /// Undoes `cut(from, to)`.
  void heal(const std::vector<Rank>& from, const std::vector<Rank>& to);
  /// Undoes every cut.
  void heal();

  /// The interface that ranks use, and the switch too: "lo", or "star0" with own networks.
  [[nodiscard]] std::string interface() const;
  /// The rank's IPv4 address on that interface.
  [[nodiscard]] std::string address(Rank rank) const;
  /// `command`, wrapped to run in the rank's network and on its cores: for the ranks of another
  /// launcher, or for tools such as `ss`.
  [[nodiscard]] Command on_rank(Rank rank, const Command& command) const;
  /// `command`, wrapped to run where it reaches every rank: for the other launcher itself.
  [[nodiscard]] Command on_switch(const Command& command) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// The host cannot reach ranks that have their own networks. If the job in `job_dir` has such
/// ranks, this re-executes the program in the namespace of their switch, and does not return.
void move_to_network_of(const std::filesystem::path& job_dir);

}  // namespace landfall::launch
