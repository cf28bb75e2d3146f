// The part of `Agents` that counts what they take of the supervisor's descriptors. No agent can do
// without its own, so those are set aside, and the keeper and the handshakes share the rest.
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "launch/link/agents.hpp"

namespace landfall::launch {
namespace {

/// For the supervisor's own files, pipes and pollers.
constexpr std::size_t own_descriptors = 32;
constexpr std::size_t fewest_to_share = 16;

/// Each agent has a lifeline. Its link is a socket, or the three streams of its start.
constexpr std::size_t descriptors_of_an_agent(bool is_started_here) {
  return is_started_here ? 4 : 2;
}

void require(std::size_t descriptors, std::size_t agents) {
  if (descriptors <= os::descriptor_limit()) return;
  throw std::invalid_argument(
      fmt::format("the hard descriptor limit (ulimit -n) is {}, but the supervisor of {} agents "
                  "needs {}",
                  os::descriptor_limit(), agents, descriptors));
}

}  // namespace

void Agents::claim_descriptors() {
  // A successor has many places whose hosts have gone, and nobody else to leave the job to.
  if (plan_.term > 1) return;
  std::size_t count = own_descriptors;
  for (Place place = 0; place < places(); ++place) {
    const bool is_in_the_tree = plan_.fan_out > 0 && place >= plan_.fan_out;
    count += descriptors_of_an_agent(starts_agent_in(place) && !is_in_the_tree);
  }
  require(count + fewest_to_share, places());
  os::set_descriptors_aside(claimed_descriptors_ = count);
}

void Agents::set_descriptors_aside() const {
  std::size_t count = own_descriptors;
  for (const Seat& seat : seats_)
    count += seat.has_link ? descriptors_of_an_agent(seat.start != nullptr) : 0;
  os::set_descriptors_aside(std::max(count, claimed_descriptors_));
}

/// The keeper gives back no line, so this goes by what is open.
void Agents::require_descriptors_for(std::size_t more_agents) {
  if (more_agents == 0) return;
  const std::scoped_lock lock(mutex_);
  const std::filesystem::directory_iterator open("/proc/self/fd");
  std::size_t count = std::distance(open, {}) + fewest_to_share +
                      more_agents * descriptors_of_an_agent(starts_agent_in(0));
  std::size_t agents = more_agents;
  for (Place place = 0; place < places(); ++place) {
    agents += seats_[place].has_link ? 1 : 0;
    count += is_awaited(place) ? descriptors_of_an_agent(false) : 0;
  }
  require(count, agents);
}

}  // namespace landfall::launch
