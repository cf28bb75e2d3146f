// A model-made test: small StarPU-MPI programs, chosen by the first argument. None knows of
// Landfall.
#define _DEFAULT_SOURCE
#include <signal.h>
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
static int rank, control;

static void start(void) {
  if (starpu_mpi_init_conf(NULL, NULL, 0, WORLD, NULL) != 0) MPI_Abort(WORLD, 2);
}

static void pass(starpu_data_handle_t handle, int tag) {
  if (rank == 0) starpu_mpi_send(handle, 1, tag, WORLD);
  if (rank == 1) starpu_mpi_recv(handle, 0, tag, WORLD, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
}

static void pass_a_number(void) {
  int value = rank == 0 ? 42 : 0;
  starpu_data_handle_t handle;
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)&value, sizeof value);
  pass(handle, 1);
  if (rank == 1 && value != 42) printf("WRONG: got %d for 42\n", value);
}

// A matrix of just over 2^32 bytes. The control has as many bytes, in elements of two.
static void large_matrix(void) {
  const size_t width = 65536, height = 65537, size = width * height, element = control ? 2 : 1;
  char* const bytes =
      mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (bytes == MAP_FAILED) MPI_Abort(WORLD, 2);
  start();
  for (size_t line = 0; rank == 0 && line < height; ++line) bytes[line * width] = 7;
  starpu_data_handle_t handle;
  starpu_matrix_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)bytes, width / element,
                              width / element, height, element);
  if (rank == 0) sleep(2);  // StarPU-MPI itself cannot keep an early message of this size.
  pass(handle, 1);
  size_t lines = 0;
  for (size_t line = 0; line < height; ++line) lines += bytes[line * width] == 7;
  if (lines != height) printf("WRONG: %zu of %zu lines arrived\n", lines, height);
  starpu_mpi_shutdown();
}

// Rank 2 starts StarPU once ranks 0 and 1 have told it their result. The control starts it first.
static void late_third(void) {
  int result = 0;
  if (rank < 2 || control) start();
  if (rank < 2) pass_a_number();
  MPI_Bcast(&result, 1, MPI_INT, 1, WORLD);
  if (rank == 2 && !control) start();
  starpu_mpi_shutdown();
}

// Rank 0 shuts StarPU down, and then sends rank 1 a result. The control sends it first.
static void early_shutdown(void) {
  int result = 0;
  start();
  pass_a_number();
  if (rank == 0 && !control) starpu_mpi_shutdown();
  MPI_Bcast(&result, 1, MPI_INT, 0, WORLD);
  if (rank != 0 || control) starpu_mpi_shutdown();
}

// Rank 1 starts StarPU and stops, while rank 0 still reads its input. In the control both have
// started by then.
static void early_stop(void) {
  if (rank == 0 && !control) sleep(3);
  start();
  if (control) starpu_mpi_barrier(WORLD);
  printf("rank %d has started\n", rank);
  if (rank == 1) raise(SIGSTOP);
  pass_a_number();
  starpu_mpi_shutdown();
}

// Rank 0 sends 78 MiB in small messages. The ranks then meet in a blocking call of MPI's, after
// which rank 1 receives them. The control meets in MPI_Allreduce.
static void meet_after_sends(const char* call) {
  enum { tiles = 5000, tile_ints = 4096 };
  static int values[tiles][tile_ints];
  int out[2] = {0}, in[2];
  MPI_Comm ring;
  MPI_File file;
  MPI_Cart_create(WORLD, 1, (int[]){2}, (int[]){1}, 0, &ring);
  start();
  for (int phase = 0; phase < 2; ++phase) {
    for (int n = 0; rank == phase && n < tiles; ++n) {
      starpu_data_handle_t handle;
      values[n][0] = rank == 0;
      starpu_vector_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)values[n], tile_ints,
                                  sizeof(int));
      pass(handle, n);
      if (values[n][0] != 1) printf("WRONG: tile %d\n", n);
    }
    if (phase == 1) break;
    if (control) {
      MPI_Allreduce(out, in, 1, MPI_INT, MPI_SUM, WORLD);
    } else if (strcmp(call, "halo") == 0) {
      MPI_Neighbor_alltoall(out, 1, MPI_INT, in, 1, MPI_INT, ring);
    } else {
      MPI_File_open(WORLD, "result", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
      MPI_File_close(&file);
    }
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
#define CASE(name, ...) \
  if (strcmp(argv[1], #name) == 0) name(__VA_ARGS__)
  CASE(large_matrix);
  CASE(late_third);
  CASE(early_shutdown);
  CASE(early_stop);
  CASE(meet_after_sends, argv[2]);
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
