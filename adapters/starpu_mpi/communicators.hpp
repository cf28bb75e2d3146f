#pragma once

#include <mpi.h>

#include <map>
#include <mutex>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::starpu_mpi {

/// What stands for an MPI communicator.
struct Communicator {
  std::vector<int> ranks;  ///< In the job, of each member.
  ChannelId parking;

  /// Ends the process if there is no such member.
  [[nodiscard]] Rank rank_of(int member) const;
};

/// Whether it is one group, with no rank but those that `members_of` gives for it.
bool is_just(MPI_Comm communicator, const std::vector<int>& members);

/// Gives each communicator a channel, which each member works out from its name and its members.
class Communicators {
 public:
  explicit Communicators(MPI_Comm job);
  /// It must precede the end of MPI.
  ~Communicators();

  /// Ends the process if the communicator cannot have channels of its own.
  const Communicator& for_transfers(MPI_Comm communicator);
  /// The ranks of the job that take part in its barriers, in ascending order.
  [[nodiscard]] std::vector<int> members_of(MPI_Comm communicator) const;

 private:
  MPI_Group job_ = MPI_GROUP_NULL;
  int attribute_ = MPI_KEYVAL_INVALID;  ///< Only there to hear of MPI_Comm_free.
  std::mutex mutex_;
  std::map<MPI_Comm, Communicator> in_use_;
};

}  // namespace landfall::starpu_mpi
