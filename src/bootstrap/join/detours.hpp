#pragma once

#include "bootstrap/join/joiner.hpp"

namespace landfall::bootstrap {

/// A rank advertises an address that its parent reaches, on a network that may link only some of
/// the hosts. Where this host is not among them, gives the joiner's calls a detour to an address
/// that it does reach, if the directory lists one and the user has not chosen the network.
void take_detours(Joiner& joiner, const Roster& roster);

}  // namespace landfall::bootstrap
