#include <mpi.h>

#include <cstdlib>

#include "bench/peers/matcher.hpp"
#include "bench/peers/peer_messenger.hpp"
#include "bench/peers/roster.hpp"

namespace landfall::bench {
namespace {

/// Bounds a burst of arrivals, so that completions and sends get their turn.
constexpr int probes_per_turn = 32;

/// MPI_Testsome over every outstanding request. With `Setup::probe`, a receive becomes a request
/// only once its message has been seen, which keeps that list short however many are posted.
class MpiTransport final : public Transport {
 public:
  explicit MpiTransport(const Setup& setup) : setup_(setup) {}
  ~MpiTransport() override { MPI_Finalize(); }

  void start(Operation& op) override {
    const auto count = static_cast<int>(op.bytes.size());
    const auto peer = static_cast<int>(op.peer);
    const auto tag = static_cast<int>(op.short_tag());
    if (op.is_send) {
      (setup_.confirm ? MPI_Issend : MPI_Isend)(op.bytes.data(), count, MPI_BYTE, peer, tag,
                                                MPI_COMM_WORLD, track(op));
    } else if (!setup_.probe) {
      MPI_Irecv(op.bytes.data(), count, MPI_BYTE, peer, tag, MPI_COMM_WORLD, track(op));
    } else if (const std::optional<MPI_Message> message = matcher_.post(op)) {
      receive(op, *message);
    }
  }

  bool progress() override {
    const bool probed = setup_.probe && probe();
    return test() || probed;
  }

  bool prepare_to_sleep(std::vector<pollfd>& /*descriptors*/) override { return false; }

 private:
  MPI_Request* track(Operation& op) {
    operations_.push_back(&op);
    return &requests_.emplace_back();
  }

  void receive(Operation& op, MPI_Message message) {
    MPI_Imrecv(op.bytes.data(), static_cast<int>(op.bytes.size()), MPI_BYTE, &message, track(op));
  }

  bool probe() {
    for (int probes = 0; probes < probes_per_turn; ++probes) {
      int found = 0;
      MPI_Message message = MPI_MESSAGE_NULL;
      MPI_Status status;
      MPI_Improbe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, &message, &status);
      if (found == 0) return probes > 0;
      Operation* const op = matcher_.arrive(status.MPI_SOURCE, status.MPI_TAG, message);
      if (op != nullptr) receive(*op, message);
    }
    return true;
  }

  /// A call that finds nothing done makes progress and returns, so a second one looks again.
  bool test() {
    if (requests_.empty()) return false;
    indices_.resize(std::max(indices_.size(), requests_.size()));
    int done = 0;
    for (int calls = setup_.wait == Wait::spin ? 1 : 2; calls > 0 && done == 0; --calls) {
      MPI_Testsome(static_cast<int>(requests_.size()), requests_.data(), &done, indices_.data(),
                   MPI_STATUSES_IGNORE);
    }
    for (int i = 0; i < done; ++i)
      operations_[indices_[i]]->lane->finish(*operations_[indices_[i]]);
    for (int i = done - 1; i >= 0; --i) {  // Highest first, so that no finished one is moved.
      requests_[indices_[i]] = requests_.back();
      operations_[indices_[i]] = operations_.back();
      requests_.pop_back();
      operations_.pop_back();
    }
    return done > 0;
  }

  const Setup& setup_;
  std::vector<MPI_Request> requests_;
  std::vector<Operation*> operations_;
  std::vector<int> indices_;
  Matcher<MPI_Message> matcher_;
};

}  // namespace

Endpoint join_mpi(const Setup& setup) {
  if (setup.all_lanes() > 1 || setup.wait == Wait::sleep) {
    throw std::invalid_argument("Open MPI has one lane, and no descriptor to sleep on");
  }
  setenv("OMPI_MCA_pml", "ob1", 0);
  setenv("OMPI_MCA_btl", "tcp,self", 0);
  int provided = 0;
  int rank = 0;
  int size = 0;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_SERIALIZED, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);

  Endpoint endpoint{static_cast<Rank>(rank), static_cast<Rank>(size)};
  if (const char* const interface = std::getenv("OMPI_MCA_btl_tcp_if_include")) {
    endpoint.host = find_interface(interface).address;
  }
  endpoint.transports.push_back(std::make_unique<MpiTransport>(setup));
  return endpoint;
}

}  // namespace landfall::bench
