#include "tests/sim/plane/job/episodes.hpp"

#include <algorithm>
#include <set>

namespace landfall::sim::plane {
namespace {

constexpr Duration longest_hiccup = 4900ms;
/// From a silent loss to the next view.
constexpr Duration time_to_resume = 12s;
/// The same, if the keeper is lost too.
constexpr Duration time_to_take_over = 20s;
/// For which a minority may still take messages.
constexpr Duration lease = 8s;

using Lives = std::vector<Life*>;

Scheduler& world() { return Scheduler::instance(); }
Random& random() { return world().choices; }

Process& keeper_of(Cluster& cluster) { return *cluster.keepers().back(); }

Process& any_process(Cluster& cluster) {
  const auto all = cluster.processes();
  return *random().pick_from(all);
}

/// The ranks on these hosts, and the rest.
std::pair<Lives, Lives> divide(Cluster& cluster, const Hosts& side) {
  std::pair<Lives, Lives> lives;
  for (Life* const life : cluster.ranks())
    (std::ranges::count(side, &life->process.host) > 0 ? lives.first : lives.second)
        .push_back(life);
  return lives;
}

/// Some hosts with fewer than half of the ranks, but at least one, and without the keeper.
Hosts hosts_of_a_minority(Cluster& cluster) {
  for (int tries = 0; tries < 10; ++tries) {
    Hosts side = some_hosts(cluster);
    std::erase(side, &keeper_of(cluster).host);
    const auto [lost, rest] = divide(cluster, side);
    if (!lost.empty() && lost.size() < rest.size()) return side;
  }
  return {};
}

Time begin_fault(Cluster& cluster, bool hits_ranks = true) {
  cluster.witness.has_fault_hit_ranks = hits_ranks;
  return cluster.witness.fault_began = world().now();
}

void require_resumption(Cluster& cluster, const Lives& rest, Time fault,
                        Duration limit = time_to_resume) {
  const auto have_a_view = [&] {
    return std::ranges::all_of(rest, [&](const Life* life) {
      cluster.witness.require(life->is_running(), "retires_the_fewest", "{} had to go",
                              life->process.name);
      return life->view_began > fault;
    });
  };
  cluster.witness.require(cluster.await(fault + limit - world().now(), have_a_view),
                          "resumes_in_time", "the majority has no new view after {} s",
                          seconds(limit));
}

void require_same_view(Cluster& cluster, const Lives& lives, std::uint64_t view) {
  world().sleep_for(random().pick({0s, 8s}));
  const Time now = world().now();
  cluster.await(time_to_resume, [&] { return cluster.are_working(lives, now); });
  cluster.witness.require(cluster.are_working(lives, now) && cluster.witness.newest_view() == view,
                          "hiccup_costs_time", "view {} did not go on", view);
}

void require_standstill(Cluster& cluster, const Lives& minority, Time fault) {
  for (const Life* const life : minority) {
    cluster.witness.require(life->last_sent_at < fault + lease && life->view_began < fault,
                            "only_a_majority", "{} went on in a minority", life->process.name);
  }
}

void play_hiccup(Cluster& cluster) {
  const Lives lives = cluster.ranks();
  const std::uint64_t view = cluster.witness.newest_view();
  hiccup(cluster);
  require_same_view(cluster, lives, view);
}

void cut_one_link(Cluster& cluster) {
  const Lives lives = cluster.ranks();
  const Host& one = random().pick_from(lives)->process.host;
  const Host& other =
      random().one_in(2) ? keeper_of(cluster).host : random().pick_from(lives)->process.host;
  const auto is_elsewhere = [&](const Life* life) {
    return &life->process.host != &one && &life->process.host != &other;
  };
  if (std::ranges::none_of(lives, is_elsewhere)) return;  // Nobody could relay.
  const std::uint64_t view = cluster.witness.newest_view();
  catch_at_work(keeper_of(cluster));
  world().trace("the link from h{} to h{} is dead", one.number, other.number);
  cluster.network.set_path(one, other, Path::cut);
  world().sleep_for(12s);
  require_same_view(cluster, lives, view);
}

/// The keeper sees them die, so even one rank may go on.
void crash_ranks(Cluster& cluster) {
  Lives rest = cluster.ranks();
  if (rest.size() < 2) return;
  const std::size_t survivors = random().between(1, rest.size() - 1);
  catch_at_work(random().pick_from(rest)->process);
  const Time fault = begin_fault(cluster);
  while (rest.size() > survivors) {
    Life* const victim = random().pick_from(rest);
    cluster.kill(victim->process);
    std::erase(rest, victim);
  }
  require_resumption(cluster, rest, fault);
}

void lose_hosts(Cluster& cluster) {
  const Hosts side = hosts_of_a_minority(cluster);
  if (side.empty()) return;
  const auto [lost, rest] = divide(cluster, side);
  catch_at_work(lost.front()->process);
  const Time fault = begin_fault(cluster);
  for (Host* const host : side) cluster.cut_power(*host);
  require_resumption(cluster, rest, fault);
}

void pause_ranks(Cluster& cluster) {
  const auto [paused, rest] = divide(cluster, hosts_of_a_minority(cluster));
  if (paused.empty()) return;
  catch_at_work(paused.front()->process);
  const Time fault = begin_fault(cluster);
  for (Life* const life : paused) cluster.set_paused(life->process, true);
  require_resumption(cluster, rest, fault);
}

void cut_off_a_minority(Cluster& cluster) {
  const Hosts side = hosts_of_a_minority(cluster);
  if (side.empty()) return;
  const auto [minority, rest] = divide(cluster, side);
  catch_at_work(keeper_of(cluster));
  const Time fault = begin_fault(cluster);
  cluster.separate(side, Path::cut);
  require_resumption(cluster, rest, fault);
  world().sleep_for(random().between(0s, 5s));
  require_standstill(cluster, minority, fault);
}

void cut_off_a_minority_with_the_keeper(Cluster& cluster) {
  Hosts side = hosts_of_a_minority(cluster);
  side.push_back(&keeper_of(cluster).host);
  const auto [minority, rest] = divide(cluster, side);
  if (minority.size() >= rest.size()) return;
  catch_at_work(keeper_of(cluster));
  const Time fault = begin_fault(cluster, !minority.empty());
  cluster.separate(side, random().pick({Path::cut, Path::rejected}));
  if (random().one_in(2)) cluster.reset_connections(keeper_of(cluster));
  world().sleep_for(random().between(12s, 25s));
  require_standstill(cluster, minority, fault);
}

/// All ranks live, so a new keeper needs no operator, whatever has become of the old one.
void replace_the_keeper(Cluster& cluster) {
  Process& old = keeper_of(cluster);
  const Lives lives = cluster.ranks();
  const auto& hosts = cluster.keeper_hosts();
  Host* next = hosts[hosts[0] == &old.host ? 1 : 0];
  const bool has_host_to_itself = divide(cluster, {&old.host}).first.empty();
  catch_at_work(old);
  switch (random().below(has_host_to_itself ? 4 : 2)) {
    case 0:
      cluster.kill(old);
      next = random().pick_from(hosts);
      break;
    case 1:
      cluster.set_paused(old, true);
      break;
    case 2:
      cluster.cut_power(old.host);
      break;
    default:
      cluster.separate({&old.host}, Path::cut);
  }
  begin_fault(cluster, /*hits_ranks=*/false);
  world().sleep_for(random().spread(10ms, 15s));
  cluster.start_keeper(*next);
  const Time started = world().now();
  const std::uint64_t commit = cluster.witness.highest_commit();
  const auto goes_on = [&] {
    return cluster.witness.highest_commit() > commit && cluster.are_working(lives, started);
  };
  cluster.witness.require(cluster.await(time_to_resume, goes_on), "resumes_in_time",
                          "the job has not gone on {} s after its new keeper started",
                          seconds(time_to_resume));
}

/// A minority of the ranks goes with it, and another keeper starts at once.
void lose_the_keepers_host(Cluster& cluster) {
  Host& old = keeper_of(cluster).host;
  const auto& hosts = cluster.keeper_hosts();
  Host& next = *hosts[hosts[0] == &old ? 1 : 0];
  Hosts side = random().one_in(3) ? Hosts{} : hosts_of_a_minority(cluster);
  std::erase(side, &next);
  side.push_back(&old);
  const auto [lost, rest] = divide(cluster, side);
  if (lost.empty() || lost.size() >= rest.size()) return;
  catch_at_work(keeper_of(cluster));
  const Time fault = begin_fault(cluster, /*hits_ranks=*/false);
  if (random().one_in(2)) {
    for (Host* const host : side) cluster.cut_power(*host);
  } else {
    cluster.separate(side, Path::cut);
  }
  cluster.start_keeper(next);
  require_resumption(cluster, rest, fault, time_to_take_over);
  require_standstill(cluster, lost, fault + 100ms);
}

/// Their ranks run on behind a cut, and are all started again elsewhere.
void replace_silent_hosts(Cluster& cluster) {
  const Hosts side = hosts_of_a_minority(cluster);
  auto [lost, rest] = divide(cluster, side);
  if (lost.empty() || cluster.ranks().size() < cluster.layout.size) return;
  catch_at_work(lost.front()->process);
  const Time fault = begin_fault(cluster);
  // Heartbeats then wait in their buffers, and would renew their leases when they wake.
  if (random().one_in(2)) {
    for (Life* const life : lost) cluster.set_paused(life->process, true);
    world().sleep_for(random().between(0s, 8s));
  }
  cluster.separate(side, Path::cut);
  require_resumption(cluster, rest, fault);
  Lives successors;
  for (const Life* const old : lost)
    successors.push_back(
        &cluster.start_rank(*old->rank, random().pick_from(rest)->process.host, true));
  for (const Life* const life : successors) {
    const auto has_joined = [life] { return life->joined_at != never; };
    cluster.witness.require(cluster.await(fault + time_to_resume - world().now(), has_joined),
                            "resumes_in_time", "{} has not joined in time", life->process.name);
  }
  // The witness checks that they take no message of each other's from now on.
  for (Life* const life : lost) cluster.set_paused(life->process, false);
  world().sleep_for(8s);
}

/// A rank is started again at once, while its old process still talks to others behind a cut.
void replace_one_behind_a_cut(Cluster& cluster) {
  Hosts side;
  for (int tries = 0; tries < 5 && divide(cluster, side).first.size() < 2; ++tries)
    side = hosts_of_a_minority(cluster);
  const auto [lost, rest] = divide(cluster, side);
  if (lost.size() < 2) return;
  const Time fault = begin_fault(cluster);
  cluster.separate(side, Path::cut);
  world().sleep_for(random().spread(1ms, 2s));
  const Life& successor = cluster.start_rank(*random().pick_from(lost)->rank,
                                             random().pick_from(rest)->process.host, true);
  // The witness checks that the others there take no message of the old process's after that.
  const auto has_joined = [&] { return successor.joined_at != never; };
  cluster.witness.require(cluster.await(fault + time_to_take_over - world().now(), has_joined),
                          "resumes_in_time", "{} has not joined in time", successor.process.name);
  world().sleep_for(lease);
}

/// A cut halves the job, and the half without the keeper gets one of its own.
void start_a_rival_keeper(Cluster& cluster) {
  Host& sitting = keeper_of(cluster).host;
  const auto& hosts = cluster.keeper_hosts();
  Host& rival = *hosts[hosts[0] == &sitting ? 1 : 0];
  const Lives lives = cluster.ranks();
  Hosts side{&rival};
  const auto ranks_there = [&] { return divide(cluster, side).first.size(); };
  for (int tries = 0; tries < 20 && 2 * ranks_there() < lives.size(); ++tries) {
    Host* const host = &random().pick_from(lives)->process.host;
    if (host != &sitting) side.push_back(host);
  }
  const auto [lost, rest] = divide(cluster, side);
  if (lost.size() != rest.size()) return;
  catch_at_work(keeper_of(cluster));
  const Time fault = begin_fault(cluster, /*hits_ranks=*/false);
  cluster.separate(side, Path::cut);
  Process& keeper = cluster.start_keeper(rival);
  world().sleep_for(time_to_take_over);
  // The tie goes to the sitting keeper.
  require_standstill(cluster, lost, fault + 100ms);
  // One that hears only its own host of three or more first waits 30 s, as it may be cut off.
  std::set<const Host*> with_ranks;
  for (const Life* life : lives) with_ranks.insert(&life->process.host);
  const bool is_alone =
      with_ranks.size() >= 3 && divide(cluster, {&sitting}).first.size() == rest.size();
  require_resumption(cluster, rest, fault, time_to_take_over + (is_alone ? 30s : 0s));
  require_standstill(cluster, lost, fault + 100ms);
  cluster.kill(keeper);
}

/// The old process still runs.
void start_a_rank_twice(Cluster& cluster) {
  Lives rest = cluster.ranks();
  if (rest.size() < 3) return;
  Life* const old = random().pick_from(rest);
  std::erase(rest, old);
  const Time fault = begin_fault(cluster);
  Host& host = random().one_in(2) ? old->process.host : cluster.spare_host();
  rest.push_back(&cluster.start_rank(*old->rank, host, /*is_restarted=*/true));
  require_resumption(cluster, rest, fault);
}

}  // namespace

void catch_at_work(Process& process) {
  world().await_writes(process, static_cast<unsigned>(random().between(1, 20)), 500ms);
}

Hosts some_hosts(Cluster& cluster) {
  Hosts hosts = cluster.hosts();
  const std::size_t count = random().between(1, (hosts.size() + 1) / 2);
  while (hosts.size() > count) std::erase(hosts, static_cast<Host*>(random().pick_from(hosts)));
  return hosts;
}

void hiccup(Cluster& cluster) {
  Process& victim = any_process(cluster);
  catch_at_work(victim);
  const Duration length = random().one_in(2) ? random().between(3s, longest_hiccup)
                                             : random().spread(1ms, longest_hiccup);
  switch (random().below(4)) {
    case 0:
      cluster.set_paused(victim, true);
      break;
    case 1:
      for (Process* const process : cluster.processes())
        cluster.set_paused(*process, !random().one_in(3));
      break;
    case 2:
      cluster.separate(some_hosts(cluster), Path::cut);
      break;
    default:
      cluster.reset_connections(victim);
  }
  world().sleep_for(length);
  cluster.heal();
}

std::span<const Episode> episodes() {
  static constexpr std::array all{
      Episode{"hiccup", play_hiccup},
      Episode{"dead_link", cut_one_link},
      Episode{"crashes", crash_ranks},
      Episode{"lost_hosts", lose_hosts},
      Episode{"long_pause", pause_ranks},
      Episode{"minority", cut_off_a_minority},
      Episode{"minority_with_keeper", cut_off_a_minority_with_the_keeper},
      Episode{"new_keeper", replace_the_keeper},
      Episode{"keepers_host", lose_the_keepers_host},
      Episode{"replaced_hosts", replace_silent_hosts},
      Episode{"second_process", start_a_rank_twice},
      Episode{"storm", storm, /*may_need_an_operator=*/true},
      Episode{"drain", drain},
      Episode{"drain_in_a_storm", drain_in_a_storm, /*may_need_an_operator=*/true},
      Episode{"hasty_replacement", replace_one_behind_a_cut},
      Episode{"rival_keeper", start_a_rival_keeper},
  };
  return all;
}

}  // namespace landfall::sim::plane
