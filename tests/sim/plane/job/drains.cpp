#include <algorithm>
#include <numeric>

#include "tests/sim/plane/job/episodes.hpp"

namespace landfall::sim::plane {
namespace {

using Lives = std::vector<Life*>;
using Step = membership::Plan::Step;

/// For each turn, beyond three steps of the program. A successor that waits for a lease misses it.
constexpr Duration time_to_change = 3s;

Scheduler& world() { return Scheduler::instance(); }
Random& random() { return world().choices; }

struct Drain {
  Lives leavers{};
  Lives stayers{};
  Lives successors{};
  unsigned waves = 0;
};

void take_step(Cluster& cluster, const std::vector<Rank>& ranks, Step step, unsigned wave = 0) {
  const Process& planner = cluster.start_planning(ranks, step, wave);
  cluster.await(10s, [&] { return planner.status.has_value(); });
  cluster.witness.require(planner.status == 0, "drains_in_time", "the keeper takes no plan");
}

Drain begin_drain(Cluster& cluster) {
  // An earlier storm may have left some.
  std::vector<Rank> all(cluster.layout.size);
  std::iota(all.begin(), all.end(), 0);
  take_step(cluster, all, Step::withdrawn);
  world().sleep_for(100ms);
  cluster.plan.heeds_notices = cluster.plan.lets_ranks_return = true;

  Drain drain{.stayers = cluster.ranks()};
  while (drain.stayers.size() > 1 && (drain.waves == 0 || random().one_in(2))) {
    std::vector<Rank> wave;
    for (auto left = random().between(1, drain.stayers.size() / 2); left > 0; --left) {
      Life* const leaver = drain.leavers.emplace_back(random().pick_from(drain.stayers));
      std::erase(drain.stayers, leaver);
      leaver->is_unwanted = true;
      wave.push_back(*leaver->rank);
    }
    world().sleep_for(random().spread(100us, 1s));
    const bool has_spares = !random().one_in(4);
    take_step(cluster, wave, has_spares ? Step::expected : Step::due, ++drain.waves);
    if (!has_spares) continue;
    for (const Rank rank : wave)
      drain.successors.push_back(&cluster.start_successor(rank, cluster.spare_host()));
  }
  return drain;
}

}  // namespace

void drain(Cluster& cluster) {
  const Drain drain = begin_drain(cluster);
  Lives rest = drain.stayers;
  std::ranges::copy(drain.successors, std::back_inserter(rest));
  const auto is_done = [&] {
    return std::ranges::all_of(drain.leavers, &Life::has_left_as_planned) &&
           cluster.are_working(rest, Time{});
  };
  const Duration limit = drain.waves * (3 * cluster.plan.step_time + time_to_change);
  cluster.witness.require(cluster.await(limit, is_done), "drains_in_time",
                          "{} ranks have not made way in {} s", drain.leavers.size(),
                          seconds(limit));
  cluster.plan.heeds_notices = false;
}

void drain_in_a_storm(Cluster& cluster) {
  const Drain drain = begin_drain(cluster);
  storm(cluster);
  cluster.heal();
  world().sleep_for(random().spread(1ms, 5s));
  // From here on the program ignores the notice, and a launcher would end those that wait.
  cluster.plan.heeds_notices = false;
  for (Life* const life : drain.successors) {
    if (life->joined_at == never) cluster.kill(life->process);
  }
}

}  // namespace landfall::sim::plane
