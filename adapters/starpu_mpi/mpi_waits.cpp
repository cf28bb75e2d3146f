#include "mpi_waits.hpp"

#include <mpi.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "interpose.hpp"

namespace landfall::starpu_mpi {
namespace {

std::atomic<std::thread::id> watched;
std::atomic<std::uint64_t> last_wait{0};
std::atomic<std::uint64_t> present_wait{0};
std::mutex ending;

}  // namespace

// One call may lead to another, as under a profiler.
MpiWait::MpiWait() : is_counted_(watched == std::this_thread::get_id() && present_wait == 0) {
  if (is_counted_) present_wait = ++last_wait;
}

MpiWait::~MpiWait() {
  if (!is_counted_) return;
  const std::lock_guard lock(ending);
  present_wait = 0;
}

void MpiWait::watch_this_thread() { watched = std::this_thread::get_id(); }

void MpiWait::if_in_one(const std::function<void(std::uint64_t)>& look) {
  const std::lock_guard lock(ending);
  if (const std::uint64_t wait = present_wait) look(wait);
}

}  // namespace landfall::starpu_mpi

#define WAITS_IN_ONE(function, parameters, arguments)                 \
  extern "C" [[gnu::visibility("default")]] int function parameters { \
    const landfall::starpu_mpi::MpiWait wait;                         \
    return LANDFALL_REPLACED(function) arguments;                     \
  }
// The Fortran bindings call the second.
#define WAITS_IN(call, ...)             \
  WAITS_IN_ONE(MPI_##call, __VA_ARGS__) \
  WAITS_IN_ONE(PMPI_##call, __VA_ARGS__)

WAITS_IN(Send, (const void* out, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm),
         (out, count, type, peer, tag, comm))
WAITS_IN(Ssend, (const void* out, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm),
         (out, count, type, peer, tag, comm))
WAITS_IN(Recv,
         (void* in, int in_count, MPI_Datatype in_type, int peer, int tag, MPI_Comm comm,
          MPI_Status* status),
         (in, in_count, in_type, peer, tag, comm, status))
WAITS_IN(Sendrecv,
         (const void* out, int out_count, MPI_Datatype out_type, int target, int out_tag, void* in,
          int in_count, MPI_Datatype in_type, int source, int in_tag, MPI_Comm comm,
          MPI_Status* status),
         (out, out_count, out_type, target, out_tag, in, in_count, in_type, source, in_tag, comm,
          status))
WAITS_IN(Sendrecv_replace,
         (void* data, int count, MPI_Datatype type, int target, int out_tag, int source, int in_tag,
          MPI_Comm comm, MPI_Status* status),
         (data, count, type, target, out_tag, source, in_tag, comm, status))
WAITS_IN(Probe, (int peer, int tag, MPI_Comm comm, MPI_Status* status), (peer, tag, comm, status))
WAITS_IN(Mprobe, (int peer, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status),
         (peer, tag, comm, message, status))
WAITS_IN(Wait, (MPI_Request * request, MPI_Status* status), (request, status))
WAITS_IN(Waitall, (int count, MPI_Request* requests, MPI_Status* statuses),
         (count, requests, statuses))
WAITS_IN(Waitany, (int count, MPI_Request* requests, int* index, MPI_Status* status),
         (count, requests, index, status))
WAITS_IN(Waitsome,
         (int count, MPI_Request* requests, int* ended, int* indices, MPI_Status* statuses),
         (count, requests, ended, indices, statuses))
WAITS_IN(Bcast, (void* data, int count, MPI_Datatype type, int root, MPI_Comm comm),
         (data, count, type, root, comm))
WAITS_IN(Reduce,
         (const void* out, void* in, int count, MPI_Datatype type, MPI_Op how, int root,
          MPI_Comm comm),
         (out, in, count, type, how, root, comm))
WAITS_IN(Allreduce,
         (const void* out, void* in, int count, MPI_Datatype type, MPI_Op how, MPI_Comm comm),
         (out, in, count, type, how, comm))
WAITS_IN(Scan, (const void* out, void* in, int count, MPI_Datatype type, MPI_Op how, MPI_Comm comm),
         (out, in, count, type, how, comm))
WAITS_IN(Exscan,
         (const void* out, void* in, int count, MPI_Datatype type, MPI_Op how, MPI_Comm comm),
         (out, in, count, type, how, comm))
WAITS_IN(Reduce_scatter_block,
         (const void* out, void* in, int count, MPI_Datatype type, MPI_Op how, MPI_Comm comm),
         (out, in, count, type, how, comm))
WAITS_IN(Reduce_scatter,
         (const void* out, void* in, const int* counts, MPI_Datatype type, MPI_Op how,
          MPI_Comm comm),
         (out, in, counts, type, how, comm))
WAITS_IN(Gather,
         (const void* out, int out_count, MPI_Datatype out_type, void* in, int in_count,
          MPI_Datatype in_type, int root, MPI_Comm comm),
         (out, out_count, out_type, in, in_count, in_type, root, comm))
WAITS_IN(Gatherv,
         (const void* out, int out_count, MPI_Datatype out_type, void* in, const int* in_counts,
          const int* in_places, MPI_Datatype in_type, int root, MPI_Comm comm),
         (out, out_count, out_type, in, in_counts, in_places, in_type, root, comm))
WAITS_IN(Scatter,
         (const void* out, int out_count, MPI_Datatype out_type, void* in, int in_count,
          MPI_Datatype in_type, int root, MPI_Comm comm),
         (out, out_count, out_type, in, in_count, in_type, root, comm))
WAITS_IN(Scatterv,
         (const void* out, const int* out_counts, const int* out_places, MPI_Datatype out_type,
          void* in, int in_count, MPI_Datatype in_type, int root, MPI_Comm comm),
         (out, out_counts, out_places, out_type, in, in_count, in_type, root, comm))
WAITS_IN(Allgather,
         (const void* out, int out_count, MPI_Datatype out_type, void* in, int in_count,
          MPI_Datatype in_type, MPI_Comm comm),
         (out, out_count, out_type, in, in_count, in_type, comm))
WAITS_IN(Allgatherv,
         (const void* out, int out_count, MPI_Datatype out_type, void* in, const int* in_counts,
          const int* in_places, MPI_Datatype in_type, MPI_Comm comm),
         (out, out_count, out_type, in, in_counts, in_places, in_type, comm))
WAITS_IN(Alltoall,
         (const void* out, int out_count, MPI_Datatype out_type, void* in, int in_count,
          MPI_Datatype in_type, MPI_Comm comm),
         (out, out_count, out_type, in, in_count, in_type, comm))
WAITS_IN(Alltoallv,
         (const void* out, const int* out_counts, const int* out_places, MPI_Datatype out_type,
          void* in, const int* in_counts, const int* in_places, MPI_Datatype in_type,
          MPI_Comm comm),
         (out, out_counts, out_places, out_type, in, in_counts, in_places, in_type, comm))
WAITS_IN(Comm_dup, (MPI_Comm comm, MPI_Comm* child), (comm, child))
