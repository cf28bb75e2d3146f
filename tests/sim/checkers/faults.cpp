#include "tests/sim/checkers/faults.hpp"

#include <algorithm>

namespace landfall::sim {
namespace {

std::pair<Rank, Rank> pair_of(Rank one, Rank other) { return std::minmax(one, other); }

std::span<const Fault* const> find(const auto& faults, const auto& key) {
  const auto found = faults.find(key);
  if (found == faults.end()) return {};
  return found->second;
}

}  // namespace

FaultIndex::FaultIndex(const History& history) {
  for (const Fault& fault : history.faults) {
    (fault.life != nullptr ? of_life_[fault.life] : of_pair_[pair_of(fault.from, fault.to)])
        .push_back(&fault);
  }
}

FaultIndex::Faults FaultIndex::between(const Life& one, const Life& other) const {
  const auto on_paths = find(of_pair_, pair_of(one.rank, other.rank));
  Faults faults(on_paths.begin(), on_paths.end());
  for (const Life* life : {&one, &other}) {
    std::ranges::copy_if(find(of_life_, life), std::back_inserter(faults),
                         [](const Fault* fault) { return fault->kind == Fault::Kind::pause; });
  }
  std::ranges::sort(faults, {}, &Fault::start);
  return faults;
}

Duration FaultIndex::time_awake(const Life& life, Time start, Time end) const {
  Duration awake = end - start;
  for (const Fault* fault : find(of_life_, &life)) {
    if (fault->start >= end || fault->end <= start) continue;
    const Duration overlap = std::min(fault->end, end) - std::max(fault->start, start);
    // A starved process may be off its core when the wait begins, and again when it should end.
    awake -= fault->kind == Fault::Kind::starved ? std::min(overlap, 2 * fault->gap) : overlap;
  }
  return awake;
}

}  // namespace landfall::sim
