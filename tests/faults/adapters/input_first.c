// Rank 0 hands out the input with MPI. Each rank then starts StarPU-MPI, and rank 1 returns a
// result.
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  const int count = 100000;
  int level, rank, result = 0;
  int* const input = calloc(count, sizeof(int));
  MPI_Init_thread(&argc, &argv, argv[1][0] == 'm' ? MPI_THREAD_MULTIPLE : MPI_THREAD_SERIALIZED,
                  &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) input[count - 1] = 111;
  if (rank == 0) {
    MPI_Isend(input, count, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
  } else {
    MPI_Recv(input, count, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (atoi(getenv("CONTROL"))) MPI_Wait(&request, MPI_STATUS_IGNORE);

  if (starpu_mpi_init_conf(&argc, &argv, 0, MPI_COMM_WORLD, NULL)) return 2;
  starpu_data_handle_t handle;
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)&result, sizeof result);
  const char first_wait = argv[2][0];
  if (first_wait == 'b') starpu_mpi_barrier(MPI_COMM_WORLD);
  if (first_wait == 's' && rank == 0) starpu_mpi_send(handle, 1, 6, MPI_COMM_WORLD);
  if (first_wait == 's' && rank == 1)
    starpu_mpi_recv(handle, 0, 6, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) result = input[count - 1];
  if (rank == 0) starpu_mpi_recv(handle, 1, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) starpu_mpi_send(handle, 0, 7, MPI_COMM_WORLD);
  starpu_data_unregister(handle);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (result != 111) printf("WRONG: %d\n", result);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
}
