#include "statistics.hpp"

#include <starpu_mpi.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <vector>

#if STARPU_MINOR_VERSION == 3

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming): StarPU's own name
extern "C" void _starpu_mpi_comm_amounts_inc(MPI_Comm comm, unsigned destination, MPI_Datatype type,
                                             int count);

void landfall::starpu_mpi::start_counting(MPI_Comm /*job*/) {}

void landfall::starpu_mpi::count_send(MPI_Comm comm, int destination, std::size_t bytes) {
  while (bytes > 0) {
    const std::size_t part = std::min<std::size_t>(bytes, INT_MAX);
    _starpu_mpi_comm_amounts_inc(comm, destination, MPI_BYTE, static_cast<int>(part));
    bytes -= part;
  }
}

#else

// StarPU 1.4 hides its counters, so this library has its own.
namespace {

std::atomic<bool> is_counting{false};
std::vector<std::atomic<std::size_t>> bytes_to;

}  // namespace

void landfall::starpu_mpi::start_counting(MPI_Comm job) {
  int size = 0;
  MPI_Comm_size(job, &size);
  bytes_to = std::vector<std::atomic<std::size_t>>(size);
  is_counting = starpu_getenv_number_default("STARPU_MPI_STATS",
                                             starpu_getenv_number("STARPU_COMM_STATS")) > 0;
}

void landfall::starpu_mpi::count_send(MPI_Comm /*comm*/, int destination, std::size_t bytes) {
  if (is_counting) bytes_to[destination] += bytes;
}

void starpu_mpi_comm_stats_enable() { is_counting = true; }
void starpu_mpi_comm_stats_disable() { is_counting = false; }
void starpu_mpi_comm_stats_retrieve(size_t* comm_stats) {
  std::copy(bytes_to.begin(), bytes_to.end(), comm_stats);
}

#endif
