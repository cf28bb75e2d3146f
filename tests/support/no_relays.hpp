#pragma once

#include "landfall/options.hpp"

namespace landfall::test {

/// For a rank with a network of its own. Its firewall resets each of its requests to relay, so a
/// dead link has no detour. It also gets the fewest sockets.
void without_relays(Options& options);

}  // namespace landfall::test
