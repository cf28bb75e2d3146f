#include "tests/sim/checkers/checkers.hpp"
#include "tests/sim/scenario/schedule.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

enum class Trouble {
  reset,
  flip,
  stranger,
  swallow_connections,
  pause,
  cut,
  partition,
  bulk_cut,
  noise,
  swallow,
  syn_limit,
  close,
  kill,
  power_loss,
  replace,
  count
};

/// Chooses a fault's variant by its moment, which is random already, so that seeds keep their
/// draws.
bool is_every_third(Time time) { return time.time_since_epoch().count() % 3 == 0; }

class FaultPlanner {
 public:
  explicit FaultPlanner(Cluster& cluster)
      : cluster_(cluster), world_(cluster.stage().world), random_(world_.random) {}

  std::vector<Time> plan() {
    moments_.push_back(world_.now() + random_.spread(1us, 500ms));
    // By then idle connections have been given back.
    if (random_.one_in(8)) moments_.push_back(moments_.front() + random_.between(5s, 6s));
    if (random_.one_in(8)) {
      for (Rank rank = 0; rank < cluster_.size(); ++rank) {
        if (!random_.one_in(3)) add_proxy(rank);
      }
    }
    has_short_turns_ = cluster_.size() < 100 && random_.one_in(16);
    cluster_.stage().has_short_turns = has_short_turns_;
    if (has_short_turns_) add_short_turns();
    for (int kinds = random_.pick({0, 1, 1, 2, 2, 3}); kinds > 0; --kinds) {
      const Trouble trouble = choose_trouble();
      for (auto times = random_.spread(1, trouble < Trouble::pause ? 12 : 3); times > 0; --times) {
        add(trouble, random_.pick_from(moments_) + random_.spread(1us, 1s));
      }
    }
    return moments_;
  }

 private:
  /// Waits for stalled movers, whose stacks could not be paused along with their process.
  void at(Time time, Function<void()> action) { attempt(world_, time, std::move(action)); }

  static void attempt(World& world, Time time, Function<void()> action) {
    world.at(time, [&world, action = std::move(action)]() mutable {
      if (world.stalled_threads() == 0) return action();
      attempt(world, world.now() + 100us, std::move(action));
    });
  }

  /// A rank in short turns has no time to spare for a hiccup, so it meets only faults of an
  /// instant.
  Trouble choose_trouble() {
    for (;;) {
      const auto trouble = Trouble(random_.between(0, static_cast<int>(Trouble::count) - 1));
      if (!has_short_turns_ || trouble < Trouble::pause || trouble >= Trouble::close)
        return trouble;
    }
  }

  /// Harmless, barely harmless, borderline, or longer than any deadline.
  Duration choose_duration(Time start) {
    const Duration duration =
        random_.pick({random_.spread(1ms, 4s), random_.between(4s, 4950ms), random_.between(5s, 8s),
                      random_.between(10500ms, 13s)});
    moments_.push_back(start + duration);
    // Loss is declared about now.
    if (duration > 6s) moments_.push_back(start + random_.between(5500ms, 8s));
    return duration;
  }

