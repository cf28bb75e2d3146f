// A model-made test: small StarPU-MPI programs, chosen by the first argument. None knows of
// Landfall.
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
static int rank, control, value = 111;
static _Atomic int has_stepped;
static starpu_data_handle_t handle;

static void step(void** buffers, void* unused) {
  (void)buffers, (void)unused;
  value = 222;
  has_stepped = 1;
}

// Rank 0 submits the next step, and writes out the block that it is sending before it waits for the
// request. The control submits the step after that.
static void read_while_sending(void) {
  static struct starpu_codelet codelet = {.cpu_funcs = {step}, .nbuffers = 1, .modes = {STARPU_RW}};
  if (rank == 1) {
    starpu_mpi_recv(handle, 0, 1, WORLD, MPI_STATUS_IGNORE);
    return;
  }
  starpu_mpi_req request;
  starpu_mpi_isend(handle, &request, 1, 1, WORLD);
  if (!control) starpu_task_insert(&codelet, STARPU_RW, handle, 0);
  for (int n = 0; n < 300 && !has_stepped; ++n) usleep(10000);
  if (value != 111) printf("WRONG: read %d for 111\n", value);
  if (control) starpu_task_insert(&codelet, STARPU_RW, handle, 0);
  starpu_mpi_wait(&request, MPI_STATUS_IGNORE);
}

// Rank 1 receives only the second message, and both in the control.
static void forget_a_receive(void) {
  for (int tag = 1; tag <= 2; ++tag) {
    if (rank == 0) starpu_mpi_send(handle, 1, tag, WORLD);
    if (rank == 1 && (control || tag == 2))
      starpu_mpi_recv(handle, 0, tag, WORLD, MPI_STATUS_IGNORE);
  }
}

int main(int argc, char** argv) {
  int provided;
  control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(WORLD, &rank);
  if (starpu_mpi_init_conf(NULL, NULL, 0, WORLD, NULL) != 0) MPI_Abort(WORLD, 2);
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)&value, sizeof value);
  strcmp(argv[1], "read_while_sending") == 0 ? read_while_sending() : forget_a_receive();
  starpu_data_unregister(handle);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
