#pragma once

#include "bench/fat/chains.hpp"

// Both ends of the echoes, on the system under test. Each block has a tag of its own and a posted
// receive, or with `--tags one` all go to a handler, as in PaRSEC and HPX.
namespace landfall::bench::fat {

/// For rank 0. The session keeps it.
Courier& courier_by_messages(Session& session, Chains& chains);
/// Makes a neighbour send every block back, until the session ends.
void echo_messages(Session& session);

}  // namespace landfall::bench::fat
