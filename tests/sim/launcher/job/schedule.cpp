#include "tests/sim/launcher/job/schedule.hpp"

#include <algorithm>

namespace landfall::sim::launcher {
namespace {

using Role = Task::Role;

/// A host that was lost is used again after 5 s, which doubles with each loss.
constexpr Duration time_to_return = 45s;
/// For what a fault has set off to show, such as a retirement.
constexpr Duration time_to_settle = 12s;
constexpr Duration time_for_a_calm_end = 20s;
/// An agent that has lost its supervisor waits 68 s, and a rank 90 s for its keeper.
constexpr Duration time_for_any_end = 150s;

Random& random() { return world().choices; }

Layout choose_layout() {
  Layout layout{.hosts = static_cast<unsigned>(random().between(3, 6)),
                .slots = random().pick({1U, 1U, 2U}),
                .spares = random().pick({0U, 0U, 1U, 2U}),
                .restarts = random().one_in(2),
                .shrinks = random().one_in(2)};
  layout.restarts |= layout.spares == 0 && !layout.shrinks;
  return layout;
}

void choose_conditions(Site& site) {
  world().longest_wake_up = random().spread(20us, 5ms);
  site.network.latency = random().spread(20us, 5ms);
  site.network.jitter = random().between(0us, site.network.latency);
  site.network.split_odds = random().pick({0U, 3U, 30U});
  site.habits = {.step_time = random().between(300ms, 1s),
                 .steps_per_save = random().spread(1, 64),
                 .has_checkpoints = random().one_in(2)};
  const Layout& layout = site.layout;
  world().trace("{} hosts of {} slots, {} spares{}{}; {} every {} steps of {:.3f} s", layout.hosts,
                layout.slots, layout.spares, layout.restarts ? ", --restart" : "",
                layout.shrinks ? ", --min-ranks" : "",
                site.habits.has_checkpoints ? "checkpoints" : "commits", site.habits.steps_per_save,
                seconds(site.habits.step_time));
}

void start(Site& site) {
  for (Hosts waiting = site.hosts(); !waiting.empty();) {
    Host* const host = random().pick_from(waiting);
    std::erase(waiting, host);
    site.start_agent(*host);
    world().sleep_for(random().spread(10us, 1s));
  }
  require_work(site, world().now());
}

/// Returns whether the job has all its ranks again. Some that it has left out never come back.
bool settle(Site& site) {
  const auto is_whole = [&] { return site.witness.members() == site.layout.size(); };
  world().sleep_for(time_to_settle);
  Site::await(time_to_return, is_whole);
  require_work(site, world().now());
  if (!is_whole()) return false;
  site.witness.harmed_hosts.clear();
  site.witness.may_undo_steps = false;
  return true;
}

void await_the_end(Site& site, Duration limit) {
  const auto has_ended = [&] { return site.running(Role::agent).empty(); };
  if (Site::await(limit, has_ended)) return;
  site.witness.require(false, "jobs_end", "{} still runs after {} s",
                       site.running(Role::agent).front()->process.name, seconds(limit));
}

void finish_calmly(Site& site) {
  const std::vector<Task*> agents = site.running(Role::agent);
  site.habits.is_to_finish = true;
  await_the_end(site, time_for_a_calm_end);
  for (const Task* const agent : agents) {
    site.witness.require(agent->process.status == 0, "finished_means_zero", "{} gives {}",
                         agent->process.name, agent->process.status.value_or(-1));
  }
}

/// From here on any status will do but a false 0.
void harm_the_end(Site& site) {
  site.witness.may_undo_steps = true;
  const std::vector<Task*> ranks = site.running(Role::rank);
  Task& rank = *random().pick_from(ranks);
  const auto kind = random().below(3);
  if (kind == 0) {
    const int number = random().pick({SIGTERM, SIGINT});
    for (Task* const agent : site.running(Role::agent)) site.signal(*agent, number);
    return await_the_end(site, time_for_any_end);
  }
  site.habits.is_to_finish = true;
  world().await_writes(rank.process, static_cast<unsigned>(random().between(1, 30)), 2s);
  kind == 1 ? site.signal(rank, SIGKILL) : lose_host(site, pick_host(site));
  await_the_end(site, time_for_any_end);
}

void play(Site& site, const std::optional<Episode>& only) {
  choose_conditions(site);
  start(site);
  bool is_whole = true;
  for (auto left = only ? 1 : random().between(1, 3); left > 0 && is_whole; --left) {
    const std::span<const Episode> all = episodes();
    const Episode& episode = only ? *only : random().pick_from(all);
    world().sleep_for(random().between(2s, 6s));
    world().trace("=== {}", episode.name);
    episode.play(site);
    is_whole = settle(site);
  }
  world().trace("=== the end");
  site.witness.is_ending = true;
  !only&& is_whole&& random().one_in(2) ? harm_the_end(site) : finish_calmly(site);
}

}  // namespace

plane::Outcome run_schedule(const Request& request) {
  const auto in_the_child = [&](const std::filesystem::path& scratch,
                                const plane::Conclude& conclude) {
    const auto end = [&](const Witness& witness, const std::string& violation) {
      conclude({violation,
                {.views = witness.newest_view(),
                 .commits = witness.saves(),
                 .has_finished = witness.has_finished()}});
    };
    Site site(request.layout.value_or(choose_layout()), scratch,
              [&](const std::string& violation) { end(site.witness, violation); });
    play(site, request.episode);
    end(site.witness, {});
  };
  return plane::run_in_a_child(request.seed, request.is_traced, in_the_child);
}

}  // namespace landfall::sim::launcher
