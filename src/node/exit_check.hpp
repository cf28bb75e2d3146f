#pragma once

#include <memory>
#include <vector>

#include "landfall/types.hpp"
#include "protocol/base/unheard_failures.hpp"

/// Ends the nodes of a process that exits, and keeps it from succeeding after an unheard failure.
namespace landfall::detail {

class Core;

/// If the process exits with status 0, `core` is closed, and all of its transfers must have
/// succeeded or been reported. With any other status, it only stops.
void check_at_exit(const std::shared_ptr<Core>& core);
std::vector<std::shared_ptr<Core>> living_cores();

/// Does nothing if there are no failures. Otherwise it reports them on the standard error stream,
/// and ends the process with `LANDFALL_EXIT_UNHEARD_FAILURE`. It allocates nothing.
///
/// While an exception unwinds the stack, it returns, so that the program can report that exception.
/// So it does inside `exit`, whose status is not known yet. The process then gets the status if it
/// exits with 0.
void end_process_over(const protocol::UnheardFailures::Tally& failures, Rank rank);

}  // namespace landfall::detail
