#pragma once

#include <array>

#include "bootstrap/board.hpp"
#include "checkpoint/waiter.hpp"

namespace landfall::checkpoint {

/// Flushes `std::cout` if that has a buffer of its own. No other thread than the program's may.
void flush_own_stream();
/// Flushes this process's standard output, and syncs it if it is a file. Fails if any of it has
/// been lost. A launcher's keeper sees to the rest of the way.
void write_own_output();
/// For output that no keeper follows, since it passes a filter or this is a job of one within a
/// launch. Returns once the launcher has written what has come, and has room for what may not have.
/// Otherwise that ends the job.
void pass_the_gate(const bootstrap::BoardSlot& board, const Channel& node, const Waiter& waiter);

/// A saved step is not done again, so nothing would print its lines a second time.
class OwnLines {
 public:
  /// Returns once the loss of this host cannot take away unnoticed what the program has printed so
  /// far. Landfall's own warnings do not count, since they tell of the faults that hold lines up.
  void await(const bootstrap::BoardSlot& board, const Channel& node, const Waiter& waiter);

 private:
  /// In bytes, as the last save has found it.
  struct Stream {
    std::uint64_t printed = 0;  ///< By the program.
    std::uint64_t end = 0;      ///< It has printed nothing beyond this.
  };

  std::array<Stream, bootstrap::BoardSlot::streams> streams_{};
};

}  // namespace landfall::checkpoint
