// Sends one pair of pair_type.c from rank 0 to rank 1.
#include <starpu_mpi.h>
#include <stdio.h>

void pair_start(void);
starpu_data_handle_t pair_register(long* values);

int main(int argc, char** argv) {
  int rank;
  if (starpu_mpi_init_conf(&argc, &argv, 1, MPI_COMM_WORLD, NULL) != 0) return 2;
  pair_start();
  starpu_mpi_comm_rank(MPI_COMM_WORLD, &rank);
  long values[2] = {rank ? 0 : 11, rank ? 0 : 22};
  starpu_data_handle_t handle = pair_register(values);
  if (rank == 0) starpu_mpi_send(handle, 1, 1, MPI_COMM_WORLD);
  if (rank == 1) starpu_mpi_recv(handle, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
  starpu_mpi_shutdown();
  if (values[0] != 11 || values[1] != 22)
    printf("WRONG: rank %d has %ld and %ld\n", rank, values[0], values[1]);
  printf("rank %d is done\n", rank);
}
