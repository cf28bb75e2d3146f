// Small StarPU-MPI programs, chosen by the first argument. None knows of Landfall.
// A wrong value prints "WRONG", and each rank that gets to its end prints "rank N is done".
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
static int rank, size, control;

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
static void set(void* flag) { __atomic_store_n((int*)flag, 1, __ATOMIC_SEQ_CST); }
static long get(int peer, starpu_mpi_tag_t tag, MPI_Comm comm) {
  long value = -1;
  starpu_data_handle_t handle = handle_of(&value);
  if (getenv("SLEEPS") || getenv("SPINS")) {
    int is_done = 0;
    starpu_mpi_irecv_detached(handle, peer, tag, comm, set, &is_done);
    while (!__atomic_load_n(&is_done, __ATOMIC_SEQ_CST)) {
      if (getenv("SLEEPS")) usleep(1000);
    }
  } else {
    starpu_mpi_recv(handle, peer, tag, comm, MPI_STATUS_IGNORE);
  }
  starpu_data_unregister(handle);
  return value;
}
static void start(MPI_Comm comm) {
  if (starpu_mpi_init_conf(NULL, NULL, 0, comm, NULL) != 0) MPI_Abort(WORLD, 2);
}

// Four ranks in two halves. Each swaps its number with one rank of the other half.
static void intercomm(void) {
  MPI_Comm half, between;
  MPI_Comm_split(WORLD, rank / 2, rank, &half);
  MPI_Intercomm_create(half, 0, WORLD, rank < 2 ? 2 : 0, 9, &between);
  start(WORLD);
  MPI_Comm comm = control ? WORLD : between;
  const int peer = control ? 3 - rank : 1 - rank % 2;
  put(100 + rank, peer, 1, comm);
  expect(get(peer, 1, comm), 100 + 3 - rank, "the other half's value");
  starpu_mpi_shutdown();
}

// Each phase has a copy of the world, so that a message left over from the first cannot reach the
// second.
static void freed_twin(void) {
  MPI_Comm first, second;
  MPI_Comm_dup(WORLD, &first);
  MPI_Comm_split(WORLD, 0, control ? -rank : rank, &second);  // The control's has another order.
  const int peer = control ? rank : 1 - rank;
  start(WORLD);
  if (rank == 0) put(111, 1, 5, first);  // It turns out not to be needed.
  MPI_Barrier(WORLD);
  MPI_Comm_free(&first);
  if (rank == 0) put(222, peer, 5, second);
  const long value = rank == 1 ? get(peer, 5, second) : 222;
  starpu_mpi_shutdown();  // First, since a refusal on either rank is a right answer.
  expect(value, 222, "the second phase's message");
}

// A line of ranks with no wrap-around. Each sends to the right, where the last has MPI_PROC_NULL.
static void proc_null(void) {
  MPI_Comm line;
  int periodic = 0, left, right;
  MPI_Cart_create(WORLD, 1, &size, &periodic, 0, &line);
  MPI_Cart_shift(line, 0, 1, &left, &right);
  start(WORLD);
  if (!control || right != MPI_PROC_NULL) put(100 + rank, right, 1, line);
  if (left != MPI_PROC_NULL) expect(get(left, 1, line), 100 + left, "its left halo");
  starpu_mpi_shutdown();
}

// Post the receive, meet at a barrier, and then send: the usual start of a timed exchange.
static void barrier_after_receive(void) {
  start(WORLD);
  long value = -1;
  starpu_data_handle_t handle = handle_of(&value);
  starpu_mpi_req request;
  if (control) starpu_mpi_barrier(WORLD);
  starpu_mpi_irecv(handle, &request, 1 - rank, 1, WORLD);
  if (!control) starpu_mpi_barrier(WORLD);
  put(100 + rank, 1 - rank, 1, WORLD);
  starpu_mpi_wait(&request, MPI_STATUS_IGNORE);
  starpu_data_unregister(handle);
  expect(value, 101 - rank, "the peer's value");
  starpu_mpi_shutdown();
}

// Rank 0 starts an MPI_Isend of its own, and waits in StarPU-MPI for the answer to it.
static void own_mpi(void) {
  enum { count = 1 << 17 };
  static long model[count];
  start(WORLD);
  if (rank == 0) {
    MPI_Request request;
    model[count - 1] = 77;
    MPI_Isend(model, count, MPI_LONG, 1, 7, WORLD, &request);
    if (control) MPI_Wait(&request, MPI_STATUS_IGNORE);
    expect(get(1, 1, WORLD), 77, "the answer");
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    MPI_Recv(model, count, MPI_LONG, 0, 7, WORLD, MPI_STATUS_IGNORE);
    put(model[count - 1], 0, 1, WORLD);
  }
  starpu_mpi_shutdown();
}

