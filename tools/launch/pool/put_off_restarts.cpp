// A restart on a host that is leaving gives up its agent, to wait for the next. This part of
// `RemoteRanks` puts that off while the agent may have the last copy of some output.
#include "launch/pool/remote_ranks.hpp"

namespace landfall::launch {

bool RemoteRanks::puts_off_restart(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const Place place = ranks_.at(rank).berth.place;
  const std::uint64_t life = agents_.life_of(place);
  const auto earlier = put_off_.extract(rank);
  // A new supervisor has yet to hear that it is leaving.
  const bool is_leaving =
      hosts_[place].is_leaving || hosts_[place].has_notice || (earlier && earlier.mapped() == life);
  if (life == 0 || !is_leaving || output_.can_do_without(place)) return false;
  put_off_[rank] = life;
  return true;
}

std::optional<Ending> RemoteRanks::restart_if_due(Rank rank) try {
  restart(rank);
  return std::nullopt;
} catch (const std::system_error&) {
  const std::scoped_lock lock(agents_.mutex());
  end({rank, {no_connection}, Ending::Cause::host_lost});
  return ranks_[rank].ending;
}

void RemoteRanks::end_those_put_off(int signal_number) {
  for (const auto& [rank, life] : std::exchange(put_off_, {}))
    end({rank, {128 + signal_number, signal_number}});
}

}  // namespace landfall::launch
