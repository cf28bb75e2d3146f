// A model-made test: small StarPU-MPI programs, chosen by the first argument. None knows of
// Landfall.
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { tiles = 5000, tile_ints = 4096 };  // 78 MiB.
static int rank, control;

static starpu_data_handle_t handle_of(const int* values, size_t count) {
  starpu_data_handle_t handle;
  starpu_vector_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)values, count, sizeof(int));
  return handle;
}

static void pass(MPI_Comm comm, int sent) {
  int value = rank == 0 ? sent : 0;
  starpu_data_handle_t handle = handle_of(&value, 1);
  if (rank == 0) starpu_mpi_send(handle, 1, 1, comm);
  if (rank == 1) starpu_mpi_recv(handle, 0, 1, comm, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
  if (rank == 1 && value != sent) printf("WRONG: got %d for %d\n", value, sent);
}

// Ranks 1 and 2 make a communicator that StarPU never sees. In the control all ranks make it.
static void make_a_pair(void) {
  MPI_Group all, pair;
  MPI_Comm comm;
  MPI_Comm_group(WORLD, &all);
  MPI_Group_incl(all, 2, (int[]){1, 2}, &pair);
  if (control) MPI_Comm_create(WORLD, pair, &comm);
  if (!control && rank > 0) MPI_Comm_create_group(WORLD, pair, 0, &comm);
}

// Each solve has a copy of the world, and frees it.
static void solve(int count) {
  MPI_Comm copies[2];
  make_a_pair();
  for (int n = 0; n < count; ++n) MPI_Comm_dup(WORLD, &copies[n]);
  for (int n = 0; n < count; ++n) {
    pass(copies[n], 111 * (n + 1));
    MPI_Comm_free(&copies[n]);
  }
}
static void one_solve(void) { solve(1); }
static void two_solves(void) { solve(2); }

// Rank 0 sends, waits for all its transfers, and refills its memory. The control sends half as
// much.
static void refill(void) {
  static int values[tiles][tile_ints];
  static starpu_data_handle_t handles[tiles];
  const int count = control ? tiles / 2 : tiles;
  for (int n = 0; n < count; ++n) {
    values[n][0] = rank == 0;
    handles[n] = handle_of(values[n], tile_ints);
    if (rank == 0) starpu_mpi_isend_detached(handles[n], 1, n, WORLD, NULL, NULL);
  }
  starpu_mpi_wait_for_all(WORLD);
  for (int n = 0; n < count; ++n) values[n][0] = 2;
  MPI_Barrier(WORLD);
  int wrong = 0;
  for (int n = 0; n < count; ++n) {
    if (rank == 1) starpu_mpi_recv(handles[n], 0, n, WORLD, MPI_STATUS_IGNORE);
    starpu_data_unregister(handles[n]);
    wrong += rank == 1 && values[n][0] != 1;
  }
  if (wrong > 0) printf("WRONG: %d tiles have later values\n", wrong);
}

// Ranks 0 and 1 meet between the sends and the receives. Rank 2 waits for them in MPI_Barrier, but
// in the control it waits in the shutdown.
static void pair_barrier(void) {
  static int values[tile_ints];
  MPI_Comm pair;
  MPI_Comm_split(WORLD, rank / 2, rank, &pair);
  starpu_data_handle_t handle = handle_of(values, tile_ints);
  for (int n = 0; rank == 0 && n < tiles; ++n) starpu_mpi_send(handle, 1, n, pair);
  starpu_mpi_barrier(pair);
  for (int n = 0; rank == 1 && n < tiles; ++n)
    starpu_mpi_recv(handle, 0, n, pair, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
  if (!control) MPI_Barrier(WORLD);
}

int main(int argc, char** argv) {
  int provided;
  alarm(100);
  setvbuf(stdout, NULL, _IOLBF, 0);
  control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(WORLD, &rank);
  if (starpu_mpi_init_conf(NULL, NULL, 0, WORLD, NULL) != 0) MPI_Abort(WORLD, 2);
#define CASE(name) \
  if (strcmp(argv[1], #name) == 0) name()
  CASE(one_solve);
  CASE(two_solves);
  CASE(refill);
  CASE(pair_barrier);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
