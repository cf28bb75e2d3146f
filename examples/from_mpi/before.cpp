// The loop as it is written with MPI.
// mpirun -n 3 build/release/bin/from_mpi_before
#include <mpi.h>

#include <iostream>
#include <vector>

#include "blocks.hpp"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  Blocks blocks(rank, size);

  constexpr int operations = 2 * Blocks::count;
  std::vector<MPI_Request> requests(operations);
  for (int i = 0; i < Blocks::count; ++i) {
    MPI_Irecv(blocks.inbox[i].data(), Blocks::length, MPI_INT64_T, blocks.previous, i,
              MPI_COMM_WORLD, &requests[i]);
    MPI_Isend(blocks.outbox[i].data(), Blocks::length, MPI_INT64_T, blocks.next, i, MPI_COMM_WORLD,
              &requests[Blocks::count + i]);
  }
  std::vector<int> indices(operations);
  for (int pending = operations; pending > 0;) {
    int completed = 0;
    MPI_Testsome(operations, requests.data(), &completed, indices.data(), MPI_STATUSES_IGNORE);
    for (int k = 0; k < completed; ++k) {
      if (indices[k] < Blocks::count) blocks.consume(indices[k]);
    }
    pending -= completed;
  }

  std::cout << "rank " << rank << " sum " << blocks.sum << '\n';
  MPI_Finalize();
}
