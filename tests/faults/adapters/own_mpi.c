// Programs that make MPI calls of their own, one at a time, while StarPU-MPI has no ready transfer.
#include <pthread.h>
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { length = 64 };
static int rank;
static long wrong;

// An iterative kernel with a global sum in each step, as a call of a parallel library would have.
static void iterate(void) {
  const double start = MPI_Wtime();
  for (long step = 0;; ++step) {
    long mine[length], sums[length];
    for (int i = 1; i < length; ++i) mine[i] = step + i + rank;
    mine[0] = MPI_Wtime() - start > 6;
    MPI_Allreduce(mine, sums, length, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    for (int i = 1; i < length; ++i) wrong += sums[i] != 2 * (step + i) + 1;
    if (sums[0] > 0) return;
  }
}

static void solve(void* buffers[], void* unused) {
  iterate();
  *(int*)STARPU_VARIABLE_GET_PTR(buffers[0]) = 100 + rank;
}

static void compute(void* buffers[], void* unused) {
  sleep(8);
  *(int*)STARPU_VARIABLE_GET_PTR(buffers[0]) = 100 + rank;
}

static void* write_output(void* handle) {
  starpu_data_acquire(handle, STARPU_R);
  starpu_data_release(handle);
  return NULL;
}

int main(int argc, char** argv) {
  const int control = atoi(getenv("CONTROL")), in_task = strcmp(argv[1], "task") == 0;
  int level, mine = 0, theirs = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (starpu_mpi_init_conf(&argc, &argv, 0, MPI_COMM_WORLD, NULL)) return 2;
  starpu_data_handle_t result, other;
  starpu_variable_data_register(&result, STARPU_MAIN_RAM, (uintptr_t)&mine, sizeof mine);
  starpu_variable_data_register(&other, STARPU_MAIN_RAM, (uintptr_t)&theirs, sizeof theirs);
  struct starpu_codelet codelet = {
      .cpu_funcs = {in_task ? solve : compute}, .nbuffers = 1, .modes = {STARPU_RW}};
  starpu_task_insert(&codelet, STARPU_RW, result, 0);
  if (!control) starpu_mpi_isend_detached(result, 1 - rank, 7, MPI_COMM_WORLD, NULL, NULL);
  if (!in_task) {
    pthread_t writer;
    pthread_create(&writer, NULL, write_output, result);
    iterate();
    pthread_join(writer, NULL);
  }
  starpu_task_wait_for_all();
  if (control) starpu_mpi_isend_detached(result, 1 - rank, 7, MPI_COMM_WORLD, NULL, NULL);
  starpu_mpi_recv(other, 1 - rank, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  starpu_data_unregister(result);
  starpu_data_unregister(other);
  if (wrong > 0 || theirs != 101 - rank) printf("WRONG: %ld sums, and result %d\n", wrong, theirs);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
}
