// A model-made test of StarPU-MPI's barrier and shutdown. It knows nothing of Landfall.
#include <starpu_mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int rank;

static starpu_data_handle_t handle_of(int* value) {
  starpu_data_handle_t handle = NULL;
  starpu_variable_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)value, sizeof *value);
  return handle;
}

// Rank 0 has an old synchronous send pending, and a new plain one that has ended.
static void ended_send(int is_control) {
  int values[2] = {rank, rank};
  starpu_data_handle_t early = handle_of(&values[0]);
  starpu_data_handle_t late = handle_of(&values[1]);
  if (rank == 0) {
    starpu_mpi_req request = NULL;
    starpu_mpi_issend(early, &request, 1, 1, MPI_COMM_WORLD);
    sleep(1);
    starpu_mpi_send(late, 2, 2, MPI_COMM_WORLD);
    if (is_control) sleep(1);
    starpu_mpi_barrier(MPI_COMM_SELF);
    MPI_Barrier(MPI_COMM_WORLD);
    starpu_mpi_wait(&request, MPI_STATUS_IGNORE);
  } else {
    if (rank == 2) starpu_mpi_recv(late, 0, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) starpu_mpi_recv(early, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  starpu_data_unregister(early);
  starpu_data_unregister(late);
}

// No rank returns before rank 0 has called it.
static void wait_for_rank_0(const char* how) {
  int word = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  if (strcmp(how, "barrier") == 0) MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(how, "allreduce") == 0)
    MPI_Allreduce(MPI_IN_PLACE, &word, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (strcmp(how, "chain") == 0) {
    if (rank != 0)
      MPI_Recv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank != 1) MPI_Send(&word, 1, MPI_INT, rank == 0 ? 2 : 1, 0, MPI_COMM_WORLD);
  }
  if (strcmp(how, "test") == 0) MPI_Ibarrier(MPI_COMM_WORLD, &request);
  for (; request != MPI_REQUEST_NULL; usleep(1000)) MPI_Test(&request, &word, MPI_STATUS_IGNORE);
}

// Rank 1 has posted nothing while rank 0 waits for sends of 3 MiB in all.
static void many_sends(const char* how) {
  static char block[1 << 20];
  starpu_data_handle_t handle = NULL;
  block[0] = (char)rank;
  starpu_vector_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)block, sizeof block, 1);
  for (int tag = 0; tag < 3 && rank == 0; ++tag) starpu_mpi_send(handle, 1, tag, MPI_COMM_WORLD);
  wait_for_rank_0(how);
  for (int tag = 0; tag < 3 && rank == 1; ++tag)
    starpu_mpi_recv(handle, 0, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
  if (rank == 1 && block[0] != 0) puts("WRONG");
}

static void unawaited_send(int is_control, const char* how) {
  int value = rank;
  starpu_data_handle_t handle = handle_of(&value);
  starpu_mpi_req request = NULL;
  if (rank == 0) {
    starpu_mpi_issend(handle, &request, 1, 1, MPI_COMM_WORLD);
    usleep(is_control ? 1000000 : 50000);
    starpu_mpi_barrier(MPI_COMM_SELF);
  }
  wait_for_rank_0(how);
  if (rank == 0) starpu_mpi_wait(&request, MPI_STATUS_IGNORE);
  if (rank == 1) starpu_mpi_recv(handle, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
}

// Two ranks send a result, and rank 0 takes only rank 1's, once both are there.
static void spare_result(int is_control) {
  int value = rank;
  starpu_data_handle_t result = handle_of(&value);
  for (int turn = 1; turn <= 2; ++turn) {
    if (rank == (is_control ? turn : 3 - turn)) starpu_mpi_send(result, 0, 1, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) starpu_mpi_recv(result, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  starpu_data_unregister(result);
  if (rank == 0 && value != 1) puts("WRONG");
}

int main(int count, char** arguments) {
  int level = 0;
  MPI_Init_thread(&count, &arguments, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (starpu_mpi_init_conf(NULL, NULL, 0, MPI_COMM_WORLD, NULL) != 0) return 2;
  starpu_mpi_barrier(MPI_COMM_WORLD);
  const int is_control = *arguments[2] != '0';
  if (strcmp(arguments[1], "ended_send") == 0) ended_send(is_control);
  for (int how = 3; how < count; ++how) {
    if (strcmp(arguments[1], "unawaited_send") == 0) unawaited_send(is_control, arguments[how]);
    if (strcmp(arguments[1], "many_sends") == 0) many_sends(arguments[how]);
  }
  if (strcmp(arguments[1], "spare_result") == 0) spare_result(is_control);
  starpu_mpi_shutdown();
  MPI_Finalize();
  printf("rank %d is done\n", rank);
  return 0;
}
