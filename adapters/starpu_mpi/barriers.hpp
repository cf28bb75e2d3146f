#pragma once

#include <atomic>
#include <future>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "landfall/collectives.hpp"
#include "landfall/node.hpp"
#include "names.hpp"
#include "transfers.hpp"

namespace landfall::starpu_mpi {

/// Barriers among ranks of the job. Communicators with the same members share theirs, since ranks
/// that entered two in different orders would wait for ever on MPI.
///
/// StarPU's own barrier is one `MPI_Barrier`, so some members may call that instead. A member that
/// waits invites the next. If that one's program is in `MPI_Barrier`, a thread stands in for it,
/// and the others then call `MPI_Barrier` too.
class Barriers {
 public:
  /// Whether `starpu_mpi_barrier` does so in this version.
  static constexpr bool wait_for_work = STARPU_MINOR_VERSION == 3;

  Barriers(Transfers& transfers, const std::shared_future<Node>& node)
      : transfers_(transfers), node_(node) {}

  /// Takes invitations from now on.
  void serve(const Channel& invitations);
  /// Call it now and then.
  void invite_to_pending_ones();

  /// For `starpu_mpi_barrier`. Returns whether some member is in `MPI_Barrier`.
  ///
  /// If StarPU 1.3 finds a transfer that it has not handed to MPI, it waits for all of the rank's
  /// transfers, and otherwise for none. Any `new_work` has this barrier wait for the
  /// transfers with ranks that are not members.
  [[nodiscard]] bool meet(const std::vector<int>& members, BarrierName name, NewWork new_work);
  /// Returns once no member has a task left, nor a transfer that could end if they all waited here.
  /// That includes a send that needs a larger early budget, since the program may reuse its memory.
  void settle(const std::vector<int>& members);
  bool are_pending();
  /// Whether one is pending that is no stand-in's.
  bool hold_the_program();
  [[nodiscard]] bool wait_for_outsiders() const { return new_work_ != NewWork::none; }
  /// Whether it does so where StarPU's own barrier would hardly ever.
  [[nodiscard]] bool wait_out_of_caution() const { return new_work_ == NewWork::unlikely; }
  /// For outsiders that are known to wait for the barrier themselves.
  void give_up_on_outsiders() { new_work_ = NewWork::none; }
  /// The members of those that are pending.
  std::vector<Rank> awaited_members();

 private:
  struct Group {
    std::vector<int> members;
    Collectives collectives;
  };
  struct Barrier {
    const std::vector<int>& members;
    BarrierName name = BarrierName::none;
    bool settles = false;
    bool stands_in = false;
  };

  Collectives& collectives_of(const std::vector<int>& members);
  /// Returns whether any member had a stand-in.
  bool take_part(const Barrier& barrier);
  bool awaits_an_outsider(const Barrier& barrier, bool has_stand_ins);
  void wait_for(const Barrier& barrier, Function<void(Callback)> post);
  void invite_the_next_member(const Barrier& barrier);

  Transfers& transfers_;
  const std::shared_future<Node>& node_;
  std::optional<Channel> invitations_;
  std::atomic<NewWork> new_work_{NewWork::none};  ///< StarPU allows one barrier at a time.
  std::mutex mutex_;
  std::map<ChannelId, Group> groups_;
  std::list<const Barrier*> pending_;
  std::list<std::future<void>> stand_ins_;  ///< Last, since it waits for their threads.
};

}  // namespace landfall::starpu_mpi
