// What a large schedule has beyond an ordinary one: traffic between all pairs, slow hosts, and
// faults that strike many ranks at once.

#include "tests/sim/scenario/schedule.hpp"

#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

/// Apart from the tags of the ordinary work.
constexpr Tag all_pairs_tag = 100;
constexpr Tag unsent_tag = 101;

/// Each rank of the job is one of them with the same chance, or they are a run, as in a rack.
std::vector<Rank> choose_crowd(Random& random, Rank size) {
  const Rank count = random.pick({size / 16, size / 2, size - 3});
  const Rank first = random.below(size);
  const bool is_run = random.one_in(2);
  std::vector<Rank> crowd;
  for (Rank i = 0; i < size; ++i) {
    if (is_run ? i < count : random.below(size) < count) crowd.push_back((first + i) % size);
  }
  return crowd;
}

void schedule_slow_hosts(Cluster& cluster, Time start) {
  World& world = cluster.stage().world;
  const Duration longest_gap = world.random.pick<Duration>({20ms, 100ms, 400ms, 800ms});
  for (const Rank rank : choose_crowd(world.random, cluster.size())) {
    world.at(start, [&cluster, rank, gap = world.random.between(longest_gap / 2, longest_gap),
                     duration = world.random.between(3s, 13s)] {
      cluster.starve(cluster.latest(rank), gap, duration);
    });
  }
}

void schedule_mass_failure(Cluster& cluster, Time start) {
  enum class Fate { pause, kill, power_loss, close };
  World& world = cluster.stage().world;
  const Fate fate =
      world.random.pick({Fate::pause, Fate::pause, Fate::kill, Fate::power_loss, Fate::close});
  const Duration pause = world.random.pick<Duration>({2s, 4900ms, 11s});
  const Duration skew = world.random.spread(1us, 100ms);
  for (const Rank rank : choose_crowd(world.random, cluster.size())) {
    world.at(start + world.random.between(0us, skew), [&cluster, rank, fate, pause] {
      Application& application = cluster.latest(rank);
      if (fate == Fate::pause) return cluster.pause(application, pause);
      if (fate == Fate::close) {
        return application.process().when_awake([&application] { application.close(); });
      }
      application.crash(fate == Fate::kill ? Station::State::gone : Station::State::dark);
    });
  }
}

struct Exchange {
  std::uint64_t bytes;
  bool from_any;
  bool is_staggered;  ///< Otherwise all begin with rank 0.
  bool keeps_waiting;
};

void post_exchange(Application& application, Rank size, const Exchange& exchange) {
  const Rank self = application.life().rank;
  for (Rank i = 0; i < size; ++i) {
    const Rank peer = exchange.is_staggered ? (self + i) % size : i;
    if (peer == self) continue;
    Record plan{.kind = Record::Kind::send,
                .peers = peer,
                .tags = {all_pairs_tag, all_pairs_tag},
                .bytes = exchange.bytes};
    application.post(plan);
    plan.kind = Record::Kind::receive;
    if (exchange.from_any) plan.peers = Sources::any();
    application.post(plan);
  }
  if (exchange.keeps_waiting) {
    application.post({.kind = Record::Kind::receive, .tags = {unsent_tag, unsent_tag}});
  }
}

}  // namespace

Time schedule_crowds(Cluster& cluster, const Settings& settings, const std::vector<Time>& moments) {
  World& world = cluster.stage().world;
  Random& random = world.random;
  const Time start = random.pick_from(moments);
  const Duration skew = random.spread(1us, 200ms);
  const Exchange exchange{.bytes = random.between(0, settings.largest_message_bytes),
                          .from_any = random.one_in(3),
                          .is_staggered = random.one_in(2),
                          .keeps_waiting = random.one_in(2)};
  for (Rank rank = 0; rank < cluster.size(); ++rank) {
    world.at(start + random.between(0us, skew), [&cluster, rank, exchange] {
      Application& application = cluster.latest(rank);
      application.process().when_awake([&application, size = cluster.size(), exchange] {
        post_exchange(application, size, exchange);
      });
    });
  }
  if (!random.one_in(3)) schedule_slow_hosts(cluster, start);
  if (random.one_in(3)) schedule_mass_failure(cluster, start + random.spread(1us, 500ms));
  return start + 1s;
}

}  // namespace landfall::sim
