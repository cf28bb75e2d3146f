#pragma once

#include <span>

namespace landfall::protocol {

struct Operation;

/// Hears of the steps of sends and receives while a node is traced. Calls come within turns.
class TransferObserver {
 public:
  /// It may keep a time in the receive's `ready_at`, which is unused until completion.
  virtual void note_match(Operation& receive, Clock::time_point turn_began) = 0;
  /// Before they get their `ready_at` and enter the ready queue.
  virtual void note_completions(std::span<Operation* const> operations) = 0;

 protected:
  ~TransferObserver() = default;
};

}  // namespace landfall::protocol
