#pragma once

#include <sys/socket.h>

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

/// Starts a non-blocking TCP connection. On failure the result is empty and errno says why.
Descriptor start_connecting(const wire::Endpoint& endpoint);

}  // namespace landfall::os
