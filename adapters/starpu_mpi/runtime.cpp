#include "runtime.hpp"

#include <numeric>

#include "joining.hpp"
#include "mpi_waits.hpp"

namespace landfall::starpu_mpi {

Runtime::Runtime(MPI_Comm job)
    : options_(options_for(
          job, [this](bool uses_mpi) { exchange_uses_mpi_.set_value(uses_mpi); },
          [this](auto time) { mpi_progress_->pause_the_join(time); })),
      communicators_(job) {
  MpiWait::watch_this_thread();
  mpi_progress_.emplace(*transfers_, [this] { return barriers_.hold_the_program(); });
  const bool may_share_mpi = threads_may_share_mpi();
  std::future<bool> uses_mpi = exchange_uses_mpi_.get_future();
  std::packaged_task<Node()> joining([this] { return join(); });
  node_ = joining.get_future();
  transfers_->run_aside(std::move(joining));
  if (!uses_mpi.get() || may_share_mpi) {
    node_.wait_for(std::chrono::seconds(1));
  } else if (node_.wait_for(options_.warn_after) != std::future_status::ready) {
    fmt::print(stderr,
               "landfall-starpu-mpi: rank {} waits for all others to start StarPU-MPI. It could go "
               "on meanwhile if MPI were started with MPI_THREAD_MULTIPLE\n",
               options_.rank);
    node_.wait();
  }
}

Node Runtime::join() try {
  Node node = Node::join(options_, *queue_);
  receiver_.serve(node.channel(offers_channel));
  sender_.start(node.channel(offers_channel));
  deadlocks_.serve(node.channel(deadlocks_channel));
  barriers_.serve(node.channel(invitations_channel));
  deadlock_watch_.emplace([this] {
    barriers_.invite_to_pending_ones();
    deadlocks_.look();
    return std::chrono::milliseconds(500);
  });
  node.on_peer_event([this](const PeerEvent& event) { handle(event); });
  // Landfall knows nothing of a receive that waits for an offer, and would not look for a loss.
  node.watch(Sources::any());
  return node;
} catch (const std::exception& error) {
  fail("{}", error.what());
}

void Runtime::handle(const PeerEvent& event) {
  if (is_ending_) return;
  if (event.kind == PeerEvent::Kind::left) receiver_.handle_left(event.peer);
  if (event.kind == PeerEvent::Kind::lost)
    fail("rank {} gives up on rank {}: {}", options_.rank, event.peer, event.cause);
}

void Runtime::settle_with_all(bool is_shutdown) {
  std::vector<int> everyone(options_.size);
  std::iota(everyone.begin(), everyone.end(), 0);
  barriers_.settle(everyone);
  receiver_.report_leftovers(is_shutdown);
  if (const std::vector<Rank> peers = transfers_->awaited_peers(); is_shutdown && !peers.empty()) {
    fail("rank {} shuts down with a transfer whose other half rank {} has not posted",
         options_.rank, peers.front());
  }
}

Runtime::~Runtime() {
  is_ending_ = true;
  // Jobs that are still queued or running use the other members, so their threads end first.
  node_.wait();
  mpi_progress_.reset();
  node_.get().close();
  deadlock_watch_.reset();
  queue_.reset();
  transfers_.reset();
}

}  // namespace landfall::starpu_mpi
