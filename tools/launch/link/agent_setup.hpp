#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "bootstrap/address.hpp"
#include "launch/base/notebook.hpp"
#include "launch/base/place.hpp"
#include "launch/process/command.hpp"
#include "wire/handshake.hpp"

namespace landfall::launch {

/// All that an agent runs and how. It comes from its command line, its standard input or a private
/// file, and never over its link, so nobody there can make it run anything else.
struct AgentSetup {
  /// With `none` it only exits, so that its wrapper goes on to its last work. See
  /// launch/commands/detached.hpp for the last two.
  enum class Errand : std::uint8_t { run_ranks, none, detach, attach };

  Errand errand = Errand::run_ranks;
  Command command;
  std::string folder;     ///< The working folder.
  Environment variables;  ///< For every rank.
  std::string secret;
  std::string hosts;   ///< The text of the ranks' hosts file.
  std::string job_id;  ///< The user's, or empty.
  /// What agents that the user starts must agree on: LANDFALL_PROGRAM, or else their command.
  std::string work;

  std::vector<std::string> supervisor;  ///< The names or addresses of its host.
  std::uint16_t port = 0;
  /// For how long the agent and the supervisor outlast each other's silence, in seconds.
  std::uint32_t patience = 0;
  std::uint32_t slow_after_ms = 0;  ///< See `slow_after`.

  std::uint32_t place = 0;    ///< Which of the job's agents this is.
  std::uint32_t attempt = 0;  ///< Counts those that the launcher has started in that place.
  std::uint64_t launch = 0;   ///< 0 if the supervisor is yet to name it.
  /// The agent does not start if its host is still in this boot, in which another has had SIGTERM.
  std::string doomed_boot;
  /// The place's last agent may still run. Then this one exits, and leaves that alone.
  bool is_on_trial = false;
  /// Whether its standard streams lead to the supervisor.
  bool is_direct = false;
  /// A task of Slurm has one rank at a time, which shares its input and gets the same signals.
  /// That finds its job by `variables` alone.
  bool is_task = false;

  // For starting other agents.
  Command remote_start;
  std::string program;              ///< The `landfall` command on the launcher's host.
  std::vector<std::string> logins;  ///< By place. An empty one stands for this host.

  // Of a lasting job.
  std::vector<std::string> names;  ///< Of the hosts, by place. Empty for any other job.
  std::uint16_t agents_port = 0;   ///< Where agents answer each other, if that is free.
  std::uint16_t keeper_port = 0;   ///< As the user has given it.
  /// One of this host at which it has met another of the job, or empty. It spares a name server.
  std::string address;
  std::string mark_file;        ///< See `JobMark`. Empty unless the user has started the agent.
  std::vector<Place> founders;  ///< Of such a job: the places in which its ranks began, in order.

  /// A detached job's folder, which has the job folder within it. Or else that of a lasting job.
  std::string job_dir;
  /// The user's own path to the working folder, if that leads through a link.
  std::string typed_folder;
  std::string record;  ///< The text of the file by which `attach` finds a detached job.
  /// What `attach` has had of each file of output.
  std::map<std::string, std::uint64_t> printed;

  /// For how long a host must be slow to be drained. 0: none is.
  [[nodiscard]] std::chrono::milliseconds slow_after() const {
    return std::chrono::milliseconds(slow_after_ms);
  }
  [[nodiscard]] bool is_lasting() const { return !names.empty(); }
  /// Whether the command that starts agents may have work of its own after them.
  [[nodiscard]] bool has_wrapper() const { return !remote_start.empty() && !is_ssh(remote_start); }
  [[nodiscard]] bool is_detached() const { return !record.empty(); }
  /// By which `landfall status` finds a lasting job. It may be empty.
  [[nodiscard]] std::string job_folder() const {
    return is_detached() ? job_dir + "/job" : job_dir;
  }

  void take_the_working_folder();
  /// If this host has only the `typed_folder`, uses that, also for a `job_dir` within it.
  void find_the_working_folder();

  [[nodiscard]] std::string encode() const;
  static AgentSetup decode(const std::string& bytes);

  /// With which agents call the supervisor.
  [[nodiscard]] wire::Secret key() const;
  /// Agents that differ in this would disagree on who is where, or on what they compute.
  [[nodiscard]] std::uint64_t hash_of_layout() const;
  /// Starts an agent there, which then asks for its setup.
  [[nodiscard]] Command command_for(std::uint32_t other_place) const;
  /// The ranks'. It is new even if the user gives one, or a second launch's restarts could enter
  /// this job.
  [[nodiscard]] std::string id_of_ranks() const;
};

/// An agent's first message on each carrier.
struct Hello {
  std::uint64_t life = 0;
  std::uint64_t launch = 0;
  std::uint64_t hosts = 0;  ///< See `AgentSetup::hash_of_layout`.
  std::uint32_t place = 0;
  std::uint32_t attempt = 0;
  std::uint32_t carriers = 0;  ///< Counts them, since an earlier one may be the slower.
  /// By this supervisor, or an earlier one has started a rank there.
  std::uint32_t was_welcomed = 0;
  std::uint64_t machine = 0;  ///< See `own_machine`.
  // In a lasting job.
  std::uint64_t term = 0;  ///< See `Election::term`.
  Position position{};
  std::uint64_t port = 0;
  bootstrap::Address address{};  ///< See `AgentSetup::address`.
};

/// Why an agent with another `hash_of_layout` is refused.
inline constexpr const char* other_layout =
    "this agent's command, hosts file or options differ from those of the job; if the commands are "
    "meant to differ, give all agents one LANDFALL_PROGRAM";
/// Why a job cannot start.
std::string port_in_use(std::uint16_t port);

/// An agent of another release would misread the messages.
inline constexpr const char* link_format = "3";
/// In place of that, it makes an agent's child the supervisor.
inline constexpr const char* link_of_supervisor = "supervisor";

/// Five peer timeouts, and 30 s at least. Then 4 s more, since the last pulse came before the
/// outage, and a call takes time after it.
std::chrono::seconds patience_with_silence();
/// After SIGTERM, an agent keeps the signal from its ranks for so long at most, while the job makes
/// way. The shortest notice that a cloud gives is 30 s.
inline constexpr std::chrono::seconds time_to_drain_itself{25};
/// A host that a cloud has reclaimed may take logins for so long after its notice.
inline constexpr std::chrono::minutes time_to_be_switched_off{3};
/// Both ends send a pulse so often.
inline constexpr std::chrono::seconds pulse_period{1};
/// An agent that has heard nothing for so long looks for another carrier.
inline constexpr std::chrono::milliseconds longest_lull{2500};

}  // namespace landfall::launch
