// A model-made test: ranks 0 and 1 start StarPU-MPI together, and rank 2 alone. Rank 0 sends, waits
// for all its transfers on the whole world, and refills its memory. This program knows nothing of
// Landfall.
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { tiles = 5000, tile_ints = 4096 };  // 78 MiB.

static void solve(MPI_Comm solvers, int rank, int count) {
  static int values[tiles][tile_ints];
  static starpu_data_handle_t handles[tiles];
  for (int n = 0; n < count; ++n) {
    values[n][0] = rank == 0;
    starpu_vector_data_register(&handles[n], STARPU_MAIN_RAM, (uintptr_t)values[n], tile_ints,
                                sizeof(int));
    if (rank == 0) starpu_mpi_isend_detached(handles[n], 1, n, solvers, NULL, NULL);
  }
  starpu_mpi_wait_for_all(MPI_COMM_WORLD);
  for (int n = 0; n < count; ++n) values[n][0] = 2;
  MPI_Barrier(solvers);
  int wrong = 0;
  for (int n = 0; n < count; ++n) {
    if (rank == 1) starpu_mpi_recv(handles[n], 0, n, solvers, MPI_STATUS_IGNORE);
    starpu_data_unregister(handles[n]);
    wrong += rank == 1 && values[n][0] != 1;
  }
  if (wrong > 0) printf("WRONG: %d tiles have later values\n", wrong);
}

int main(int argc, char** argv) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  int provided, rank;
  MPI_Comm solvers;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &solvers);
  if (starpu_mpi_init_conf(NULL, NULL, 0, solvers, NULL) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
  solve(solvers, rank, rank == 2 ? 0 : control ? tiles / 2 : tiles);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
