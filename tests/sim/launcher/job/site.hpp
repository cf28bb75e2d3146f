#pragma once

#include "tests/sim/launcher/job/program.hpp"

namespace landfall::sim::launcher {

/// The hosts file, and the options of `landfall agent`.
struct Layout {
  unsigned hosts = 3;  ///< Without the spares.
  unsigned slots = 1;
  unsigned spares = 0;
  bool restarts = false;
  bool shrinks = false;  ///< To half of its ranks.

  [[nodiscard]] Rank size() const { return hosts * slots; }
};

using Hosts = std::vector<Host*>;

/// The hosts of a job whose agents are started by hand, and the means to harm them.
class Site {
 public:
  /// `scratch` is an empty folder.
  Site(const Layout& layout, const std::filesystem::path& scratch, Witness::Condemn condemn);

  Hosts hosts();
  /// Those on which a rank that has had a view runs.
  Hosts working_hosts();
  /// Those that run, oldest first.
  std::vector<Task*> running(Task::Role role, const Host* host = nullptr);
  /// That of the newest supervisor that has started.
  Host& supervisors_host();

  Task& start_agent(Host& host);
  /// Starts `landfall drain` or `landfall add`, beside the supervisor.
  Task& start_command(const std::string& command, const Host& about);

  void signal(Task& task, int number);
  void set_paused(const Host& host, bool is_paused);
  static void reset_connections(Task& task);
  void cut_power(Host& host);
  /// Between this host and all others.
  void separate(const Host& host, plane::Path path);

  /// Lets the job run until `is_done`. False if that took longer than `limit`.
  static bool await(Duration limit, const std::function<bool()>& is_done);

  const Layout layout;
  plane::Network network;
  Kernel kernel;
  Witness witness;
  Habits habits;
  unsigned spares_left = layout.spares;

 private:
  Task& start(Host& host, const Kernel::Words& command);
  void watch_calls();

  std::filesystem::path scratch_;
  std::map<const Host*, std::uint64_t> calls_seen_;
  std::map<const Task*, std::string> job_folders_;  ///< By agent.
};

}  // namespace landfall::sim::launcher
