#include "tests/sim/plane/job/schedule.hpp"

#include <algorithm>
#include <set>

namespace landfall::sim::plane {
namespace {

/// Far more than any deadline, so that only a job that is stuck misses it.
constexpr Duration time_to_recover = 40s;

Scheduler& world() { return Scheduler::instance(); }
Random& random() { return world().choices; }

void choose_physics(Cluster& cluster) {
  world().longest_wake_up = random().spread(20us, 2ms);
  cluster.network.latency = random().spread(20us, 5ms);
  cluster.network.jitter = random().between(0us, cluster.network.latency);
  cluster.network.split_odds = random().pick({0U, 3U, 30U});
  cluster.plan.step_time = random().between(100ms, 600ms);
  cluster.plan.do_all_commit = random().one_in(2);
  const Layout& layout = cluster.layout;
  world().trace("{} ranks, {} to a host, {}; latency {:.6f} s", layout.size, layout.ranks_per_host,
                layout.has_folder ? "a job folder" : "a list of hosts",
                seconds(cluster.network.latency));
}

bool await_work(Cluster& cluster) {
  const Time now = world().now();
  return cluster.await(time_to_recover, [&] {
    return cluster.ranks().empty() || cluster.are_working(cluster.ranks(), now);
  });
}

/// Its parent starts it again, and cannot know how far the job has got.
void crash_and_restart(Cluster& cluster) {
  const auto all = cluster.processes();
  Process& victim = *random().pick_from(all);
  catch_at_work(victim);
  cluster.kill(victim);
  world().sleep_for(random().spread(1ms, 3s));
  const auto& lives = cluster.witness.lives;
  const auto life = std::ranges::find(lives, &victim, [](auto& each) { return &each.process; });
  if (life == lives.end()) {
    cluster.start_keeper(victim.host);
  } else {
    cluster.start_rank(*life->rank, victim.host, /*is_restarted=*/true);
  }
}

/// The ranks start in any order, and meet a hiccup or a crash while they join.
void found(Cluster& cluster) {
  std::vector<Rank> waiting;
  for (Rank rank = 0; rank < cluster.layout.size; ++rank) waiting.push_back(rank);
  cluster.start_keeper(*cluster.keeper_hosts()[0]);
  if (cluster.layout.has_folder) world().sleep_for(100ms);
  while (!waiting.empty()) {
    const Rank rank = random().pick_from(waiting);
    std::erase(waiting, rank);
    cluster.start_rank(rank, cluster.home_of(rank), /*is_restarted=*/false);
    if (!waiting.empty()) world().sleep_for(random().spread(10us, 1s));
  }
  if (!random().one_in(3)) random().one_in(2) ? hiccup(cluster) : crash_and_restart(cluster);
}

std::set<Rank> ranks_without_a_process(Cluster& cluster) {
  std::set<Rank> ranks;
  for (Rank rank = 0; rank < cluster.layout.size; ++rank) ranks.insert(rank);
  for (const Life* const life : cluster.ranks()) ranks.erase(*life->rank);
  return ranks;
}

/// As the manual tells an operator. It says only what is true.
void declare_the_dead(Cluster& cluster) {
  // Its word is about all processes of a rank, so it first ends those that are still joining.
  for (Life& life : cluster.witness.lives) {
    if (!cluster.witness.is_in_newest_view(life)) cluster.kill(life.process);
  }
  const std::set<Rank> dead = ranks_without_a_process(cluster);
  if (dead.empty()) return;
  const auto retire = [&](const std::string& more) {
    const Process& command = cluster.start_retiring(dead, "--dead " + more);
    cluster.await(time_to_recover, [&] { return command.status.has_value(); });
    return command.status == 0;
  };
  // The log may be one commit ahead of what any program has heard.
  const std::uint64_t commit = cluster.witness.highest_commit();
  if (!retire("") && !retire(fmt::format("--last-commit {}", commit)))
    retire(fmt::format("--last-commit {}", commit + 1));
}

bool has_survivor(Cluster& cluster, bool must_be_wanted = false) {
  return std::ranges::any_of(cluster.ranks(), [&](const Life* life) {
    return cluster.witness.is_in_newest_view(*life) && !(must_be_wanted && life->is_unwanted);
  });
}

/// Ends all faults, and leaves a working job with one keeper. False if no member is left.
bool recover(Cluster& cluster, bool may_need_an_operator) {
  cluster.heal();
  if (cluster.keepers().empty()) cluster.start_keeper(*random().pick_from(cluster.keeper_hosts()));
  cluster.witness.require(
      cluster.await(time_to_recover, [&] { return !cluster.is_operator_busy(); }), "views_go_on",
      "`landfall retire` hangs");
  bool is_working = await_work(cluster);
  const auto keepers = cluster.keepers();
  if (keepers.size() > 1) {
    cluster.witness.fault_began = never;
    cluster.kill(*keepers.front());
    is_working = await_work(cluster);
  }
  if (!is_working && may_need_an_operator && has_survivor(cluster)) {
    declare_the_dead(cluster);
    is_working = await_work(cluster);
  }
  cluster.witness.fault_began = never;
  if (is_working && has_survivor(cluster)) {
    for (Life* const life : cluster.ranks()) life->is_unwanted = false;
    return true;
  }
  cluster.witness.require(may_need_an_operator && !has_survivor(cluster, /*must_be_wanted=*/true),
                          "views_go_on", "the job is stuck after all faults have ended");
  return false;
}

/// With restarts at home or elsewhere, and with spares.
void refill(Cluster& cluster) {
  const std::set<Rank> vacant = ranks_without_a_process(cluster);
  if (vacant.empty()) return;
  const bool uses_spares = random().one_in(3);
  for (const Rank rank : vacant) {
    Host& host = random().one_in(4) ? cluster.spare_host() : cluster.home_of(rank);
    uses_spares ? cluster.start_spare() : cluster.start_rank(rank, host, /*is_restarted=*/true);
    world().sleep_for(random().spread(10us, 1s));
  }
  if (random().one_in(3)) hiccup(cluster);
  const Time now = world().now();
  const auto is_whole = [&] {
    return cluster.ranks().size() == cluster.layout.size &&
           cluster.are_working(cluster.ranks(), now);
  };
  cluster.witness.require(cluster.await(time_to_recover, is_whole), "replacements_join",
                          "the job did not get all its ranks back");
}

void finish(Cluster& cluster) {
  const std::vector<Life*> ranks = cluster.ranks();
  cluster.plan.last_step = cluster.witness.highest_commit() + 4;
  cluster.await(time_to_recover, [&] { return cluster.ranks().empty(); });
  for (const Life* const life : ranks) {
    cluster.witness.require(life->process.status == 0, "ends_in_order", "{} did not exit with 0",
                            life->process.name);
  }
}

}  // namespace

Layout choose_layout() {
  return {.size = static_cast<Rank>(random().between(2, 7)),
          .ranks_per_host = random().pick<Rank>({1, 1, 2}),
          .has_folder = random().one_in(3),
          .keeper_has_ranks = random().one_in(3)};
}

bool play_schedule(Cluster& cluster, std::span<const Episode> all,
                   const std::optional<Episode>& only) {
  choose_physics(cluster);
  only && only->found != nullptr ? only->found(cluster) : found(cluster);
  cluster.witness.require(await_work(cluster) && cluster.ranks().size() == cluster.layout.size,
                          "founders_join", "the job did not begin with all its ranks");
  const Episode stormy = *std::ranges::find(all, &storm, &Episode::play);
  for (std::uint64_t left = random().between(1, 3); left > 0; --left) {
    const Episode episode = only.value_or(random().one_in(4) ? stormy : random().pick_from(all));
    world().trace("== {}", episode.name);
    episode.play(cluster);
    if (!recover(cluster, episode.may_need_an_operator)) return false;
    if (!random().one_in(4)) refill(cluster);
  }
  finish(cluster);
  return true;
}

}  // namespace landfall::sim::plane
