#pragma once

#include <cstdint>

namespace landfall::launch {

/// The same for processes that share a kernel and a network, whatever names their host has. It is
/// never 0.
std::uint64_t own_machine();

}  // namespace landfall::launch