  void add(Trouble trouble, Time time) {
    moments_.push_back(time);
    const Rank rank = random_.below(cluster_.size());
    const Rank other = (rank + random_.between(1, cluster_.size() - 1)) % cluster_.size();
    Cluster& cluster = cluster_;
    switch (trouble) {
      case Trouble::reset:
        return at(time, [=, &cluster] { cluster.reset_connections(rank); });
      case Trouble::flip:
        if (is_every_third(time))
          return at(time, [=, &cluster] { cluster.mishandle_a_write(rank, other); });
        return at(time, [=, &cluster] { cluster.flip_a_bit(rank, other); });
      case Trouble::stranger:
        return at(time, [=, &cluster] { cluster.intrude(rank, other); });
      case Trouble::swallow_connections:
        return at(time, [=, &cluster] { cluster.swallow_connections(rank, other); });
      case Trouble::syn_limit:
        return at(time, [=, &cluster, duration = choose_duration(time),
                         limit = random_.between(20U, 50U)] {
          cluster.limit_syns(rank, limit, duration);
        });
      case Trouble::swallow:
        add_proxy(rank);
        add_proxy(other);
        return add_spoiling(Fault::Kind::swallow, rank, other, time);
      case Trouble::pause:
        return at(time, [=, &cluster, duration = choose_duration(time)] {
          cluster.pause(cluster.latest(rank), duration);
        });
      case Trouble::cut:
        return add_spoiling(Fault::Kind::cut, rank, other, time);
      case Trouble::bulk_cut:
        return add_spoiling(Fault::Kind::bulk_cut, rank, other, time);
      case Trouble::noise:
        return add_spoiling(Fault::Kind::noise, rank, other, time);
      case Trouble::partition:
        return add_partition(rank, time);
      default:
        return add_ending(trouble, rank, time);
    }
  }

  void add_proxy(Rank rank) {
    world_.trace("the host of {} has a proxy", rank);
    cluster_.stage().network.machine(rank).is_proxied = true;
  }

  void add_short_turns() {
    const Duration duration = random_.spread(2s, 180s);
    world_.physics.short_io_odds = 0;  // Each piece of a read would take a whole gap.
    at(moments_.front(), [=, &cluster = cluster_, rank = random_.below(cluster_.size()),
                          gap = random_.between(100ms, 800ms)] {
      // The tiny turns that some processes are given would take a whole gap each.
      cluster.latest(rank).process().engine().messaging().limit_steps_per_turn(1024);
      cluster.starve(cluster.latest(rank), gap, duration);
    });
    moments_.push_back(moments_.front() + random_.between(0us, duration));
  }

  void add_spoiling(Fault::Kind kind, Rank from, Rank to, Time time) {
    const Duration duration = choose_duration(time);
    const bool rejects = kind == Fault::Kind::cut && is_every_third(time);
    at(time, [=, &cluster = cluster_, both_ways = random_.one_in(2)] {
      const auto spoil = [&](Rank one, Rank other) {
        rejects ? cluster.reject(one, other, duration) : cluster.spoil(kind, one, other, duration);
      };
      spoil(from, to);
      if (both_ways) spoil(to, from);
    });
  }

  /// Cuts off a run of ranks, which takes a rank and its watchers at once.
  void add_partition(Rank first, Time time) {
    const Rank size = cluster_.size();
    const Rank count = random_.one_in(2) ? 1 : random_.between(1, size - 1);
    const Duration duration = choose_duration(time);
    std::vector<Rank> inside(count);
    for (Rank i = 0; i < count; ++i) inside[i] = (first + i) % size;
    at(time, [=, &cluster = cluster_, ways = Ways(random_.between(1, 3))] {
      cluster.partition(inside, ways, duration);
    });
  }

  void add_ending(Trouble trouble, Rank rank, Time time) {
    const Duration sleep = trouble == Trouble::replace ? choose_duration(time) : 0s;
    at(time, [=, &cluster = cluster_, pauses = !random_.one_in(4) && !has_short_turns_] {
      Application& application = cluster.latest(rank);
      if (trouble == Trouble::close) {
        application.process().when_awake([&application] { application.close(); });
      } else if (trouble != Trouble::replace) {
        application.crash(trouble == Trouble::kill ? Station::State::gone : Station::State::dark);
      } else if (pauses) {
        cluster.pause(application, sleep);
      }
    });
    if (trouble != Trouble::replace && random_.one_in(3)) return;
    moments_.push_back(time + random_.spread(100us, 8s));
    at(moments_.back(), [rank, &cluster = cluster_] { cluster.restart(rank); });
  }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  std::vector<Time> moments_;
  bool has_short_turns_ = false;
};

}  // namespace

std::vector<Time> schedule_faults(Cluster& cluster) { return FaultPlanner(cluster).plan(); }

}  // namespace landfall::sim
