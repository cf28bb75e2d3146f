#include "launch/pool/pool.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "bootstrap/environment.hpp"
#include "bootstrap/secret.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Step = membership::Plan::Step;

constexpr const char* page = "pool";

/// Whether nothing has happened to the rank, and the plan has not been applied to it.
bool is_as_before(const membership::Job& job, const wire::Member& before) {
  if (!before.is_vacancy()) return job.holds(before) && !job.has_dismissed(before.life);
  return !job.roster()[before.rank].supersedes(before) && !job.is_open(before.rank);
}

}  // namespace

Pool::Pool(RemoteRanks& ranks, const Recovery& recovery, Rank founders, const Notebook& kept)
    : ranks_(ranks),
      recovery_(recovery),
      state_{.wanted = founders, .slow_hosts = SlowHosts(ranks.agents().setup().slow_after())} {
  kept.get(page, state_);
}

void Pool::remember(Notebook& notebook) const { notebook.put(page, state_); }

const membership::Job* Pool::Scene::job() const {
  const Job* const newest = log.job();
  const bool is_at_work = newest != nullptr && newest->view().number > 0 && !newest->is_done();
  return is_at_work && roll.is_recovering ? newest : nullptr;
}

std::vector<Rank> Pool::look(LaunchLog& log, const Roll& roll) {
  give_answers();
  Scene scene{log, roll, Calendar::now()};
  ranks_.stay_in_office(state_.is_closing);
  take_notices(scene);
  find_leavers(scene);
  take_requests(scene);
  judge_drains(scene);
  if (!recovery_.is_on()) return {};
  find_leavers(scene);
  if (review_work(scene)) find_leavers(scene);
  if (cause_to_close(scene) != nullptr && fall_back_on_slow_hosts(log, roll)) find_leavers(scene);
  tend_hosts(scene);
  judge_additions(scene);
  // A closing job ends with its next departure. So it first recovers from one that is under way,
  // whose save may not have reached the folder.
  const bool was_closing = state_.is_closing;
  const char* const cause = cause_to_close(scene);
  if (scene.job() != nullptr && !is_closed_ && (cause != nullptr) != was_closing &&
      !is_any_leaving(scene))
    state_.is_closing = !was_closing;
  std::vector<Rank> come = tend_successors(scene);
  // If the last successor has just failed, the next look must close the job before its rank leaves.
  if (scene.job() == nullptr || (cause == nullptr && cause_to_close(scene) != nullptr)) return come;
  plan_departures(scene);
  if (state_.is_closing && !was_closing) {
    state_.is_closing = !is_any_leaving(scene);  // The keeper may have applied the earlier plan.
    if (state_.is_closing) ranks_.say(fmt::format("{}, so the job saves and then fails", cause));
  }
  if (come.empty() && !state_.is_closing) plan_arrivals(scene);
  return come;
}

void Pool::drain(std::uint64_t id, std::vector<std::string> hosts, Calendar::time_point deadline) {
  state_.drains[id] = {std::move(hosts), Calendar::now(), deadline};
}

void Pool::take_notices(const Scene& scene) {
  // Without views there is no saved work for a restart on a doomed host to put at risk.
  const auto has_views = [](const Job& stage) { return stage.view().number > 0; };
  if (std::ranges::none_of(scene.log.history().jobs(), has_views)) {
    const std::scoped_lock lock(ranks_.agents().mutex());
    ranks_.agents().reprieve_all();
  }
  for (const std::string& host : ranks_.hosts_with_notice()) {
    if (!scene.roll.is_recovering) {
      let_go(host, scene);
    } else if (force_drain(host, scene)) {
      ranks_.say(fmt::format("{} has been told to end; draining it", host));
    }
  }
  if (!state_.has_given_up || is_closed_ || scene.job() == nullptr) return;
  for (const wire::Member& holder : scene.job()->holders()) {
    if (scene.roll.live.contains(holder.rank)) force_drain(ranks_.host_of(holder.rank), scene);
  }
}

bool Pool::force_drain(const std::string& host, const Scene& scene) {
  const std::uint64_t id = bootstrap::hash_of_stage(host) & ~std::uint64_t{1};
  if (state_.drains.contains(id)) return false;
  drain(id, {host}, scene.now + time_to_drain_itself);
  state_.drains[id].is_forced = true;
  for (const Place place : ranks_.places_of(host)) {
    if (const std::uint64_t life = ranks_.life_of(place)) state_.drains[id].lives[place] = life;
  }
  return true;
}

