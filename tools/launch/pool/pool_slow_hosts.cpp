// The part of `Pool` that moves ranks from slow hosts to spares, and that falls back on hosts in
// need.
#include <fmt/format.h>

#include <algorithm>

#include "bootstrap/secret.hpp"
#include "bootstrap/work_file.hpp"
#include "launch/pool/pool.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// After that it is tried anew, for a program that saves more seldom.
constexpr auto time_to_move = 3min;
constexpr auto pause_of_a_slow_host = 1h;
constexpr std::size_t most_hosts_named = 8;

}  // namespace

bool Pool::review_work(const Scene& scene) {
  if (Clock::now() < next_review_) return false;
  next_review_ = Clock::now() + bootstrap::WorkFile::period(ranks_.agents().setup().slow_after());
  const std::map<Rank, wire::Work> work = ranks_.take_work();
  if (work.empty() || scene.job() == nullptr || state_.is_closing) return false;
  std::vector<SlowHosts::Report> reports;
  for (const Rank rank : scene.roll.live) {
    const auto found = work.find(rank);
    reports.push_back(
        {rank, ranks_.host_of(rank), found != work.end() ? found->second : wire::Work{}});
  }
  const std::vector<SlowHosts::Finding> findings = state_.slow_hosts.review(reports, scene.now);
  if (!findings.empty()) act_on(findings, scene);
  return !findings.empty();
}

void Pool::act_on(const std::vector<SlowHosts::Finding>& findings, const Scene& scene) {
  Spares& spares = ranks_.spares();
  std::map<std::string, std::int64_t> room_on;
  std::int64_t room = 0;
  for (const Berth& berth : spares.ready()) {
    if (!ranks_.is_fit(berth)) continue;
    ++room_on[berth.slot.host];
    ++room;
  }
  for (const auto& [rank, drain] : scene.leavers) room -= state_.successions.contains(rank) ? 0 : 1;
  std::size_t kept = 0;
  for (const auto& [host, ranks, slowdown, is_new, earlier_host] : findings) {
    if (ranks_.is_draining(host)) continue;
    const std::string news = fmt::format(
        "{} is slow: its tasks take {:.1f} times as long as on a typical host", host, slowdown);
    const bool has_room = room - room_on[host] >= std::ssize(ranks);
    if (!earlier_host.empty()) {
      ranks_.say(fmt::format(
          "the tasks are slow on {} as they were on {}, so the cause is likely to be theirs", host,
          earlier_host));
      spares.bring_back_if_slow(earlier_host);
    } else if (has_room && state_.slow_hosts.may_move_from(host)) {
      ranks_.say(news + "; draining it");
      room -= std::ssize(ranks) + room_on[host];
      const auto id = bootstrap::random_value<std::uint64_t>();
      drain(id, {host}, scene.now + time_to_move);
      state_.drains[id].is_for_slowness = true;
      state_.slow_hosts.note_move(host, ranks, scene.now);
    } else if (is_new && ++kept <= most_hosts_named) {
      ranks_.say(news + (has_room ? ", but earlier moves have yet to help"
                                  : ", but no spare has room for its ranks"));
    }
  }
  if (kept > most_hosts_named)
    ranks_.say(fmt::format("the job stays on {} more slow hosts", kept - most_hosts_named));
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

void Pool::end_pauses() {
  const auto is_heard = [this](const Berth& berth) {
    return ranks_.presence_of(berth.place) == RemoteRanks::Presence::heard;
  };
  std::vector<std::string> back;
  for (const auto& [host, absence] : ranks_.spares().absences()) {
    if (absence.is_awaited() && !absence.is_asked_for && !absence.berths.empty() &&
        !ranks_.is_draining(host) && std::ranges::all_of(absence.berths, is_heard))
      back.push_back(host);
  }
  for (const std::string& host : back) {
    ranks_.say(fmt::format("{} is ready for ranks", host));
    ranks_.spares().bring_back(host);
  }
}

bool Pool::fall_back_on_any_host(LaunchLog& log, const Roll& roll) {
  fall_back_on_slow_hosts(log, roll);
  end_pauses();
  return ranks_.fall_back_on_silent_spares();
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
