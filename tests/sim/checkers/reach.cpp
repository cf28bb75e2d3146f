#include "tests/sim/checkers/reach.hpp"

#include <algorithm>
#include <numeric>
#include <set>

namespace landfall::sim {
namespace {

bool is_in_force(const Fault& fault, Time time) { return fault.start <= time && time < fault.end; }

}  // namespace

Reach::Reach(const History& history) : history_(history) {
  eras_[never];
  for (const Fault& fault : history.faults) {
    for (const Time change : {fault.start, fault.end}) eras_[change];
  }
  for (const Life& life : history.lives) {
    for (const Moment change : {life.joined, life.crashed, life.closed}) eras_[change.time];
  }
}

std::vector<Reach::Span> Reach::partitions_during(const Fault& cut) {
  return parts_of(cut, [&](const Era& era) { return era.side[cut.from] != era.side[cut.to]; });
}

std::vector<Reach::Span> Reach::without_detour_during(const Fault& fault) {
  return parts_of(fault, [&](const Era& era) { return !has_detour(era, fault.from, fault.to); });
}

std::vector<Reach::Span> Reach::with_detour_during(const Fault& fault) {
  return parts_of(fault, [&](const Era& era) { return has_detour(era, fault.from, fault.to); });
}

bool Reach::is_only_a_dead_link(Rank one, Rank other, Span span) const {
  const auto is_something_else = [&](const Fault& fault) {
    const bool is_of_link = fault.kind == Fault::Kind::cut &&
                            std::minmax(fault.from, fault.to) == std::minmax(one, other);
    return !is_of_link && fault.start < span.end && span.start < fault.end;
  };
  const auto has_gone = [&](const Life& life) {
    return std::min(life.crashed.time, life.closing.time) < span.end ||
           (life.generation > 0 && life.born.time < span.end);
  };
  return history_.has_relays && history_.size > 2 &&
         std::ranges::none_of(history_.faults, is_something_else) &&
         std::ranges::none_of(history_.lives, has_gone);
}

bool Reach::has_detour(const Era& era, Rank one, Rank other) const {
  for (Rank relay = 0; history_.has_relays && relay < history_.size; ++relay) {
    if (relay != one && relay != other && era.runs[relay] && !era.is_cut[pair(one, relay)] &&
        !era.is_cut[pair(relay, other)]) {
      return true;
    }
  }
  return false;
}

std::vector<Reach::Span> Reach::parts_of(const Fault& fault,
                                         absl::FunctionRef<bool(const Era&)> is_chosen) {
  std::vector<Span> parts;
  for (auto era = eras_.find(fault.start); era->first < fault.end; ++era) {
    if (!is_chosen(era_at(era->first))) continue;
    if (parts.empty() || parts.back().end != era->first) parts.push_back({era->first, never});
    parts.back().end = std::next(era)->first;
  }
  return parts;
}

const Reach::Era& Reach::era_at(Time time) {
  std::optional<Era>& era = eras_.at(time);
  if (era) return *era;
  era.emplace(Era{std::vector<bool>(pair(history_.size, 0)), running_at(time), {}});
  for (const Fault& fault : history_.faults) {
    if (fault.kind == Fault::Kind::cut && is_in_force(fault, time))
      era->is_cut[pair(fault.from, fault.to)] = era->is_cut[pair(fault.to, fault.from)] = true;
  }
  era->side = sides_of(*era);
  return *era;
}

std::vector<bool> Reach::running_at(Time time) const {
  std::set<const Life*> paused;
  for (const Fault& fault : history_.faults) {
    if (fault.kind == Fault::Kind::pause && is_in_force(fault, time)) paused.insert(fault.life);
  }
  std::vector<bool> runs(history_.size);
  for (const Life& life : history_.lives) {
    if (life.joined.time <= time && time < std::min(life.crashed.time, life.closed.time) &&
        !paused.contains(&life)) {
      runs[life.rank] = true;
    }
  }
  return runs;
}

std::vector<Rank> Reach::sides_of(const Era& era) const {
  std::vector<Rank> side(history_.size);
  std::iota(side.begin(), side.end(), 0);
  for (Rank first = 0; first < history_.size; ++first) {
    if (side[first] != first || !era.runs[first]) continue;
    for (std::vector<Rank> reached{first}; !reached.empty();) {
      const Rank from = reached.back();
      reached.pop_back();
      for (Rank to = first + 1; to < history_.size; ++to) {
        if (side[to] != to || !era.runs[to] || era.is_cut[pair(from, to)]) continue;
        side[to] = first;
        reached.push_back(to);
      }
    }
  }
  return side;
}

}  // namespace landfall::sim
