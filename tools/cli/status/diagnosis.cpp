#include "cli/status/diagnosis.hpp"

#include <algorithm>

namespace landfall::cli::status {
namespace {

using Kind = Finding::Kind;
using State = RankStatus::State;

RankSet all_waiting_for(const Picture& picture, const RankSet& causes) {
  RankSet reached = causes;
  for (RankSet frontier = causes; frontier.any(); reached |= frontier) {
    RankSet next(picture.size());
    for (const Rank rank : members_of(frontier)) next |= picture.waiters_for(rank);
    frontier = next - reached;
  }
  return reached - causes;
}

Finding blame(const Picture& picture, Kind kind, const RankSet& causes) {
  std::vector<Rank> ranks = members_of(causes);
  std::ranges::stable_sort(ranks, std::greater{},
                           [&](Rank rank) { return picture.waiters_for(rank).count(); });
  return {kind, std::move(ranks), all_waiting_for(picture, causes)};
}

/// The peer that `rank` has waited for longest.
Rank longest_awaited(const Picture& picture, Rank rank) {
  const Json* operation = picture.telling_operation(rank);
  RankSet peers = picture.awaited_by(rank);
  if (operation != nullptr && !operation->at("peers").empty()) {
    peers = picture.ranks_in(operation->at("peers"));
  }
  if (peers.count() > 1) peers.reset(rank);
  return static_cast<Rank>(peers.find_first());
}

/// Every rank that `start` leads to must be waiting, so the walk can only end on its own path.
Finding find_circle(const Picture& picture, Rank start) {
  std::vector<Rank> path;
  RankSet visited(picture.size());
  Rank rank = start;
  for (; !visited.test_set(rank); rank = longest_awaited(picture, rank)) path.push_back(rank);
  path.erase(path.begin(), std::ranges::find(path, rank));
  const auto waiters = [&](Rank member) { return picture.waiters_for(member).count(); };
  std::rotate(path.begin(), std::ranges::max_element(path, {}, waiters), path.end());
  visited.reset();
  for (const Rank member : path) visited.set(member);
  return {Kind::circle, std::move(path), all_waiting_for(picture, visited)};
}

}  // namespace

std::vector<Finding> diagnose(const Picture& picture) {
  const RankSet running = picture.in_state(State::running);
  const RankSet joining = picture.in_state(State::joining);
  const RankSet silent = picture.in_state(State::silent) - picture.left();
  if (running.none() && joining.any()) {
    if (silent.none()) return {};
    return {{Kind::absent, members_of(silent), joining}};
  }

  RankSet waiting(picture.size());
  RankSet awaited(picture.size());
  for (const Rank rank : members_of(running)) {
    waiting[rank] = picture.awaited_by(rank).any();
    awaited |= picture.awaited_by(rank);
  }
  std::vector<Finding> findings;
  for (const auto& [kind, causes] :
       {std::pair(Kind::silent, silent), std::pair(Kind::joining, joining),
        std::pair(Kind::idle, (running & awaited) - waiting)}) {
    if (causes.any()) findings.push_back(blame(picture, kind, causes));
  }
  RankSet unexplained = waiting - all_waiting_for(picture, ~waiting);
  // A standing receive from any rank does not excuse a rank for which others wait by name.
  RankSet named(picture.size());
  for (const Rank rank : members_of(unexplained - picture.undiscerning())) {
    named |= picture.awaited_by(rank);
  }
  if (const RankSet suspects = named & picture.undiscerning(); suspects.any()) {
    unexplained -= suspects | findings.emplace_back(blame(picture, Kind::idle, suspects)).held_up;
  }
  while (unexplained.any()) {
    const Finding& circle =
        findings.emplace_back(find_circle(picture, static_cast<Rank>(unexplained.find_first())));
    unexplained -= circle.held_up;
    for (const Rank rank : circle.ranks) unexplained.reset(rank);
  }
  return findings;
}

}  // namespace landfall::cli::status
