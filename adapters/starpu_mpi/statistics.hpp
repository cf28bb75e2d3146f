#pragma once

#include <mpi.h>

#include <cstddef>

/// Keeps StarPU-MPI's count of the bytes sent to each rank true.
namespace landfall::starpu_mpi {

void start_counting(MPI_Comm job);
void count_send(MPI_Comm comm, int destination, std::size_t bytes);

}  // namespace landfall::starpu_mpi
