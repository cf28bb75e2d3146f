#pragma once

#include "bootstrap/board.hpp"
#include "checkpoint/waiter.hpp"

namespace landfall::checkpoint {

/// Flushes `std::cout` if that has a buffer of its own. No other thread than the program's may.
void flush_own_stream();
/// Flushes this process's standard output, and syncs it if it is a file. Fails if any of it has
/// been lost. A launcher's keeper sees to the rest of the way.
void write_own_output();
/// Returns once the loss of this host cannot take away unnoticed what the process has printed so
/// far. A saved step is not done again, so nothing would print its lines a second time.
void await_own_lines(const bootstrap::BoardSlot& board, const Channel& node, const Waiter& waiter);
/// For output that no keeper follows, since it passes a filter or this is a job of one within a
/// launch. Returns once the launcher has written what has come, and has room for what may not have.
/// Otherwise that ends the job.
void pass_the_gate(const bootstrap::BoardSlot& board, const Channel& node, const Waiter& waiter);

}  // namespace landfall::checkpoint
