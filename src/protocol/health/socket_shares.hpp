#pragma once

#include <span>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// The least `max_sockets` with which failures are noticed in time, and data still moves.
std::uint32_t fewest_sockets(const Config& config, std::span<const wire::Member> members);

/// Returns `config` with its `sockets` set. It must allow `fewest_sockets`.
Config divide_sockets(Config config, std::span<const wire::Member> members);

}  // namespace landfall::protocol
