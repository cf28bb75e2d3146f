#pragma once

#include <memory>

#include "protocol/base/unheard_failures.hpp"

/// Keeps a process whose sends failed unheard from ending as a success.
namespace landfall::detail {

class Core;

/// If the process exits with status 0 while `core` lives, all of its sends must have succeeded or
/// been reported.
void check_at_exit(const std::shared_ptr<Core>& core);

/// Does nothing if there are no failures. Otherwise it reports them on the standard error stream,
/// and ends the process with `LANDFALL_EXIT_UNHEARD_FAILURE`. It allocates nothing.
///
/// While an exception unwinds the stack, it returns, so that the program can report that exception.
/// The process then gets the status if it later exits with 0.
void end_process_over(const protocol::UnheardFailures::Tally& failures, Rank rank);

}  // namespace landfall::detail
