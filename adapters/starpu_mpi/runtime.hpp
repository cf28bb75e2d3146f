#pragma once

#include <atomic>
#include <future>
#include <optional>

#include "barriers.hpp"
#include "communicators.hpp"
#include "deadlocks.hpp"
#include "landfall/adapters/starpu.hpp"
#include "mpi_progress.hpp"
#include "receiver.hpp"
#include "sender.hpp"

namespace landfall::starpu_mpi {

/// From the start of StarPU-MPI to its shutdown. It keeps no handle of the program's.
class Runtime {
 public:
  /// It waits only briefly for the other ranks, if another thread can join them later.
  explicit Runtime(MPI_Comm job);
  ~Runtime();

  /// After it, no rank needs this one. Only the shutdown fails over what is left, as on StarPU-MPI.
  void settle_with_all(bool is_shutdown);

  Communicators& communicators() { return communicators_; }
  Transfers& transfers() { return *transfers_; }
  Sender& sender() { return sender_; }
  Receiver& receiver() { return receiver_; }
  Barriers& barriers() { return barriers_; }
  MpiProgress& mpi_progress() { return *mpi_progress_; }

 private:
  Node join();
  void handle(const PeerEvent& event);

  std::promise<bool> exchange_uses_mpi_;
  const Options options_;
  std::atomic<bool> is_ending_{false};
  Communicators communicators_;
  std::optional<starpu::Queue> queue_{std::in_place};
  std::optional<Transfers> transfers_{std::in_place};
  Sender sender_{*transfers_, options_.copy_budget_bytes};
  Receiver receiver_{*transfers_, options_.early_budget_bytes};
  std::shared_future<Node> node_;
  Barriers barriers_{*transfers_, node_};
  std::optional<MpiProgress> mpi_progress_;
  Deadlocks deadlocks_{*transfers_, receiver_, barriers_};
  std::optional<Ticker> deadlock_watch_;
};

}  // namespace landfall::starpu_mpi