// Rank 0 starts StarPU-MPI, and tells the others a setting that they need before they start theirs.
static void start_in_turn(void) {
  int workers = 0;
  if (rank == 0 || control) {
    start(WORLD);
    workers = starpu_cpu_worker_get_count();
  }
  MPI_Bcast(&workers, 1, MPI_INT, 0, WORLD);
  if (rank != 0 && !control) start(WORLD);
  put(100 + rank, 1 - rank, 1, WORLD);
  expect(get(1 - rank, 1, WORLD), 101 - rank, "the peer's value");
  starpu_mpi_shutdown();
}

// The program frees its communicator once all work on it is done, and then shuts down.
static void freed_before_shutdown(void) {
  MPI_Comm solver;
  MPI_Comm_dup(WORLD, &solver);
  start(solver);
  put(100 + rank, 1 - rank, 1, solver);
  expect(get(1 - rank, 1, solver), 101 - rank, "the peer's value");
  starpu_mpi_wait_for_all(solver);
  if (!control) MPI_Comm_free(&solver);
  starpu_mpi_shutdown();
  if (control) MPI_Comm_free(&solver);
}

// Only ranks 0 and 1 use StarPU. The shutdown of StarPU-MPI 1.3 is a barrier of the whole world, so
// rank 2 has to join it.
static void rank_without_starpu(void) {
  MPI_Comm solver;
  MPI_Comm_split(WORLD, rank == 2, rank, &solver);
  if (rank == 2 && !control) return (void)MPI_Barrier(WORLD);
  start(solver);
  if (rank < 2) {
    put(100 + rank, 1 - rank, 1, solver);
    expect(get(1 - rank, 1, solver), 101 - rank, "the peer's value");
  }
  starpu_mpi_shutdown();
}

static starpu_data_handle_t tile_of(int mebibytes) {
  starpu_data_handle_t handle;
  starpu_vector_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)calloc(mebibytes, 1 << 20),
                              mebibytes << 20, 1);
  return handle;
}

// Rank 0 runs ahead with 64 tiles of 1 MiB and one of 64 MiB, and then needs a single send of 1 MiB
// to finish early. By then rank 1 has taken all the small tiles but one, so the budget of 64 MiB is
// nearly empty.
static void parked_behind_a_tile(void) {
  enum { large = 64, needed, last };
  starpu_data_handle_t tiles[last];
  start(WORLD);
  for (int tag = 0; tag < last; ++tag) tiles[tag] = tile_of(tag == large && !control ? 64 : 1);
  if (rank == 0) {
    for (int tag = 0; tag <= large; ++tag) {
      if (tag == large) usleep(500000);
      starpu_mpi_isend_detached(tiles[tag], 1, tag, WORLD, NULL, NULL);
    }
    usleep(500000);
    starpu_mpi_send(tiles[needed], 1, needed, WORLD);
    put(77, 1, last, WORLD);
  } else {
    sleep(3);
    for (int tag = 1; tag < large; ++tag)
      starpu_mpi_recv(tiles[tag], 0, tag, WORLD, MPI_STATUS_IGNORE);
    expect(get(0, last, WORLD), 77, "the last message");
    starpu_mpi_recv(tiles[0], 0, 0, WORLD, MPI_STATUS_IGNORE);
    for (int tag = large; tag <= needed; ++tag)
      starpu_mpi_recv(tiles[tag], 0, tag, WORLD, MPI_STATUS_IGNORE);
  }
  for (int tag = 0; tag < last; ++tag) starpu_data_unregister(tiles[tag]);
  starpu_mpi_shutdown();
}

// The program finishes its work and calls MPI_Finalize, but never starpu_mpi_shutdown. Rank 0 then
// takes 9 s over its output.
static void no_shutdown(void) {
  start(WORLD);
  put(100 + rank, 1 - rank, 1, WORLD);
  expect(get(1 - rank, 1, WORLD), 101 - rank, "the peer's value");
  starpu_mpi_wait_for_all(WORLD);
  if (control) starpu_mpi_shutdown();
  MPI_Finalize();
  if (rank == 0) sleep(9);
  printf("rank %d is done\n", rank);
  exit(0);
}

// One rank sends itself a value.
static void alone(void) {
  start(WORLD);
  put(77, 0, 1, WORLD);
  expect(get(0, 1, WORLD), 77, "its own value");
  starpu_mpi_shutdown();
}

// Rank 0 sends a block of 4 MiB 500 times, and rank 1 is 3 s late. It is a sparse matrix, or in the
// control a vector.
static void packed_sends(void) {
  enum { sends = 500, entries = 1 << 19 };
  static uint32_t data[2 * entries], rows[2] = {0, entries};
  starpu_data_handle_t handle;
  struct rusage before, after;
  start(WORLD);
  memset(data, 0, sizeof data);
  if (control)
    starpu_vector_data_register(&handle, STARPU_MAIN_RAM, (uintptr_t)data, 2 * entries, 4);
  else
    starpu_csr_data_register(&handle, STARPU_MAIN_RAM, entries, 1, (uintptr_t)data, data + entries,
                             rows, 0, 4);
  getrusage(RUSAGE_SELF, &before);
  if (rank == 1) sleep(3);
  for (int tag = 0; tag < sends; ++tag)
    (rank == 0 ? starpu_mpi_isend_detached : starpu_mpi_irecv_detached)(handle, 1 - rank, tag,
                                                                        WORLD, NULL, NULL);
  starpu_data_unregister(handle);
  getrusage(RUSAGE_SELF, &after);
  const long grown = (after.ru_maxrss - before.ru_maxrss) >> 10;
  if (rank == 0) printf("%sthe sender grew by %ld MiB\n", grown > 500 ? "WRONG: " : "", grown);
  starpu_mpi_shutdown();
}

