#pragma once

#include <set>

#include "membership/plan.hpp"
#include "tests/sim/plane/host/network.hpp"
#include "tests/sim/plane/job/program.hpp"

namespace landfall::sim::plane {

struct Layout {
  Rank size = 3;
  Rank ranks_per_host = 1;
  bool has_folder = false;  ///< Otherwise a list of hosts, and a keeper with its log in memory.
  bool keeper_has_ranks = false;  ///< Its first host is rank 0's.
};

using Hosts = std::vector<Host*>;

/// The hosts of one job, and the means to start its processes and to harm them. Besides the ranks'
/// hosts it has two on which a keeper may run, and one for spares and moved ranks.
class Cluster {
 public:
  /// `scratch` is an empty folder.
  Cluster(const Layout& layout, const std::filesystem::path& scratch, Witness::Condemn condemn);

  Host& home_of(Rank rank) { return network.hosts()[rank / layout.ranks_per_host]; }
  Host& spare_host() { return network.hosts().back(); }
  [[nodiscard]] const std::array<Host*, 2>& keeper_hosts() const { return keeper_hosts_; }
  Hosts hosts();
  [[nodiscard]] std::filesystem::path job_folder() const { return options_.job_dir; }

  Life& start_rank(Rank rank, Host& host, bool is_restarted);
  Life& start_spare();
  /// As a launcher starts one ahead of a plan.
  Life& start_successor(Rank rank, Host& host);
  /// Starts a process that takes that step of the plan for these ranks, as a launcher would.
  Process& start_planning(std::vector<Rank> ranks, membership::Plan::Step step, unsigned wave);
  Process& start_keeper(Host& host);
  /// Starts `landfall retire`, on a host that is up.
  Process& start_retiring(const std::set<Rank>& ranks, const std::string& options = {});
  [[nodiscard]] bool is_operator_busy() const;

  /// Those that run and have a rank, or are joining for one.
  std::vector<Life*> ranks();
  /// Those that run, oldest first.
  [[nodiscard]] std::vector<Process*> keepers() const;
  /// All that run.
  std::vector<Process*> processes();

  void kill(Process& process);
  void set_paused(Process& process, bool is_paused);
  void reset_connections(Process& process);
  void cut_power(Host& host);
  /// Between these hosts and all others.
  void separate(const Hosts& side, Path path);
  /// Copies the job folder, if there is one. The next call puts that copy in its place.
  void back_up_or_restore_folder();
  /// Opens all paths, wakes all processes, and gives all hosts their power back.
  void heal();

  /// Lets the job run until `is_done`. False if that took longer than `limit`.
  bool await(Duration limit, const std::function<bool()>& is_done);
  /// Whether they are the members of one view, and all have done a whole step since that time.
  [[nodiscard]] bool are_working(const std::vector<Life*>& lives, Time since) const;

  const Layout layout;
  Network network;
  Witness witness;
  Plan plan;

 private:
  Process& add_process(Host& host, const std::string& role);
  void start(Process& process, std::function<int()> main);
  Process& start_command(Host& host, const std::string& command, const std::string& options);
  Life& start_program(Host& host, const std::string& role, const Options& options);

  Options options_;
  std::array<Host*, 2> keeper_hosts_{};
  std::deque<Process> processes_;
  std::vector<Process*> keepers_;
  std::vector<Process*> commands_;
};

}  // namespace landfall::sim::plane
