#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "barriers.hpp"
#include "receiver.hpp"

namespace landfall::starpu_mpi {

/// StarPU-MPI keeps any number of early messages, and a program may need more of its sends to
/// finish than the budget holds. This raises the budget, but only when nothing else can happen:
/// this rank is stuck, and so is every rank that it waits for, directly or through others.
class Deadlocks {
 public:
  Deadlocks(Transfers& transfers, Receiver& receiver, Barriers& barriers)
      : transfers_(transfers), receiver_(receiver), barriers_(barriers) {}

  /// Answers other ranks' questions from now on.
  void serve(const Channel& channel);
  /// Call it now and then, on a thread that may wait.
  void look();

 private:
  /// The ranks that this one waits for, if it has been stuck since the look before the last.
  std::vector<Rank> awaited();
  std::vector<Rank> ask(Rank rank);
  /// The count of changes, if the program waits and no task or transfer is under way.
  std::uint64_t idle_at();

  static constexpr std::uint64_t never = -1;

  Transfers& transfers_;
  Receiver& receiver_;
  Barriers& barriers_;
  std::optional<Channel> channel_;
  std::uint64_t last_idle_at_ = never;
  std::atomic<std::uint64_t> stuck_at_{never};
};

}  // namespace landfall::starpu_mpi