bool Pool::has_come_back(const std::string& host, const Drain& drain) const {
  return std::ranges::any_of(ranks_.places_of(host), [&](Place place) {
    const std::uint64_t life = ranks_.life_of(place);
    return life != 0 && drain.lives.contains(place) && drain.lives.at(place) != life;
  });
}

bool Pool::is_leaving(Rank rank, const Scene& scene) const {
  const Job* const job = scene.log.job();
  if (job == nullptr || rank >= job->size()) return false;
  const wire::Member process = predecessor_of(rank).value_or(job->roster()[rank]);
  return job->has_dismissed(process.life) ||
         (process.is_vacancy() && job->has_left_as_planned(rank));
}

bool Pool::is_any_leaving(const Scene& scene) const {
  return std::ranges::any_of(scene.leavers,
                             [&](const auto& each) { return is_leaving(each.first, scene); });
}

const char* Pool::cause_to_close(const Scene& scene) const {
  if (state_.has_given_up) return "a rank that has left as planned cannot come back";
  const std::size_t live = scene.roll.live.size();
  const std::size_t forced =
      std::ranges::count_if(scene.leavers, [](const auto& each) { return each.second->is_forced; });
  if (2 * forced > live) return "most hosts have been told to end";
  if (scene.job() != nullptr && forced > 0) {
    const std::vector<wire::Member> holders = scene.job()->holders();
    const auto only =
        holders.size() == 1 ? scene.leavers.find(holders[0].rank) : scene.leavers.end();
    if (only != scene.leavers.end() && only->second->is_forced)
      return "the host of the only rank at work has been told to end";
  }
  // Every successor counts, since closing gives its berth back.
  std::size_t room = state_.successions.size();
  for (const Berth& spare : ranks_.spares().ready()) room += ranks_.may_be_fit(spare) ? 1 : 0;
  if (recovery_.min_ranks > 0) room += live - std::min<std::size_t>(live, recovery_.min_ranks);
  if (forced <= room || recovery_.restarts > 0) return nullptr;
  return "the ranks of a host that has been told to end have nowhere to go";
}

void Pool::let_go(const std::string& host, const Scene& scene) {
  ranks_.release(host);
  ranks_.spares().note_loss(host, scene.now).first_try = scene.now + time_to_be_switched_off;
}

std::vector<Rank> Pool::ranks_on(const std::vector<std::string>& hosts, const Scene& scene) const {
  const std::set<std::string_view> named(hosts.begin(), hosts.end());
  std::vector<Rank> ranks;
  std::ranges::copy_if(scene.roll.live, std::back_inserter(ranks),
                       [&](Rank rank) { return named.contains(ranks_.host_of(rank)); });
  return ranks;
}

void Pool::find_leavers(Scene& scene) {
  scene.leavers.clear();
  std::set<std::string> hosts;
  for (auto& [id, drain] : state_.drains) {
    // A spare's new agent may turn out to be on the same machine.
    if (!drain.is_for_slowness) drain.hosts = machines_.all_names_of(drain.hosts);
    hosts.insert(drain.hosts.begin(), drain.hosts.end());
    for (const Rank rank : ranks_on(drain.hosts, scene)) {
      const Drain*& most_urgent = scene.leavers[rank];
      if (most_urgent == nullptr || std::pair(!drain.is_forced, drain.deadline) <
                                        std::pair(!most_urgent->is_forced, most_urgent->deadline))
        most_urgent = &drain;
    }
  }
  ranks_.set_draining(std::move(hosts));
}

void Pool::tend_hosts(const Scene& scene) {
  using Presence = RemoteRanks::Presence;
  Spares& spares = ranks_.spares();
  for (const Rank rank : scene.roll.left_out) ranks_.vacate(rank);
  for (const Berth& berth : std::vector(spares.ready())) {
    if (ranks_.presence_of(berth.place) == Presence::going ||
        ranks_.has_lost_its_agent(berth.place))
      spares.note_loss(berth.slot.host, scene.now);
  }
  std::vector<std::string> back;
  for (auto& [host, absence] : spares.absences()) {
    if (absence.berths.empty() || ranks_.is_draining(host)) continue;
    const bool is_time = absence.is_time_to_try(scene.now) && scene.roll.is_recovering;
    bool is_there = true;
    for (const Berth& berth : absence.berths) {
      // The user has added the host, so the agent of its last life is not worth a wait.
      if (absence.is_asked_for) ranks_.forget_last_agent(berth.place);
      const Presence presence = ranks_.presence_of(berth.place);
      is_there = is_there && presence == Presence::heard;
      const std::uint64_t life = ranks_.life_of(berth.place);
      const std::uint64_t last_life = std::exchange(absence.lives[berth.place], life);
      absence.has_lost_its_agent |=
          presence == Presence::absent || (last_life != 0 && life != last_life);
      if (!is_time || (presence != Presence::absent && presence != Presence::going)) continue;
      ranks_.summon(berth.place);
      absence.note_try(scene.now);
    }
    // An agent that the user has started anew is as good as `landfall add`.
    const bool is_wanted =
        absence.is_asked_for ||
        (absence.is_awaited() ? scene.now >= absence.until : absence.has_lost_its_agent);
    if (is_there && is_wanted) back.push_back(host);
  }
  for (const std::string& host : back) {
    const bool is_added = spares.absences().at(host).is_asked_for;
    if (is_added && refuse_second_name(host)) continue;
    ranks_.say(fmt::format("{} is ready for ranks", host));
    spares.bring_back(host);
    if (is_added) grow_by(host, scene);
  }
}

