#include <algorithm>

#include "tests/sim/plane/job/episodes.hpp"

namespace landfall::sim::plane {
namespace {

Scheduler& world() { return Scheduler::instance(); }
Random& random() { return world().choices; }

void start_another_keeper(Cluster& cluster) {
  Host& host = *random().pick_from(cluster.keeper_hosts());
  if (host.is_up) cluster.start_keeper(host);
}

void start_another_rank(Cluster& cluster) {
  const auto rank = static_cast<Rank>(random().below(cluster.layout.size));
  Host& host = random().one_in(3) ? cluster.spare_host() : cluster.home_of(rank);
  if (host.is_up) cluster.start_rank(rank, host, /*is_restarted=*/true);
}

/// The keeper is the victim far more often than its share.
Process* choose_victim(Cluster& cluster) {
  const auto among = random().one_in(3) ? cluster.keepers() : cluster.processes();
  return among.empty() ? nullptr : random().pick_from(among);
}

void strike(Cluster& cluster, Process& victim) {
  switch (random().below(15)) {
    case 0:
      return cluster.kill(victim);
    case 1:
      return cluster.cut_power(victim.host);
    case 2:
      return cluster.set_paused(victim, !victim.is_paused);
    case 3:
      return cluster.reset_connections(victim);
    case 4:
      return cluster.separate({&victim.host}, random().pick({Path::cut, Path::rejected}));
    case 5:
    case 6:
      return cluster.separate(some_hosts(cluster), random().pick({Path::cut, Path::rejected}));
    case 7:
      return start_another_keeper(cluster);
    case 8:
    case 9:
      return start_another_rank(cluster);
    case 10:
      if (victim.host.is_up)
        cluster.start_retiring({static_cast<Rank>(random().below(cluster.layout.size))});
      return;
    case 11:
      cluster.network.loss_odds = random().pick({3U, 10U, 50U});
      return world().trace("1 packet in {} is lost", cluster.network.loss_odds);
    case 12:
      return cluster.back_up_or_restore_folder();
    case 13:
      return cluster.separate({&victim.host}, Path::open);
    default:
      return cluster.heal();
  }
}

}  // namespace

void storm(Cluster& cluster) {
  if (random().one_in(2)) cluster.back_up_or_restore_folder();
  for (std::uint64_t left = random().between(2, 8); left > 0; --left) {
    Process* const victim = choose_victim(cluster);
    if (victim == nullptr) return;
    catch_at_work(*victim);
    strike(cluster, *victim);
    world().sleep_for(random().one_in(3) ? random().between(7s, 13s) : random().spread(100us, 4s));
  }
}

}  // namespace landfall::sim::plane
