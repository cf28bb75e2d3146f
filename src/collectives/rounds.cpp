#include "collectives/rounds.hpp"

#include <algorithm>
#include <numeric>

#include "collectives/butterfly.hpp"

namespace landfall::collectives {
namespace {

// journal/sums.md has the measurements behind these numbers.
constexpr std::size_t most_in_a_butterfly = 4;
constexpr std::size_t fan_out = 10;

/// The leaders are counted by their runs.
Butterfly butterfly_of(std::size_t leaders, std::size_t leader) {
  std::vector<Rank> all(leaders);
  std::iota(all.begin(), all.end(), 0);
  return {std::move(all), static_cast<Rank>(leader)};
}

}  // namespace

Rounds::Rounds(std::size_t members, std::size_t self)
    : self_(self),
      runs_(cut({0, members}, members <= most_in_a_butterfly ? members : 1)),
      place_(place_in_tree(runs_[run_of(self)], self, fan_out)) {
  const Group everyone{0, members};
  Round up{.targets = {}, .operands = {{self, {self, 1}}}};
  Round down{.targets = {}, .operands = {{self, everyone}}};
  for (const Group child : place_.children) {
    up.operands.push_back({child.first, child});
    down.targets.push_back(child.first);
  }
  rounds_.push_back(std::move(up));
  if (place_.parent) {
    rounds_.push_back({{*place_.parent}, {{*place_.parent, everyone}}});
  } else {
    add_butterfly();
  }
  rounds_.push_back(std::move(down));
}

void Rounds::add_butterfly() {
  const Butterfly butterfly = butterfly_of(runs_.size(), run_of(self_));
  for (const Butterfly::Level& level : butterfly.levels()) {
    Round& round = rounds_.emplace_back();
    for (const Rank run : level.targets) round.targets.push_back(runs_[run].first);
    for (std::size_t part = 0; part < level.parts.size(); ++part) {
      const std::size_t first = runs_[level.parts[part].first].first;
      const std::size_t end = runs_[level.parts[part].end() - 1].end();
      round.operands.push_back({runs_[level.sources[part]].first, {first, end - first}});
    }
  }
}

std::size_t Rounds::run_of(std::size_t member) const {
  return std::ranges::upper_bound(runs_, member, {}, &Group::first) - runs_.begin() - 1;
}

/// It follows the value back from the other's leader, down to the level at which this one sent it.
std::optional<std::size_t> Rounds::first_hop_to(std::size_t other) const {
  if (place_.parent) return place_.parent;
  const std::size_t own = run_of(self_);
  std::optional<std::size_t> hop;
  for (std::size_t holder = run_of(other); holder != own;) {
    hop = runs_[holder].first;
    const Butterfly butterfly = butterfly_of(runs_.size(), holder);
    for (const Butterfly::Level& level : butterfly.levels()) {
      for (std::size_t part = 0; part < level.parts.size(); ++part) {
        if (part != level.own_part && level.parts[part].contains(own)) holder = level.sources[part];
      }
    }
  }
  return hop;
}

}  // namespace landfall::collectives
