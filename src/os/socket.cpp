#include "os/socket.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace landfall::os {

using wire::ipv4_offset;

constexpr int small_segment_bytes = 1200;  // The other end keeps to it too.

SocketAddress::SocketAddress(const wire::Endpoint& endpoint) {
  if (endpoint.is_ipv4()) {
    auto& address = reinterpret_cast<sockaddr_in&>(storage);
    address.sin_family = AF_INET;
    address.sin_port = htons(endpoint.port);
    std::memcpy(&address.sin_addr, &endpoint.address[ipv4_offset], sizeof address.sin_addr);
    length = sizeof address;
  } else {
    auto& address = reinterpret_cast<sockaddr_in6&>(storage);
    address.sin6_family = AF_INET6;
    address.sin6_port = htons(endpoint.port);
    std::memcpy(&address.sin6_addr, endpoint.address.data(), sizeof address.sin6_addr);
    length = sizeof address;
  }
}

wire::Endpoint endpoint_of(const sockaddr& address) {
  wire::Endpoint endpoint;
  if (address.sa_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    endpoint.address[ipv4_offset - 2] = endpoint.address[ipv4_offset - 1] = 0xff;
    std::memcpy(&endpoint.address[ipv4_offset], &ipv4.sin_addr, sizeof ipv4.sin_addr);
    endpoint.port = ntohs(ipv4.sin_port);
  } else {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
    std::memcpy(endpoint.address.data(), &ipv6.sin6_addr, sizeof ipv6.sin6_addr);
    endpoint.port = ntohs(ipv6.sin6_port);
  }
  return endpoint;
}

bool choose_congestion_control(const Descriptor& socket, std::string_view name) {
  return setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

std::string congestion_control_of(const Descriptor& socket) {
  std::array<char, 32> name{};
  socklen_t length = name.size() - 1;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &length);
  return name.data();
}

void turn_off_pacing(const Descriptor& socket) {
  const std::string name = congestion_control_of(socket);
  if (name == "cubic" || name.starts_with("bbr")) choose_congestion_control(socket, "reno");
}

void reset_on_close(const Descriptor& socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

Descriptor start_connecting(const wire::Endpoint& endpoint, Packets packets,
                            std::string_view congestion_control) {
  const SocketAddress address(endpoint);
  Descriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return {};
  if (congestion_control.empty()) {
    turn_off_pacing(socket);
  } else {
    choose_congestion_control(socket, congestion_control);
  }
  if (packets == Packets::small) {
    setsockopt(socket.get(), IPPROTO_TCP, TCP_MAXSEG, &small_segment_bytes,
               sizeof small_segment_bytes);
  }
  // The port that it is given may be the listed one of a rank that has yet to listen.
  constexpr int on = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (::connect(socket.get(), address.get(), address.length) != 0 && errno != EINPROGRESS) {
    return {};
  }
  return socket;
}

bool is_vacant(const wire::Endpoint& endpoint) {
  constexpr int on = 1;
  const SocketAddress address(endpoint);
  const Descriptor trial(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return trial && setsockopt(trial.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0 &&
         bind(trial.get(), address.get(), address.length) == 0;
}

bool is_connected(const Descriptor& socket) {
  sockaddr_storage address{};
  socklen_t length = sizeof address;
  return getpeername(socket.get(), reinterpret_cast<sockaddr*>(&address), &length) == 0;
}

}  // namespace landfall::os
