#include "bootstrap/join/go_betweens.hpp"

#include <algorithm>
#include <utility>

namespace landfall::bootstrap {
namespace {

constexpr std::size_t most_in_a_round = 4;
/// In a job folder, each look reads a file.
constexpr unsigned looks_in_a_round = 128;

}  // namespace

std::vector<Rank> GoBetweens::next(bool may_be_on_this_host) {
  if (lap_.empty()) {
    lap_ = ShuffledRanks(joiner_.options.size);
    hosts_.clear();
  }
  std::vector<Rank> chosen;
  const auto consider = [&](Rank rank, const Endpoints& listed) {
    if (listed.empty()) return;
    // Every host may have the same address on a bridge, so that one tells none apart.
    const auto distant = std::ranges::find_if(
        listed, [this](const wire::Endpoint& at) { return !joiner_.interfaces.owns(at.address); });
    const bool is_here = distant == listed.end();
    if (is_here && !may_be_on_this_host) return;
    if (hosts_.insert(is_here ? loopback_address : distant->address).second) chosen.push_back(rank);
  };
  for (const Rank rank : std::exchange(unresolved_, {}))
    consider(rank, joiner_.directory.look_up(rank).endpoints);
  for (unsigned looks = 0; looks < looks_in_a_round && !lap_.empty() &&
                           chosen.size() + unresolved_.size() < most_in_a_round;
       ++looks) {
    const Rank rank = lap_.next();
    if (rank == joiner_.self.rank || joiner_.tree.is_parent_of(rank, joiner_.self.rank)) continue;
    const Listing listing = joiner_.directory.look_up(rank);
    listing.is_pending ? unresolved_.push_back(rank) : consider(rank, listing.endpoints);
  }
  return chosen;
}

}  // namespace landfall::bootstrap
