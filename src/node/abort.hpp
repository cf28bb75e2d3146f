#pragma once

namespace landfall::detail {

/// Flushes the C streams, and runs no exit handler.
[[noreturn]] void exit_now(int status);

/// Ends this process for an abort of its job. It returns if the process is aborting the job itself,
/// and may yet have to print the cause.
void exit_for_abort(int status);

}  // namespace landfall::detail
