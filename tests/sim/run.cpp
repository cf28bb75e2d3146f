#include "tests/sim/run.hpp"

#include "tests/sim/scenario/schedule.hpp"
#include "tests/sim/views/schedule.hpp"

namespace landfall::sim {

Outcome run_schedule(std::uint64_t seed, std::string* trace, Scale scale, bool has_shards) {
  const bool is_large = scale == Scale::large;
  World world(seed, trace);
  world.physics.has_shards = has_shards;
  if (scale == Scale::views) return run_views(world);
  if (scale == Scale::blame) return run_blame(world);
  Settings settings = is_large ? choose_large_settings(world) : choose_settings(world);
  if (scale == Scale::bundles) favour_bundles(world, settings);
  if (scale == Scale::urgent) favour_urgent_channels(world, settings);
  const auto timeouts = scale == Scale::flows ? choose_long_timeouts(world, settings.size)
                                              : std::map<Rank, Duration>{};
  Cluster cluster(world, settings.size, settings.config, settings.habits, timeouts);
  cluster.stage().history.long_timeouts = timeouts;
  std::vector<Time> moments = schedule_faults(cluster);
  if (scale == Scale::flows) schedule_flow_faults(cluster, moments);
  Time last_post = schedule_work(cluster, settings, moments);
  if (is_large) last_post = std::max(last_post, schedule_crowds(cluster, settings, moments));
  world.run_for(last_post - world.now() + 100ms);
  return conclude(cluster,
                  is_large || world.random.one_in(4) ? Idleness::checked : Idleness::skipped);
}

}  // namespace landfall::sim
