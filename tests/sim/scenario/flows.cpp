// Faults that hit some of a pair's connections, or only its new ones, while the rest pass.

#include "tests/sim/checkers/stalls.hpp"
#include "tests/sim/scenario/schedule.hpp"

namespace landfall::sim {
namespace {

using Kind = Harm::Kind;

/// Nothing, the knock, the challenge, the greeting, or the first frame too.
std::size_t choose_spared_bytes(Random& random) {
  return random.pick<std::size_t>({0, 0, 0, 1, 40, handshake_bytes, first_frame_bytes});
}

/// Harmless, barely harmless, or so long that only a verdict ends a wait.
Duration choose_duration(Random& random) {
  return random.pick({random.spread(1ms, 4s), random.between(4s, 4950ms), random.between(5s, 8s),
                      random.between(15s, 25s), random.between(15s, 25s)});
}

void harm_calls(Cluster& cluster, Rank from, Rank to, Duration duration) {
  World& world = cluster.stage().world;
  Random& random = world.random;
  const Harm harm{.kind = static_cast<Kind>(random.below(static_cast<int>(Kind::none))),
                  .spared_bytes = choose_spared_bytes(random),
                  // A firewall's rule goes, but a connection that it has forgotten stays dead.
                  .until = random.one_in(2) ? world.now() + duration : never,
                  .delay = random.spread(50ms, 1500ms),
                  .is_of_callee = random.one_in(2)};
  cluster.harm_calls(from, to, harm, duration);
  if (random.one_in(2)) cluster.harm_calls(to, from, harm, duration);
}

void harm_connections(Cluster& cluster, Rank from, Rank to) {
  Random& random = cluster.stage().world.random;
  const Harm harm{
      random.pick({Kind::drop, Kind::drop_data, Kind::swallow, Kind::reset, Kind::forget})};
  const unsigned odds = random.between(1, 3);
  cluster.harm_connections(from, to, harm, odds);
  if (random.one_in(2)) cluster.harm_connections(to, from, harm, odds);
}

/// Somewhere in the handshake that a `readmit` starts.
void cut_readmissions(Cluster& cluster) {
  World& world = cluster.stage().world;
  cluster.stage().on_readmit = [&cluster, &world, left = 2](Rank rank, Rank peer) mutable {
    if (left == 0 || !world.random.one_in(2)) return;
    --left;
    const Duration trip = world.physics.latency + world.physics.jitter + world.physics.wake_up;
    world.after(world.random.between(0us, 6 * trip), [=, &cluster, &random = world.random] {
      const Duration duration = choose_duration(random);
      const Ways ways{static_cast<int>(random.between(1, 3))};
      if (ways != Ways::inward) cluster.spoil(Fault::Kind::cut, rank, peer, duration);
      if (ways != Ways::outward) cluster.spoil(Fault::Kind::cut, peer, rank, duration);
    });
  };
}

void watch_for_stalls(Stage& stage, std::unique_ptr<StallWatch> watch) {
  watch->look(stage.history, stage.world.now());
  if (stage.history.first_stall) return;
  stage.world.after(100ms, [&stage, watch = std::move(watch)]() mutable {
    watch_for_stalls(stage, std::move(watch));
  });
}

}  // namespace

void schedule_flow_faults(Cluster& cluster, std::vector<Time>& moments) {
  World& world = cluster.stage().world;
  Random& random = world.random;
  // A rank in short turns has no time to spare for a hiccup.
  if (cluster.stage().has_short_turns) return;
  if (random.one_in(4)) {
    for (Rank rank = 0; rank < cluster.size(); ++rank)
      cluster.stage().network.machine(rank).early_accept_odds = 10;
  }
  for (auto times = random.between(1, 3); times > 0; --times) {
    const Rank from = random.below(cluster.size());
    const Rank to = (from + random.between(1, cluster.size() - 1)) % cluster.size();
    const Time time = random.pick_from(moments) + random.spread(1us, 1s);
    const Duration duration = choose_duration(random);
    moments.insert(moments.end(), {time, time + random.between(0us, duration)});
    world.at(time, [=, &cluster, which = random.between(1, 4)] {
      if (which != 1) harm_calls(cluster, from, to, duration);
      if (which <= 2) harm_connections(cluster, from, to);
    });
  }
  if (random.one_in(4)) cut_readmissions(cluster);
  if (cluster.stage().history.shows_progress)
    watch_for_stalls(cluster.stage(), std::make_unique<StallWatch>());
}

}  // namespace landfall::sim
