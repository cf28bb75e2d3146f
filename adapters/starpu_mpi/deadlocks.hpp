#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "barriers.hpp"
#include "receiver.hpp"

namespace landfall::starpu_mpi {

/// StarPU-MPI keeps any number of early messages, and a program may need more of its sends to
/// finish than the budget holds. This raises the budget, but only when nothing else can happen:
/// this rank is stuck, and so is every rank that it waits for, directly or through others.
/// If no budget is the cause of that, it has this rank's barrier stop waiting for outsiders.
///
/// A call of MPI may wait for any rank, so it counts only while every rank waits.
///
/// Any other wait looks like work. So a rank whose transfers have stood still for long is
/// presumed to be stuck, and a rank that a barrier does not include is not waited for at all.
class Deadlocks {
 public:
  Deadlocks(Transfers& transfers, Receiver& receiver, Barriers& barriers)
      : transfers_(transfers), receiver_(receiver), barriers_(barriers) {}

  /// Answers other ranks' questions from now on.
  void serve(const Channel& channel);
  /// Call it now and then, on a thread that may wait.
  void look();

 private:
  struct Wait {
    std::vector<Rank> ranks{};  ///< None if the rank is not stuck.
    bool is_sure = false;
    bool lacks_budget = false;
    bool is_in_mpi = false;  ///< Then it is stuck too, even with no `ranks`.
  };

  /// This rank's, if it has been stuck since the look before the last.
  Wait own_wait();
  /// It asks each rank once in a look.
  const Wait& ask(Rank rank);
  /// True if it has raised the budget, as far as that can be.
  bool search_among_awaited_ranks();
  void search_among_all_ranks();
  /// The number of the program's wait in MPI, and the count of changes.
  using MpiStand = std::optional<std::pair<std::uint64_t, std::uint64_t>>;
  /// None if there is no such wait, or a task or transfer is under way.
  MpiStand idle_in_mpi_at();
  bool is_stuck_in_mpi();
  void demand_room_outside_the_barriers();
  bool program_waits();
  /// The count of changes, if something is pending and no task or transfer is under way.
  std::uint64_t idle_at();

  static constexpr std::uint64_t never = -1;

  Transfers& transfers_;
  Receiver& receiver_;
  Barriers& barriers_;
  std::optional<Channel> channel_;
  std::map<Rank, Wait> answers_;
  MpiStand last_mpi_stand_;
  std::atomic<std::uint64_t> stuck_mpi_wait_{never};
  std::uint64_t last_idle_at_ = never;
  int idle_looks_ = 0;
  bool was_waiting_ = false;
  std::atomic<std::uint64_t> stuck_at_{never};
  std::atomic<bool> is_presumed_stuck_{false};
  std::atomic<bool> is_demanded_{false};
};

}  // namespace landfall::starpu_mpi
