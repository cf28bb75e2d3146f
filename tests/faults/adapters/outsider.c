// A model-made test: rank 0 posts a transfer with rank 2, and calls starpu_mpi_wait_for_all on the
// row of ranks 0 and 1. Rank 2 computes first. This program knows nothing of Landfall.
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  int provided, rank;
  MPI_Comm row;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &row);
  if (starpu_mpi_init_conf(NULL, NULL, 0, MPI_COMM_WORLD, NULL) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  unlink("refilled");
  MPI_Barrier(MPI_COMM_WORLD);
  int value = rank == 0 ? 111 : 0;
  starpu_data_handle_t handle;
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)&value, sizeof value);
  if (rank == 0 && control) starpu_mpi_isend_detached(handle, 2, 7, MPI_COMM_WORLD, NULL, NULL);
  if (rank == 0 && !control) starpu_mpi_issend_detached(handle, 2, 7, MPI_COMM_WORLD, NULL, NULL);
  starpu_mpi_wait_for_all(row);
  if (rank == 0) {
    value = 222;
    fclose(fopen("refilled", "w"));
  }
  if (rank == 2) {
    for (int n = 0; n < 300 && access("refilled", F_OK) != 0; ++n) usleep(10000);
    starpu_mpi_recv(handle, 0, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  starpu_data_unregister(handle);
  if (rank == 2 && value != 111) printf("WRONG: got %d for 111\n", value);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
