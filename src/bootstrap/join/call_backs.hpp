#pragma once

#include <vector>

#include "bootstrap/join/joiner.hpp"

namespace landfall::bootstrap {

/// Has one of the `running` ranks on each other host call this claimant at the address that it
/// advertises. Otherwise it could join, and be lost at the first message that needs such a call.
///
/// Returns the ranks whose calls have yet to come, once none has come for a while.
std::vector<Rank> await_call_backs(Joiner& joiner, const std::vector<wire::Member>& running);

}  // namespace landfall::bootstrap
