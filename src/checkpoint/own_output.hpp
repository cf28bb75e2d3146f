#pragma once

namespace landfall::checkpoint {

/// Flushes `std::cout` if that has a buffer of its own. No other thread than the program's may.
void flush_own_stream();
/// Flushes this process's standard output, and syncs it if it is a file. Fails if any of it has
/// been lost. A launcher's keeper sees to the rest of the way.
void write_own_output();

}  // namespace landfall::checkpoint
