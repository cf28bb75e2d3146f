#pragma once

#include <span>
#include <string>

#include "bootstrap/address.hpp"
#include "landfall/hosts.hpp"

namespace landfall::launch {

/// Such as "node1:24598".
std::string address_of(const std::string& host, std::uint16_t port);

/// In numbers, as a hosts file could have it.
std::string as_host(const bootstrap::Address& address);

/// Only for finding ranks, since it lacks the racks and what ssh needs.
std::string as_hosts_file(std::span<const HostSlot> slots);

}  // namespace landfall::launch
