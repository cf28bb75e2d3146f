#pragma once

#include "bootstrap/rpc/rpc_loop.hpp"
#include "membership/log.hpp"

// A job folder that names no keeper may be a copy from before one was started. Only the ranks can
// know. So no holder is changed there until a running rank, the *witness*, has answered.
namespace landfall::membership {

/// `answer` is a running rank's, to a fence. Unless the folder names a keeper by now, this throws
/// if the rank knows more than the log. That is `KeeperUnreachable` if a keeper could catch up.
void check_against_witness(Log& log, const Job& job, const wire::Letter& answer);

/// For a command that is about to end the processes `going`. Throws as `check_against_witness`
/// does, or if no witness answers and some process would be left that may still run.
void require_a_witness(bootstrap::RpcLoop& rpc, Log& log, const Job& job, const Roster& going);

}  // namespace landfall::membership
