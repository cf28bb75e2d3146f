#pragma once

#include "bootstrap/join/joiner.hpp"

namespace landfall::bootstrap {

/// Waits for every rank and returns the roster. If the job turns out to be running, it returns
/// that job's roster, which may name an earlier process in this one's place.
Roster gather(Joiner& joiner);

/// Passes the roster to this rank's children. One that misses it asks again by itself.
void send_roster_to_children(Joiner& joiner, const Roster& roster);

}  // namespace landfall::bootstrap
