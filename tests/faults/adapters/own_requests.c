// Rank 0 starts a large MPI_Isend of its own, and then sends more tiles than the early budget
// holds. Rank 1 takes the former first. The argument says what else rank 0 does meanwhile.
#include <starpu_mpi.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { tiles = 3, bytes = 40 << 20 };
static atomic_int must_stop;

static void search(void* buffers[], void* unused) {
  while (!must_stop) usleep(1000);
}

int main(int argc, char** argv) {
  const int control = atoi(getenv("CONTROL"));
  int level, rank;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm own;
  MPI_Comm_dup(MPI_COMM_WORLD, &own);
  if (starpu_mpi_init_conf(&argc, &argv, 0, MPI_COMM_WORLD, NULL)) return 2;
  starpu_data_handle_t handles[tiles];
  for (int i = 0; i < tiles; ++i)
    starpu_vector_data_register(&handles[i], STARPU_MAIN_RAM, (uintptr_t)calloc(bytes, 1), bytes,
                                1);
  char* const mesh = calloc(bytes, 1);
  if (rank == 0) {
    const int is_paused = strcmp(argv[1], "paused") == 0;
    struct starpu_codelet codelet = {.cpu_funcs = {search}};
    if (is_paused) {
      must_stop = 1;
      starpu_pause();
      usleep(100000);
    }
    if (!control) starpu_task_insert(&codelet, 0);
    MPI_Request request;
    MPI_Isend(mesh, bytes, MPI_CHAR, 1, 0, own, &request);
    for (int i = 0; i < tiles; ++i) starpu_mpi_send(handles[i], 1, i, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    must_stop = 1;
    if (is_paused) starpu_resume();
    starpu_task_wait_for_all();
  } else {
    MPI_Recv(mesh, bytes, MPI_CHAR, 0, 0, own, MPI_STATUS_IGNORE);
    for (int i = 0; i < tiles; ++i)
      starpu_mpi_recv(handles[i], 0, i, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  for (int i = 0; i < tiles; ++i) starpu_data_unregister(handles[i]);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
}
