#include "tests/sim/run.hpp"

#include "tests/sim/scenario/schedule.hpp"

namespace landfall::sim {

Outcome run_schedule(std::uint64_t seed, std::string* trace) {
  World world(seed, trace);
  const Settings settings = choose_settings(world);
  Cluster cluster(world, settings.size, settings.config, settings.habits);
  const Time last_post = schedule_work(cluster, settings, schedule_faults(cluster));
  world.run_for(last_post - world.now() + 100ms);
  return conclude(cluster);
}

}  // namespace landfall::sim
