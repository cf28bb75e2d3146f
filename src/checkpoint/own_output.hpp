#pragma once

namespace landfall::checkpoint {

/// Flushes this process's standard output, and syncs it if it is a file. Fails if any of it has
/// been lost. A launcher's keeper sees to the rest of the way.
void write_own_output();

}  // namespace landfall::checkpoint
