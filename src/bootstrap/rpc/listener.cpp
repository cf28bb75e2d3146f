#include "bootstrap/rpc/listener.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <limits>

#include "bootstrap/failure.hpp"
#include "bootstrap/secret.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {

// Below the ephemeral range, and below the ports that hosts files use by default.
constexpr std::uint16_t first_spare_port = 16'384;
constexpr std::uint16_t last_spare_port = 24'599;

Address wildcard_address(bool with_ipv6) {
  return with_ipv6 ? Address{} : Address{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0, 0, 0, 0};
}

os::Descriptor try_listen(const wire::Endpoint& endpoint) {
  constexpr int on = 1;
  constexpr int off = 0;
  constexpr int backlog = std::numeric_limits<int>::max();  // The kernel lowers it to somaxconn.
  const os::SocketAddress address(endpoint);
  os::Descriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) give_up("cannot open a socket for {}: {}", to_string(endpoint), errno_text());
  os::turn_off_pacing(socket);
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  // The kernel holds back a connection without data for a second, so its knock is there to read.
  setsockopt(socket.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &on, sizeof on);
  if (!endpoint.is_ipv4()) setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off);
  if (::bind(socket.get(), address.get(), address.length) == 0 &&
      ::listen(socket.get(), backlog) == 0) {
    return socket;
  }
  const int error = errno;
  if (error != EADDRINUSE) {
    give_up("cannot listen on {}: {}", to_string(endpoint), errno_text(error));
  }
  return {};
}

std::vector<os::Descriptor> try_listen_on_all(const std::vector<Address>& addresses,
                                              std::uint16_t port) {
  std::vector<os::Descriptor> sockets;
  for (const Address& address : addresses) {
    if (!sockets.emplace_back(try_listen({address, port}))) return {};
  }
  return sockets;
}

os::Descriptor listen_in_range(const Address& address, std::uint16_t first, std::uint16_t last,
                               std::uint32_t offset) {
  if (first == 0) {
    if (auto socket = try_listen({address, 0})) return socket;
    // After a burst of connections, closed ones can hold every ephemeral port for a minute.
    first = first_spare_port;
    last = last_spare_port;
    offset = random_value<std::uint16_t>();
  }
  const std::uint32_t count = last - first + 1;
  for (std::uint32_t i = 0; i < count; ++i) {
    const auto port = static_cast<std::uint16_t>(first + (offset + i) % count);
    if (auto socket = try_listen({address, port})) return socket;
  }
  give_up("every port from {} to {} is in use: widen LANDFALL_PORTS to one for each rank of a host",
          first, last);
}

wire::Endpoint local_endpoint(const os::Descriptor& socket) {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;
  auto& address = reinterpret_cast<sockaddr&>(storage);
  getsockname(socket.get(), &address, &length);
  return os::endpoint_of(address);
}

}  // namespace landfall::bootstrap
