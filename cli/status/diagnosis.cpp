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
  for (const Json& operation : picture.report(rank).at("oldest")) {
    const RankSet peers = picture.ranks_in(operation.at("peers"));
    if (peers.any()) return static_cast<Rank>(peers.find_first());
  }
  return static_cast<Rank>(picture.awaited_by(rank).find_first());
}

/// Every rank that `start` leads to must be waiting, so the walk can only end on its own path.
Finding find_circle(const Picture& picture, Rank start) {
  std::vector<Rank> path;
  RankSet visited(picture.size());
  Rank rank = start;
  for (; !visited.test_set(rank); rank = longest_awaited(picture, rank)) path.push_back(rank);
  path.erase(path.begin(), std::ranges::find(path, rank));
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
  while (unexplained.any()) {
    const Finding& circle =
        findings.emplace_back(find_circle(picture, static_cast<Rank>(unexplained.find_first())));
    unexplained -= circle.held_up;
    for (const Rank rank : circle.ranks) unexplained.reset(rank);
  }
  return findings;
}

}  // namespace landfall::cli::status
