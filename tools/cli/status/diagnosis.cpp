#include "cli/status/diagnosis.hpp"

#include <algorithm>

namespace landfall::cli::status {
namespace {

using Kind = Finding::Kind;
using State = RankStatus::State;

RankSet all_waiting_for(const WaitGraph& graph, const RankSet& causes) {
  RankSet reached = causes;
  for (RankSet frontier = causes; frontier.any(); reached |= frontier) {
    RankSet next(graph.size());
    for (const Rank rank : members_of(frontier)) next |= graph.waiters_for(rank);
    frontier = next - reached;
  }
  return reached - causes;
}

Finding blame(const WaitGraph& graph, Kind kind, const RankSet& causes) {
  std::vector<Rank> ranks = members_of(causes);
  std::ranges::stable_sort(ranks, std::greater{},
                           [&](Rank rank) { return graph.waiters_for(rank).count(); });
  return {kind, std::move(ranks), all_waiting_for(graph, causes)};
}

/// The peer that `rank` has waited for longest.
Rank longest_awaited(const WaitGraph& graph, Rank rank) {
  const Json* operation = graph.blocking_operation(rank);
  RankSet peers = graph.awaited_by(rank);
  if (operation != nullptr && !operation->at("peers").empty()) {
    peers = graph.ranks_in(operation->at("peers"));
  }
  if (peers.count() > 1) peers.reset(rank);
  return static_cast<Rank>(peers.find_first());
}

/// Every rank that `start` leads to must be waiting, so the walk can only end on its own path.
Finding find_circle(const WaitGraph& graph, Rank start) {
  std::vector<Rank> path;
  RankSet visited(graph.size());
  Rank rank = start;
  for (; !visited.test_set(rank); rank = longest_awaited(graph, rank)) path.push_back(rank);
  path.erase(path.begin(), std::ranges::find(path, rank));
  const auto waiters = [&](Rank member) { return graph.waiters_for(member).count(); };
  std::rotate(path.begin(), std::ranges::max_element(path, {}, waiters), path.end());
  visited.reset();
  for (const Rank member : path) visited.set(member);
  return {Kind::circle, std::move(path), all_waiting_for(graph, visited)};
}

/// Of each sender among `ranks`, the first that goes to another of them. The oldest come first.
std::vector<StraySend> find_stray_sends(const WaitGraph& graph, const RankSet& ranks) {
  std::vector<StraySend> strays;
  for (const Rank sender : members_of(ranks)) {
    for (const Json* send : graph.unreceived_sends(sender)) {
      const Rank receiver = send->at("peers").at(0).at(0);
      if (send->at("collective") == true) continue;  // Its tag is not the program's choice.
      if (!ranks.test(receiver) || graph.unmet_receives(receiver, sender).empty()) continue;
      if (graph.is_on_its_way(sender, *send)) continue;
      strays.push_back({sender, receiver, *send});
      break;
    }
  }
  std::ranges::stable_sort(strays, std::greater{}, [](const StraySend& stray) {
    return stray.operation.at("age_ms").get<long>();
  });
  return strays;
}

/// A rank that computes may have receives pending, which makes it look as if it waited. But only
/// its program can keep it out of a collective, or leave a message that has come.
RankSet find_late_ranks(const WaitGraph& graph, const RankSet& ranks) {
  RankSet late(graph.size());
  RankSet blocked = graph.view_waiters();
  if (blocked.any()) late = ranks;
  for (const Rank rank : members_of(ranks)) {
    for (const Json& operation : graph.report(rank).at("oldest")) {
      if (operation.at("collective") == false) continue;
      blocked.set(rank);
      for (const Rank peer :
           members_of((graph.ranks_in(operation.at("peers")) & ranks) - blocked - late))
        late[peer] = graph.is_outside_collectives(peer, operation.at("channel"));
    }
    for (const Json* send : graph.unreceived_sends(rank)) {
      blocked.set(rank);
      const Rank receiver = send->at("peers").at(0).at(0);
      if (send->at("collective") == false && ranks.test(receiver) &&
          graph.unmet_receives(receiver, rank).empty())
        late.set(receiver);
    }
  }
  return late - blocked;
}

/// Whether the circle has stood for a while. At any one moment, a healthy job has many.
bool is_lasting(const WaitGraph& graph, const Finding& circle) {
  const auto has_old_send = [&](Rank rank) {
    const std::vector<const Json*> sends = graph.unreceived_sends(rank);
    return !sends.empty() && sends.front()->at("age_ms") >= 10'000;
  };
  return std::ranges::any_of(circle.ranks, has_old_send) ||
         std::ranges::none_of(circle.ranks, [&](Rank rank) { return graph.is_moving(rank); });
}

/// Receives that are posted early make circles too. So those with a stray send come first, and a
/// circle that itself waits for another is left out.
std::vector<Finding> find_circles(const WaitGraph& graph, RankSet unexplained) {
  std::vector<Finding> circles;
  const auto add = [&](Finding circle) {
    unexplained -= circle.held_up;
    for (const Rank rank : circle.ranks) unexplained.reset(rank);
    std::erase_if(circles, [&](const Finding& earlier) {
      return !earlier.stray && circle.held_up.test(earlier.ranks.front());
    });
    circles.push_back(std::move(circle));
  };
  for (const StraySend& stray : find_stray_sends(graph, unexplained)) {
    if (!unexplained.test(stray.sender)) continue;
    Finding circle =
        blame(graph, Kind::circle, RankSet(graph.size()).set(stray.sender).set(stray.receiver));
    circle.stray = stray;
    add(std::move(circle));
  }
  while (unexplained.any()) add(find_circle(graph, static_cast<Rank>(unexplained.find_first())));
  std::erase_if(circles, [&](const Finding& circle) { return !is_lasting(graph, circle); });
  return circles;
}

}  // namespace

std::vector<Finding> diagnose(const WaitGraph& graph) {
  const RankSet running = graph.in_state(State::running);
  const RankSet joining = graph.in_state(State::joining);
  const RankSet silent = graph.in_state(State::silent) - graph.left();
  if (running.none() && joining.any()) {
    if (silent.none()) return {};
    return {{Kind::absent, members_of(silent), joining}};
  }

  RankSet behind(graph.size());
  for (const Rank rank : members_of(running)) behind[rank] = !graph.answer(rank).problem.empty();
  RankSet waiting(graph.size());
  RankSet awaited(graph.size());
  for (const Rank rank : members_of(running)) {
    waiting[rank] = graph.awaited_by(rank).any();
    awaited |= graph.awaited_by(rank);
  }
  std::vector<Finding> findings;
  if (behind.any()) findings.push_back({Kind::absent, members_of(behind), joining});
  const RankSet replacements = behind.any() ? RankSet(graph.size()) : joining;
  for (const auto& [kind, causes] :
       {std::pair(Kind::silent, silent), std::pair(Kind::joining, replacements),
        std::pair(Kind::idle, (running & awaited) - waiting)}) {
    if (causes.any()) findings.push_back(blame(graph, kind, causes));
  }
  RankSet unexplained = waiting - all_waiting_for(graph, ~waiting);
  // A rank with only wildcard receives still counts as idle if others wait for it by name.
  RankSet named(graph.size());
  for (const Rank rank : members_of(unexplained - graph.wildcard_waiters())) {
    named |= graph.awaited_by(rank);
  }
  if (const RankSet suspects = named & graph.wildcard_waiters(); suspects.any()) {
    unexplained -= suspects | findings.emplace_back(blame(graph, Kind::idle, suspects)).held_up;
  }
  if (const RankSet late = find_late_ranks(graph, unexplained); late.any())
    unexplained -= late | findings.emplace_back(blame(graph, Kind::late, late)).held_up;
  std::ranges::move(find_circles(graph, std::move(unexplained)), std::back_inserter(findings));
  return findings;
}

}  // namespace landfall::cli::status
