#include "tests/sim/launcher/job/episodes.hpp"

#include <algorithm>

namespace landfall::sim::launcher {
namespace {

using plane::Path;
using Role = Task::Role;

constexpr Duration longest_hiccup = 4900ms;
constexpr Duration longest_outage = 29s;
constexpr Duration time_to_resume = 20s;
/// After SIGTERM an agent waits 25 s for a save, and then 25 s for its output.
constexpr Duration time_to_leave = 60s;

Random& random() { return world().choices; }

/// Half of them are near the limit.
Duration length_of_a_hiccup() {
  return random().one_in(2) ? random().spread(1ms, longest_hiccup)
                            : random().between(2s, longest_hiccup);
}

Task& agent_on(Site& site, const Host& host) { return *site.running(Role::agent, &host).at(0); }

Task& any_process_on(Site& site, const Host& host) {
  std::vector<Task*> all;
  for (const Role role : {Role::agent, Role::supervisor, Role::rank})
    std::ranges::copy(site.running(role, &host), std::back_inserter(all));
  return *random().pick_from(all);
}

/// Whether the job has a remedy for the loss of so many hosts. It counts a spare for each.
bool spend_remedy(Site& site, unsigned hosts = 1) {
  if (site.layout.restarts || site.layout.shrinks) return true;
  if (site.spares_left < hosts) return false;
  site.spares_left -= hosts;
  return true;
}

/// Returns when the process is busy, since a fault then does most harm.
void catch_at_work(Task& task) {
  world().await_writes(task.process, static_cast<unsigned>(random().between(1, 20)), 1s);
}

void allow_a_failure_on(Site& site, const Host& host) {
  site.witness.harmed_hosts.insert(&host);
  site.witness.may_undo_steps = true;
}

/// Runs `action` after that time, while the episode goes on. It must not wait.
void after(Duration delay, std::function<void()> action) {
  world().at(world().now() + delay, std::move(action));
}

void hiccup_on(Site& site, Host& host) {
  Task& task = any_process_on(site, host);
  const Duration length = length_of_a_hiccup();
  catch_at_work(task);
  switch (random().below(4)) {
    case 0:
      site.kernel.set_paused(task, true);
      break;
    case 1:
      site.set_paused(host, true);
      break;
    case 2:
      site.separate(host, random().pick({Path::cut, Path::rejected}));
      break;
    default:
      return Site::reset_connections(task);
  }
  world().sleep_for(length);
  site.set_paused(host, false);
  site.separate(host, Path::open);
}

void hiccup(Site& site) {
  const Time began = world().now();
  hiccup_on(site, pick_host(site));
  require_work(site, began);
}

/// The whole network is out, and some hosts get it back later than the rest.
void outage(Site& site) {
  site.witness.may_undo_steps = true;
  const Duration lag = random().between(0s, 6s);
  Hosts late = site.hosts();
  for (const Host* const host : late) site.separate(*host, Path::cut);
  for (auto count = random().below((late.size() + 1) / 2); late.size() > count;)
    std::erase(late, static_cast<Host*>(random().pick_from(late)));
  world().sleep_for(random().between(1s, longest_outage - lag));
  world().trace("the network is back");
  site.network.open_all_paths();
  for (const Host* const host : late) site.separate(*host, Path::cut);
  world().sleep_for(lag);
  for (const Host* const host : late) site.separate(*host, Path::open);
  require_work(site, world().now());
}

void crash_a_rank(Site& site) {
  const std::vector<Task*> ranks = site.running(Role::rank);
  Task& rank = *random().pick_from(ranks);
  catch_at_work(rank);
  allow_a_failure_on(site, rank.process.host);
  site.signal(rank, SIGKILL);
  require_work(site, world().now());
}

void crash(Site& site) {
  if (spend_remedy(site)) crash_a_rank(site);
}

void crash_after_a_spares_hiccup(Site& site) {
  if (site.spares_left == 0 || !spend_remedy(site)) return;
  hiccup_on(site, *site.hosts().back());
  world().sleep_for(random().spread(10ms, 6s));
  crash_a_rank(site);
}

void supervisor_crash(Site& site) {
  Task& supervisor = *site.running(Role::supervisor).at(0);
  catch_at_work(supervisor);
  site.witness.may_undo_steps = true;
  site.signal(supervisor, SIGKILL);
  require_work(site, world().now());
}

void agent_crash(Site& site) {
  if (!spend_remedy(site)) return;
  Host& host = pick_host(site);
  Task& agent = agent_on(site, host);
  catch_at_work(agent);
  allow_a_failure_on(site, host);
  site.witness.lost_agents.insert(&agent);
  site.signal(agent, SIGKILL);
  const Time fault = world().now();
  const Duration absence = random().spread(100ms, 60s);
  after(absence, [&] { site.start_agent(host); });
  require_work(site, fault);
  world().sleep_for(fault + absence - world().now());
}

/// Its network may come up after its agent, as in a container.
void reboot(Site& site, Host& host) {
  catch_at_work(any_process_on(site, host));
  lose_host(site, host);
  const Time fault = world().now();
  const Duration absence = random().spread(200ms, 60s);
  const Duration lag = random().one_in(2) ? 0s : random().between(0s, 3s);
  after(absence, [&] {
    host.is_up = true;
    site.separate(host, Path::cut);
    site.start_agent(host);
  });
  after(absence + lag, [&] { site.separate(host, Path::open); });
  require_work(site, fault);
  world().sleep_for(fault + absence + lag - world().now());
}

void lost_host(Site& site) {
  if (spend_remedy(site)) reboot(site, pick_host(site));
}

/// The supervisor's host is lost while another has a full TMPDIR, and so cannot run one.
void full_disk(Site& site) {
  if (!spend_remedy(site)) return;
  Hosts others = site.hosts();
  std::erase(others, &site.supervisors_host());
  const Host* const full = random().one_in(2) ? others.front() : random().pick_from(others);
  world().trace("h{} has a full disk", full->number);
  site.kernel.full_disks.insert(full);
  reboot(site, site.supervisors_host());
  site.kernel.full_disks.clear();
}

/// Their agents leave by themselves, and the hosts come back later.
void see_off(Site& site, const Hosts& hosts) {
  const auto has_left = [&](const Host* host) { return site.running(Role::agent, host).empty(); };
  site.witness.require(
      Site::await(time_to_leave, [&] { return std::ranges::all_of(hosts, has_left); }),
      "agents_leave", "an agent that was to go is still there");
  for (Host* const host : hosts) site.cut_power(*host);
  require_work(site, world().now());
  for (Host* const host : hosts) {
    world().sleep_for(random().spread(100ms, 30s));
    host->is_up = true;
    site.start_agent(*host);
  }
}

void allow_to_leave(Site& site, const Host& host) {
  site.witness.harmed_hosts.insert(&host);
  site.witness.leaving_agents.insert(&agent_on(site, host));
}

void give_notice(Site& site, const Hosts& hosts) {
  if (!spend_remedy(site, hosts.size())) return;
  for (const Host* const host : hosts) {
    allow_to_leave(site, *host);
    site.signal(agent_on(site, *host), SIGTERM);
    world().sleep_for(random().spread(10us, 500ms));
  }
  see_off(site, hosts);
}

void notice(Site& site) { give_notice(site, {&pick_host(site)}); }

void notices_to_half(Site& site) {
  Hosts hosts = site.working_hosts();
  if (hosts.size() != site.layout.hosts) return;
  while (hosts.size() > site.layout.hosts / 2)
    std::erase(hosts, static_cast<Host*>(random().pick_from(hosts)));
  give_notice(site, hosts);
}

void drain(Site& site) {
  if (!site.layout.shrinks && site.spares_left == 0) return;
  site.spares_left -= std::min(site.spares_left, 1U);
  Host& host = pick_host(site);
  allow_to_leave(site, host);
  const Task& command = site.start_command("drain", host);
  Site::await(time_to_leave, [&] { return !command.is_running(); });
  site.witness.require(command.process.status == 0, "drains_succeed", "the drain of h{} has not",
                       host.number);
  // The host may be switched off at once.
  site.cut_power(host);
  see_off(site, {&host});
}

constexpr std::array all{
    Episode{"calm", [](Site&) {}},
    Episode{"hiccup", hiccup},
    Episode{"outage", outage},
    Episode{"crash", crash},
    Episode{"spares_hiccup", crash_after_a_spares_hiccup},
    Episode{"supervisor_crash", supervisor_crash},
    Episode{"agent_crash", agent_crash},
    Episode{"lost_host", lost_host},
    Episode{"full_disk", full_disk},
    Episode{"notice", notice},
    Episode{"notices_to_half", notices_to_half},
    Episode{"drain", drain},
};

}  // namespace

std::span<const Episode> episodes() { return all; }

void require_work(const Site& site, Time fault) {
  // The promise is for the beginning of a step, and only its end shows.
  const Time end = fault + time_to_resume + site.habits.step_time;
  const bool works =
      Site::await(end - world().now(), [&] { return site.witness.has_worked_since(fault); });
  site.witness.require(works, "work_resumes", "no step in the {} s from {:.3f} s",
                       seconds(time_to_resume), seconds(fault - Scheduler::dawn));
}

void lose_host(Site& site, Host& host) {
  allow_a_failure_on(site, host);
  for (const Task* const agent : site.running(Role::agent, &host))
    site.witness.lost_agents.insert(agent);
  site.cut_power(host);
}

Host& pick_host(Site& site) {
  const Hosts hosts = site.hosts();
  Host& any = *random().pick_from(hosts);
  return random().one_in(2) ? site.supervisors_host() : any;
}

}  // namespace landfall::sim::launcher
