#pragma once

#include <atomic>
#include <future>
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
  void settle(const std::vector<int>& members);
  [[nodiscard]] bool are_pending() const { return pending_ > 0; }

 private:
  struct Group {
    std::vector<int> members;
    Collectives collectives;
  };

  Collectives& collectives_of(const std::vector<int>& members);
  void wait_for(Function<void(Callback)> post);

  Transfers& transfers_;
  const std::shared_future<Node>& node_;
  std::mutex mutex_;
  std::map<ChannelId, Group> groups_;
  std::atomic<int> pending_{0};
};

}  // namespace landfall::starpu_mpi
