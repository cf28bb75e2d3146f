// The part of `Pool` that moves ranks from slow hosts to spares.
#include <fmt/format.h>

#include <algorithm>

#include "bootstrap/secret.hpp"
#include "bootstrap/work_file.hpp"
#include "launch/pool.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// After that it is tried anew, for a program that saves more seldom.
constexpr auto time_to_move = 3min;
constexpr auto pause_of_a_slow_host = 1h;

}  // namespace

void Pool::review_work(const Scene& scene) {
  if (Clock::now() < next_review_) return;
  next_review_ = Clock::now() + bootstrap::WorkFile::period(ranks_.agents().setup().slow_after());
  const std::map<Rank, wire::Work> work = ranks_.take_work();
  if (work.empty() || scene.job() == nullptr || state_.is_closing) return;
  std::vector<SlowHosts::Report> reports;
  for (const Rank rank : scene.roll.live) {
    const auto found = work.find(rank);
    reports.push_back(
        {rank, ranks_.host_of(rank), found != work.end() ? found->second : wire::Work{}});
  }
  for (const SlowHosts::Finding& finding : state_.slow_hosts.review(reports, scene.now)) {
    if (finding.earlier_host.empty()) {
      move_from(finding, scene);
      continue;
    }
    ranks_.say(fmt::format(
        "the tasks are slow on {} as they were on {}, so the cause is likely to be theirs",
        finding.host, finding.earlier_host));
    ranks_.spares().bring_back_if_slow(finding.earlier_host);
  }
}

void Pool::move_from(const SlowHosts::Finding& finding, const Scene& scene) {
  const std::string& host = finding.host;
  if (ranks_.is_draining(host)) return;
  const std::vector<Rank> ranks = ranks_on({host}, scene);
  std::int64_t room = std::ranges::count_if(ranks_.spares().ready(), [&](const Berth& berth) {
    return berth.slot.host != host && ranks_.is_fit(berth);
  });
  for (const auto& [id, drain] : state_.drains) {
    for (const Rank rank : ranks_on(drain.hosts, scene))
      room -= state_.successions.contains(rank) ? 0 : 1;
  }
  const char* obstacle = nullptr;
  if (!state_.slow_hosts.may_move_from(host)) obstacle = "earlier moves have yet to help";
  if (room < std::ssize(ranks)) obstacle = "no spare has room for its ranks";
  if (obstacle != nullptr && !finding.is_new) return;
  ranks_.say(fmt::format("{} is slow: its tasks take {:.1f} times as long as on a typical host{}{}",
                         host, finding.slowdown, obstacle != nullptr ? ", but " : "; draining it",
                         obstacle != nullptr ? obstacle : ""));
  if (obstacle != nullptr) return;
  const auto id = bootstrap::random_value<std::uint64_t>();
  drain(id, {host}, scene.now + time_to_move);
  state_.drains[id].is_for_slowness = true;
  state_.slow_hosts.note_move(host, ranks, scene.now);
}

/// Its agent stays, so that the host can be a last resort.
bool Pool::has_settled_move(const Drain& drain, const Scene& scene) {
  const std::string& host = drain.hosts.front();
  const bool is_overtaken = std::ranges::any_of(state_.drains, [&](const auto& each) {
    return !each.second.is_for_slowness && std::ranges::count(each.second.hosts, host) > 0;
  });
  if (is_overtaken) {
    state_.slow_hosts.call_off(host);
    return true;
  }
  const std::vector<Rank> ranks = ranks_on(drain.hosts, scene);
  if (ranks.empty()) {
    ranks_.spares().set_aside_as_slow(host, scene.now + pause_of_a_slow_host);
    ranks_.say(fmt::format("the ranks have left the slow host {}", host));
    return true;
  }
  if (scene.now < drain.deadline ||
      std::ranges::any_of(ranks, [&](Rank rank) { return is_leaving(rank, scene); }))
    return false;
  ranks_.say(fmt::format("the ranks are still on the slow host {}: {}", host,
                         explain_delay(ranks.front(), scene)));
  state_.slow_hosts.call_off(host);
  return true;
}

bool Pool::fall_back_on_slow_hosts(LaunchLog& log, const Roll& roll) {
  Scene scene{log, roll, Calendar::now()};
  bool has_gained = ranks_.spares().bring_back_if_slow();
  std::erase_if(state_.drains, [&](const auto& each) {
    const Drain& drain = each.second;
    if (!drain.is_for_slowness) return false;
    bool is_too_late = false;
    for (const Rank rank : ranks_on(drain.hosts, scene)) {
      if (state_.successions.contains(rank)) withdraw(rank, scene, /*is_host_at_fault=*/false);
      is_too_late |= state_.successions.contains(rank);
    }
    if (is_too_late) return false;
    state_.slow_hosts.call_off(drain.hosts.front());
    return has_gained = true;
  });
  find_leavers(scene);
  if (has_gained) ranks_.say("the job needs all of its hosts, even slow ones");
  return has_gained;
}

}  // namespace landfall::launch
