// A model-made test: small StarPU-MPI programs, chosen by the first argument. None knows of
// Landfall.
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
static int rank, control;

static void expect(long got, long wanted, const char* what) {
  if (got != wanted) printf("WRONG: rank %d has %ld as %s, and not %ld\n", rank, got, what, wanted);
}
static starpu_data_handle_t handle_of(long* value) {
  starpu_data_handle_t handle;
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)value, sizeof *value);
  return handle;
}
static void put(long value, int peer, starpu_mpi_tag_t tag, MPI_Comm comm) {
  starpu_data_handle_t handle = handle_of(&value);
  starpu_mpi_send(handle, peer, tag, comm);
  starpu_data_unregister(handle);
}
static long get(int peer, starpu_mpi_tag_t tag, MPI_Comm comm) {
  long value = -1;
  starpu_data_handle_t handle = handle_of(&value);
  starpu_mpi_recv(handle, peer, tag, comm, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
  return value;
}
static void start(MPI_Comm comm) {
  if (starpu_mpi_init_conf(NULL, NULL, 0, comm, NULL) != 0) MPI_Abort(WORLD, 2);
}

// Both communicators stay alive. The ranks use them in opposite orders.
static void live_twins(void) {
  MPI_Comm twin = WORLD;
  if (!control) MPI_Comm_dup(WORLD, &twin);
  start(WORLD);
  if (rank == 0) {
    put(111, 1, 1, WORLD);
    sleep(1);
    put(222, 1, 1 + control, twin);
  } else {
    expect(get(0, 1 + control, twin), 222, "the copy's message");
    sleep(1);
    expect(get(0, 1, WORLD), 111, "the world's message");
  }
  starpu_mpi_shutdown();
}

// Rank 1 enters a barrier 2 s after it has heard from rank 0, so rank 0 cannot leave it sooner.
static void barrier_between_groups(void) {
  MPI_Comm between;
  MPI_Intercomm_create(MPI_COMM_SELF, 0, WORLD, 1 - rank, 9, &between);
  start(WORLD);
  const double begun = MPI_Wtime();
  if (rank == 0) put(0, 1, 1, WORLD);
  if (rank == 1) get(0, 1, WORLD), sleep(2);
  starpu_mpi_barrier(control ? WORLD : between);
  expect(MPI_Wtime() - begun > 1.9, 1, "the answer to whether the barrier waited");
  starpu_mpi_shutdown();
}

// The receiver takes the number of values from the status. The control takes it from the handle.
static void count_from_status(void) {
  start(WORLD);
  if (rank == 0) {
    get(1, 2, WORLD);
    put(111, 1, 1, WORLD);
  } else {
    long value;
    starpu_data_handle_t handle = handle_of(&value);
    starpu_mpi_req request;
    MPI_Status status;
    starpu_mpi_irecv(handle, &request, 0, 1, WORLD);
    put(0, 0, 2, WORLD);
    starpu_mpi_wait(&request, &status);
    int count = starpu_data_get_size(handle) / sizeof value;
    if (!control) MPI_Get_count(&status, MPI_LONG, &count);
    expect(count, 1, "the number of values received");
    starpu_data_unregister(handle);
  }
  starpu_mpi_shutdown();
}

int main(int argc, char** argv) {
  int provided;
  alarm(100);
  setvbuf(stdout, NULL, _IOLBF, 0);
  control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(WORLD, &rank);
#define CASE(name) \
  if (strcmp(argv[1], #name) == 0) name()
  CASE(live_twins);
  CASE(barrier_between_groups);
  CASE(count_from_status);
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