std::vector<Rank> Pool::tend_successors(const Scene& scene) {
  std::vector<Rank> come;
  for (const auto& [rank, succession] : std::map(state_.successions)) {
    const auto& [before, stages, began] = succession;
    const Job* const job = scene.log.job();
    const bool is_of_this_stage = job != nullptr && stages == scene.log.history().jobs().size();
    if (is_of_this_stage && before.is_vacancy() && !is_as_before(*job, before)) {
      scene.log.retire_process(before);
      ranks_.say(fmt::format("rank {} joins the job on {}", rank, hand_over(rank).value()));
      come.push_back(rank);
      continue;
    }
    // The supervisor hands a rank over once it has dealt with the end of its process.
    const bool is_live = scene.roll.live.contains(rank);
    if (is_of_this_stage && is_live && !is_as_before(*job, before)) continue;
    const Plan::Item* const item = is_of_this_stage ? job->plan().find(rank) : nullptr;
    const bool is_overdue = item != nullptr && item->step == Step::expected &&
                            scene.now > began + bootstrap::join_timeout_from_environment();
    const bool has_failed = is_overdue || ranks_.has_lost_successor(rank);
    const bool is_wanted = is_of_this_stage && scene.job() != nullptr && !state_.is_closing &&
                           (before.is_vacancy() || scene.leavers.contains(rank)) &&
                           !ranks_.is_draining(ranks_.host_of_successor(rank));
    // The plan should not be applied for a successor that may be dead, unless the rank must go
    // anyway and has no other spare. A short silence is not held against the host.
    const auto leaver = scene.leavers.find(rank);
    const bool is_in_doubt = ranks_.is_successor_silent(rank) &&
                             (leaver == scene.leavers.end() || !leaver->second->is_forced ||
                              std::ranges::any_of(ranks_.spares().ready(),
                                                  std::bind_front(&RemoteRanks::is_fit, &ranks_)));
    if (has_failed || is_in_doubt || !is_wanted) withdraw(rank, scene, has_failed);
  }
  return come;
}

/// The log comes first, since the keeper may apply the plan at this very moment.
void Pool::withdraw(Rank rank, const Scene& scene, bool is_host_at_fault) {
  const Succession& succession = state_.successions.at(rank);
  scene.log.plan({rank}, Step::withdrawn);
  const bool is_too_late = scene.log.job() != nullptr &&
                           succession.stages == scene.log.history().jobs().size() &&
                           (succession.before.is_vacancy() || scene.roll.live.contains(rank)) &&
                           !is_as_before(*scene.log.job(), succession.before);
  if (is_too_late) return;
  if (is_host_at_fault) {
    const std::string& host = ranks_.host_of_successor(rank);
    ranks_.say(fmt::format("the next process of rank {} has failed to start on {}", rank, host));
    ranks_.spares().note_loss(host, scene.now);
  }
  ranks_.drop_successor(rank);
  state_.successions.erase(rank);
}

bool Pool::start_successor(Rank rank, const Scene& scene) {
  if (state_.is_closing || !ranks_.start_successor(rank)) return false;
  state_.successions[rank] = {scene.log.job()->roster()[rank], scene.log.history().jobs().size(),
                              scene.now};
  return true;
}

std::size_t Pool::count_comers() const {
  return std::ranges::count_if(state_.successions,
                               [](const auto& each) { return each.second.before.is_vacancy(); });
}

std::int64_t Pool::room_to_shrink(const Scene& scene) const {
  std::int64_t room =
      recovery_.min_ranks == 0 ? 0 : std::ssize(scene.roll.live) - recovery_.min_ranks;
  const Job* const job = scene.log.job();
  for (const auto& [rank, drain] : scene.leavers) {
    const bool is_planned = job != nullptr && rank < job->size() &&
                            (job->plan().find(rank) != nullptr || job->is_open(rank));
    room -= is_planned && !state_.successions.contains(rank) ? 1 : 0;
  }
  return room;
}

