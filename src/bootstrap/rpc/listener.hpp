#pragma once

#include <cstdint>

#include "bootstrap/address.hpp"
#include "os/descriptor.hpp"

namespace landfall::bootstrap {

/// Every address of both families, or of IPv4 alone.
Address wildcard_address(bool with_ipv6);

/// A non-blocking listener. Empty if the port is taken; any other failure throws.
os::Descriptor try_listen(const wire::Endpoint& endpoint);
/// One for each address, or none if the port is taken at any.
std::vector<os::Descriptor> try_listen_on_all(const std::vector<Address>& addresses,
                                              std::uint16_t port);

/// Takes the first free port from `first + offset` on, wrapping around. Ports 0 to 0 mean any.
os::Descriptor listen_in_range(const Address& address, std::uint16_t first, std::uint16_t last,
                               std::uint32_t offset);

wire::Endpoint local_endpoint(const os::Descriptor& socket);

}  // namespace landfall::bootstrap
