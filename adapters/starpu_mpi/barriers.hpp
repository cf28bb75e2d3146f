#pragma once

#include <future>
#include <list>
#include <map>
#include <mutex>
#include <vector>

#include "landfall/collectives.hpp"
#include "landfall/node.hpp"
#include "transfers.hpp"

namespace landfall::starpu_mpi {

/// Barriers among ranks of the job. Communicators with the same members share theirs, since ranks
/// that entered two in different orders would wait for ever on MPI.
class Barriers {
 public:
  Barriers(Transfers& transfers, const std::shared_future<Node>& node)
      : transfers_(transfers), node_(node) {}

  void meet(const std::vector<int>& members);
  /// Returns once no member has a task left, nor a transfer that could end if they all waited here.
  /// That includes a send that needs a larger early budget, since the program may reuse its memory.
  void settle(const std::vector<int>& members);
  bool are_pending();
  /// The members of those that are pending.
  std::vector<Rank> awaited_members();

 private:
  struct Group {
    std::vector<int> members;
    Collectives collectives;
  };

  Collectives& collectives_of(const std::vector<int>& members);
  void wait_for(const std::vector<int>& members, Function<void(Callback)> post);

  Transfers& transfers_;
  const std::shared_future<Node>& node_;
  std::mutex mutex_;
  std::map<ChannelId, Group> groups_;
  std::list<const std::vector<int>*> pending_;
};

}  // namespace landfall::starpu_mpi