void Pool::plan_departures(const Scene& scene) {
  const Job& job = *scene.job();
  std::map<std::pair<Step, Plan::Deadline>, std::vector<Rank>> steps;
  for (const Plan::Item& item : job.plan().items()) {
    const Rank rank = item.member.rank;
    // A process that has come too late for a view enters its open rank itself.
    const bool is_wanted = item.member.is_vacancy()
                               ? state_.successions.contains(rank) || job.is_open(rank)
                               : scene.leavers.contains(rank);
    if (!is_wanted) steps[{Step::withdrawn, Plan::Deadline::max()}].push_back(rank);
  }
  std::int64_t room = room_to_shrink(scene);
  const bool is_alone = job.holders().size() == 1;
  for (const auto& [rank, drain] : scene.leavers) {
    // A restart that is on its way is drained once it is a member.
    if (rank >= job.size() || !job.is_held(rank) || !job.is_in_view(job.roster()[rank])) continue;
    const auto succession = state_.successions.find(rank);
    if (succession != state_.successions.end() && !is_as_before(job, succession->second.before))
      continue;
    const Plan::Item* const item = job.plan().find(rank);
    Step step = item != nullptr ? item->step : Step::expected;
    if (succession != state_.successions.end()) {
      // It is better to go on without the rank for a while than to lose work with the host.
      const bool is_late =
          !drain->is_for_slowness && drain->deadline - scene.now < scene.now - drain->began;
      if (step == Step::expected && is_late && (drain->is_forced || room-- > 0)) step = Step::vital;
    } else if (item != nullptr) {
      // A loss since may have left the job too few ranks to do without this one.
      if (step == Step::expected || (Plan::is_due(step) && !drain->is_forced && room < 0)) {
        step = Step::withdrawn;
        ++room;
      }
    } else if (!start_successor(rank, scene)) {
      if (drain->is_for_slowness || (!drain->is_forced && room <= 0)) continue;
      --room;
      step = Step::due;
    }
    const bool is_sure = !state_.is_closing && (state_.successions.contains(rank) || room >= 0);
    if (step == Step::last || (step == Step::due && !is_sure)) step = Step::vital;
    if (step == Step::vital && state_.is_closing && is_alone) step = Step::last;
    // The log has deadlines in whole milliseconds.
    if (!drain->announced)
      drain->announced =
          std::chrono::floor<std::chrono::milliseconds>(drain->deadline + scene.to_wall_clock);
    if (item == nullptr || item->step != step || item->deadline != drain->announced)
      steps[{step, *drain->announced}].push_back(rank);
  }
  // Those that are expected come first, and hold back the notice of the others.
  for (const auto& [step, ranks] : steps) scene.log.plan(ranks, step.first, step.second);
}

void Pool::plan_arrivals(const Scene& scene) {
  const Job& job = *scene.job();
  std::size_t count = scene.roll.live.size() + count_comers();
  std::vector<Rank> unplanned;
  for (const Rank rank : scene.roll.left_out) {
    if (rank >= job.size() || !job.roster()[rank].is_vacancy() || job.is_open(rank)) continue;
    if (!state_.successions.contains(rank)) {
      if (count >= state_.wanted || ranks_.spares().ready().empty() ||
          !start_successor(rank, scene))
        continue;
      ++count;
    }
    if (job.plan().find(rank) == nullptr) unplanned.push_back(rank);
  }
  if (!unplanned.empty()) scene.log.plan(unplanned, Step::expected);
}

std::optional<wire::Member> Pool::predecessor_of(Rank rank) const {
  const auto found = state_.successions.find(rank);
  return found == state_.successions.end() ? std::nullopt : std::optional(found->second.before);
}

void Pool::drop_successors() {
  for (const auto& [rank, succession] : std::exchange(state_.successions, {}))
    ranks_.drop_successor(rank);
}

bool Pool::owes_a_handover(const Job& job) const {
  return std::ranges::any_of(state_.successions, [&](const auto& each) {
    const auto& [rank, succession] = each;
    return rank < job.size() && job.roster()[rank].generation > succession.before.generation;
  });
}

std::optional<std::string> Pool::hand_over(Rank rank) {
  if (state_.successions.erase(rank) == 0) return std::nullopt;
  ranks_.adopt_successor(rank);
  return ranks_.host_of(rank);
}

}  // namespace landfall::launch
