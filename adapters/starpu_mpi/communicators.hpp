#pragma once

#include <mpi.h>

#include <map>
#include <mutex>
#include <vector>

#include "landfall/collectives.hpp"
#include "landfall/node.hpp"

namespace landfall::starpu_mpi {

/// For a Landfall job that has the ranks of `job`. Joining with them is collective.
Options options_for(MPI_Comm job);

/// What stands for an MPI communicator.
struct Communicator {
  std::vector<Rank> ranks;  ///< In the job, of each member.
  Channel parking;
  Collectives collectives;
  bool is_in_use = false;  ///< An MPI communicator has made transfers on it, and is not yet freed.

  /// Ends the process if there is no such member.
  [[nodiscard]] Rank rank_of(int member) const;
};

/// Gives each communicator a channel. Its members get no chance to agree on one, since StarPU-MPI
/// has no collective call for that, so each works it out from the list of members.
class Communicators {
 public:
  Communicators(const Node& node, MPI_Comm job);
  /// It must precede MPI_Finalize.
  ~Communicators();

  /// Ends the process if the communicator cannot have channels of its own.
  Communicator& for_transfers(MPI_Comm communicator);
  /// Null if it has a member that is not in the job.
  Communicator* with_members_of(MPI_Comm communicator);

 private:
  const Node& node_;
  MPI_Group job_ = MPI_GROUP_NULL;
  int attribute_ = MPI_KEYVAL_INVALID;  ///< Only there to hear of MPI_Comm_free.
  std::recursive_mutex mutex_;
  std::map<ChannelId, Communicator> by_channel_;
  std::map<MPI_Comm, Communicator*> by_handle_;
};

}  // namespace landfall::starpu_mpi