// More blocking sends than the budget holds come before the message that rank 1 wants first.
static void full_budget(void) {
  start(WORLD);
  starpu_data_handle_t tile = tile_of(1);
  if (rank == 1) expect(get(0, 2, WORLD), 77, "the last message");
  for (int left = control ? 8 : 80; left > 0; --left) {
    if (rank == 0) starpu_mpi_send(tile, 1, 1, WORLD);
    if (rank == 1) starpu_mpi_recv(tile, 0, 1, WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 0) put(77, 1, 2, WORLD);
  starpu_data_unregister(tile);
  starpu_mpi_shutdown();
}

static long completed;
static void note(void* digit) { completed = 10 * completed + (long)digit; }

// A tile and then a record come early on one tag. The callbacks of their receives must run in that
// order.
static void callback_order(void) {
  int reversed = 0;
  long value = 0;
  start(WORLD);
  starpu_data_handle_t first = control ? handle_of(calloc(1, sizeof(long))) : tile_of(1),
                       second = handle_of(&value);
  for (int round = 0; round < 50; ++round) {
    completed = 0;
    if (rank == 1) get(0, 2, WORLD);
    if (rank == 0) starpu_mpi_send(first, 1, 1, WORLD), starpu_mpi_send(second, 1, 1, WORLD);
    if (rank == 0) usleep(30000), put(0, 1, 2, WORLD);
    if (rank == 1) starpu_mpi_irecv_detached(first, 0, 1, WORLD, note, (void*)1);
    if (rank == 1) starpu_mpi_irecv_detached(second, 0, 1, WORLD, note, (void*)2);
    while (rank == 1 && __atomic_load_n(&completed, __ATOMIC_SEQ_CST) < 10) usleep(1000);
    starpu_mpi_barrier(WORLD);
    reversed += completed == 21;
  }
  expect(reversed, 0, "the rounds of 50 in which the second receive completed first");
  starpu_data_unregister(first);
  starpu_data_unregister(second);
  starpu_mpi_shutdown();
}

static void compute(void** buffers, void* argument) {
  for (const double from = starpu_timing_now(); starpu_timing_now() < from + 50;) continue;
}

// 130,000 tasks of various priorities, or 13,000 in the control, read one value that rank 1
// receives. The program has no callbacks.
static void many_readers(void) {
  static struct starpu_codelet reader = {
      .cpu_funcs = {compute}, .nbuffers = 1, .modes = {STARPU_R}};
  long value = -1;
  start(WORLD);
  if (rank == 0) {
    get(1, 2, WORLD);
    put(77, 1, 1, WORLD);
  } else {
    starpu_data_handle_t handle = handle_of(&value);
    starpu_mpi_irecv_detached(handle, 0, 1, WORLD, NULL, NULL);
    for (int task = 0; task < (control ? 13000 : 130000); ++task)
      starpu_task_insert(&reader, STARPU_R, handle, STARPU_PRIORITY, rand() % 100, 0);
    put(0, 0, 2, WORLD);
    starpu_data_unregister(handle);
    expect(value, 77, "the value");
  }
  starpu_mpi_shutdown();
}

int main(int argc, char** argv) {
  static const struct {
    const char* name;
    void (*run)(void);
  } cases[] = {
#define CASE(name) {#name, name}
      CASE(intercomm),
      CASE(freed_twin),
      CASE(proc_null),
      CASE(barrier_after_receive),
      CASE(own_mpi),
      CASE(start_in_turn),
      CASE(freed_before_shutdown),
      CASE(rank_without_starpu),
      CASE(parked_behind_a_tile),
      CASE(no_shutdown),
      CASE(alone),
      CASE(packed_sends),
      CASE(callback_order),
      CASE(many_readers),
      CASE(full_budget),
  };
  int provided;
  alarm(100);
  setvbuf(stdout, NULL, _IOLBF, 0);
  control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  MPI_Init_thread(&argc, &argv, getenv("SERIALIZED") ? MPI_THREAD_SERIALIZED : MPI_THREAD_MULTIPLE,
                  &provided);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  for (size_t i = 0; i < sizeof cases / sizeof *cases; ++i) {
    if (strcmp(argv[1], cases[i].name) != 0) continue;
    cases[i].run();
    MPI_Finalize();
    printf("rank %d is done\n", rank);
    return 0;
  }
  return 2;
}
