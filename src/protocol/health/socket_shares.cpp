#include "protocol/health/socket_shares.hpp"

#include <cassert>

#include "protocol/health/topology.hpp"
#include "protocol/routes/router.hpp"

namespace landfall::protocol {
namespace {

/// The listener, and a caller that is being turned away.
constexpr std::uint32_t at_the_door = 2;

SocketShares least_shares(const Config& config, std::span<const wire::Member> members) {
  const auto neighbours =
      Topology::neighbours_of(config.rank, members.size(), config.watched_each_way);
  return {.routes = 2, .overlay = static_cast<std::uint32_t>(neighbours.size() + 4), .data = 6};
}

std::uint32_t total_of(const SocketShares& shares) {
  return at_the_door + shares.routes + shares.overlay + shares.data;
}

}  // namespace

std::uint32_t fewest_sockets(const Config& config, std::span<const wire::Member> members) {
  return total_of(least_shares(config, members));
}

Config divide_sockets(Config config, std::span<const wire::Member> members) {
  config.sockets = least_shares(config, members);
  assert(config.max_sockets >= total_of(config.sockets));
  const std::uint32_t spare = config.max_sockets - total_of(config.sockets);
  // More give slow paths and slow hosts longer to answer.
  const std::uint32_t more = std::min(spare / 24, 48U);
  config.sockets.routes += more;
  config.sockets.overlay += more;
  config.sockets.data += spare - 2 * more;
  const std::uint32_t data = config.sockets.data;
  config.max_relayed_sockets = std::min(
      config.max_relayed_sockets, std::clamp(Router::fewest_for_a_pair, data / 2, data * 2 / 3));
  return config;
}

}  // namespace landfall::protocol
