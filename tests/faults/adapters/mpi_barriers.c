// A model-made test: StarPU-MPI programs with a barrier between 78 MiB of sends and their receives.
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
enum { tile_ints = 4096 };
static int rank, tiles;
static starpu_data_handle_t tile;

static void send_tiles(int peer) {
  for (int n = 0; n < tiles; ++n) starpu_mpi_isend_detached(tile, peer, 1, WORLD, NULL, NULL);
}
static void receive_tiles(int count) {
  for (int n = 0; n < count; ++n) starpu_mpi_recv(tile, 0, 1, WORLD, MPI_STATUS_IGNORE);
}

// Ranks 0 and 1 meet, while the receiver waits for them in MPI_Barrier.
static void outsider(void) {
  MPI_Comm pair;
  MPI_Comm_split(WORLD, rank / 2, rank, &pair);
  if (rank == 0) send_tiles(2);
  if (rank < 2) starpu_mpi_barrier(pair);
  MPI_Barrier(WORLD);
  if (rank == 2) receive_tiles(tiles);
}

// The first send on the tag is synchronous.
static void synchronous(void) {
  starpu_mpi_req request = NULL;
  if (rank == 0) starpu_mpi_issend(tile, &request, 1, 1, WORLD), send_tiles(1);
  starpu_mpi_barrier(WORLD);
  if (rank == 0) starpu_mpi_wait(&request, MPI_STATUS_IGNORE);
  if (rank == 1) receive_tiles(tiles + 1);
}

int main(int argc, char** argv) {
  static int values[tile_ints];
  int provided;
  tiles = getenv("CONTROL") && atoi(getenv("CONTROL")) ? 2500 : 5000;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(WORLD, &rank);
  if (starpu_mpi_init_conf(NULL, NULL, 0, WORLD, NULL) != 0) MPI_Abort(WORLD, 2);
  starpu_vector_data_register(&tile, STARPU_MAIN_RAM, (uintptr_t)values, tile_ints, sizeof(int));
  strcmp(argv[1], "outsider") == 0 ? outsider() : synchronous();
  starpu_data_unregister(tile);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
