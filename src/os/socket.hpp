#pragma once

#include <sys/socket.h>

#include <string>
#include <string_view>

#include "os/descriptor.hpp"
#include "wire/member.hpp"

namespace landfall::os {

struct SocketAddress {
  explicit SocketAddress(const wire::Endpoint& endpoint);

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t length = 0;
};

wire::Endpoint endpoint_of(const sockaddr& address);

/// Chooses Reno in place of Linux's usual CUBIC and BBR. Grants do the congestion control, and
/// BBR's pacing timers would only cost the sender half a core. They stay on once started, so call
/// this before connecting. Any other default, such as DCTCP, is the site's own choice and is kept.
void turn_off_pacing(const Descriptor& socket);

/// False, with errno set, if this host lacks it or does not let this process choose it.
bool choose_congestion_control(const Descriptor& socket, std::string_view name);
std::string congestion_control_of(const Descriptor& socket);

/// For the side that reads last: nothing is in flight, and neither port is left in TIME_WAIT.
void reset_on_close(const Descriptor& socket);

/// `small` ones pass any path, even one that silently drops what exceeds its MTU.
enum class Packets : std::uint8_t { usual, small };

/// Starts a non-blocking TCP connection. On failure the result is empty and errno says why.
Descriptor start_connecting(const wire::Endpoint& endpoint, Packets packets = Packets::usual,
                            std::string_view congestion_control = {});
/// Whether nothing listens at an endpoint of this host. It does not keep anybody from the port.
bool is_vacant(const wire::Endpoint& endpoint);
bool is_connected(const Descriptor& socket);

}  // namespace landfall::os
