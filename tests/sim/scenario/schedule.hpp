#pragma once

#include "tests/sim/scenario/cluster.hpp"

namespace landfall::sim {

/// What one seed has chosen to be about. Each leaves most things out, so that what remains happens
/// often enough to collide.
struct Settings {
  Rank size = 2;
  protocol::Config config{};
  Habits habits{};
  std::uint64_t largest_message_bytes = 0;
  bool has_runs = false;  ///< Of messages that are sent together.
};

/// Also sets the world's physics.
Settings choose_settings(World& world);
Settings choose_large_settings(World& world);
void favour_bundles(World& world, Settings& settings);
void favour_urgent_channels(World& world, Settings& settings);
/// Now and then, for some of the ranks.
std::map<Rank, Duration> choose_long_timeouts(World& world, Rank size);

/// Schedules faults. Returns the moments at which something begins or ends, in any order.
std::vector<Time> schedule_faults(Cluster& cluster);
/// Adds faults of single connections, of calls and of readmissions, and watches for stalls.
void schedule_flow_faults(Cluster& cluster, std::vector<Time>& moments);
/// Schedules the applications' posts, in bursts around `moments`. Returns when the last is due.
Time schedule_work(Cluster& cluster, const Settings& settings, const std::vector<Time>& moments);
/// Adds what only a large schedule has. Returns when the last of it has begun.
Time schedule_crowds(Cluster& cluster, const Settings& settings, const std::vector<Time>& moments);

}  // namespace landfall::sim
