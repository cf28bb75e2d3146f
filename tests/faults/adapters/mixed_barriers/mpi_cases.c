// A model-made test: small StarPU-MPI programs, chosen by the first argument. None knows of
// Landfall.
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
static int rank, control;

static starpu_data_handle_t tile_of(size_t bytes) {
  starpu_data_handle_t handle;
  starpu_vector_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)calloc(bytes, 1), bytes, 1);
  return handle;
}
static void start(MPI_Comm comm) {
  if (starpu_mpi_init_conf(NULL, NULL, 0, comm, NULL) != 0) MPI_Abort(WORLD, 2);
}
static void pass_a_value(MPI_Comm comm) {
  starpu_data_handle_t handle = tile_of(8);
  if (rank == 0) starpu_mpi_send(handle, 1, 1, comm);
  if (rank == 1) starpu_mpi_recv(handle, 0, 1, comm, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
}

// Each rank sends a tile of 40 MiB twice, and then receives into it. The control's has 20 MiB.
static void swap_in_place(void) {
  start(WORLD);
  starpu_data_handle_t tile = tile_of((control ? 20 : 40) << 20);
  for (int tag = 0; tag < 2; ++tag)
    starpu_mpi_isend_detached(tile, 1 - rank, tag, WORLD, NULL, NULL);
  for (int tag = 0; tag < 2; ++tag)
    starpu_mpi_irecv_detached(tile, 1 - rank, tag, WORLD, NULL, NULL);
  // StarPU-MPI takes early messages only while some receive is ready.
  starpu_data_handle_t last = tile_of(8), other = tile_of(8);
  starpu_mpi_irecv_detached(last, 1 - rank, 2, WORLD, NULL, NULL);
  starpu_data_unregister(tile);
  starpu_mpi_send(other, 1 - rank, 2, WORLD);
  starpu_data_unregister(last), starpu_data_unregister(other);
  starpu_mpi_shutdown();
}

// Rank 1 meets StarPU-MPI's barrier with MPI's, but not in the control.
static void mixed_barriers(void) {
  start(WORLD);
  (rank == 0 || control ? starpu_mpi_barrier : MPI_Barrier)(WORLD);
  starpu_mpi_shutdown();
}
// Rank 0 starts before it copies the world, and rank 1 after. In the control both start before.
static void start_around_dup(void) {
  MPI_Comm copy;
  if (rank == 0 || control) start(WORLD);
  MPI_Comm_dup(WORLD, &copy);
  if (rank == 1 && !control) start(WORLD);
  pass_a_value(WORLD);
  starpu_mpi_shutdown();
}

int main(int argc, char** argv) {
  int provided;
  alarm(100);
  setvbuf(stdout, NULL, _IOLBF, 0);
  control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  if (getenv("HIDES_PMIX")) unsetenv("PMIX_NAMESPACE");
  MPI_Comm_rank(WORLD, &rank);
#define CASE(name) \
  if (strcmp(argv[1], #name) == 0) name()
  CASE(swap_in_place);
  CASE(mixed_barriers);
  CASE(start_around_dup);
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
