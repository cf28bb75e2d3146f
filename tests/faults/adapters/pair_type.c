// A library with a data interface of its own. It registers the interface's MPI datatype in a
// constructor and withdraws it in a destructor, which StarPU allows in so many words
// (mpi/src/starpu_mpi_datatype.c). CONTROL=1 does that in pair_start.
#include <starpu_mpi.h>
#include <stdlib.h>

struct pair {
  long* values;
};

static void register_handle(starpu_data_handle_t handle, unsigned home, void* given) {
  for (unsigned node = 0; node < STARPU_MAXNODES; ++node)
    ((struct pair*)starpu_data_get_interface_on_node(handle, node))->values =
        node == home ? ((struct pair*)given)->values : NULL;
}
static size_t size_of(starpu_data_handle_t handle) { return 2 * sizeof(long); }
static uint32_t footprint(starpu_data_handle_t handle) { return 1; }
static void* to_pointer(void* pair, unsigned node) { return ((struct pair*)pair)->values; }
static struct starpu_data_interface_ops operations = {.register_data_handle = register_handle,
                                                      .get_size = size_of,
                                                      .footprint = footprint,
                                                      .to_pointer = to_pointer,
                                                      .interface_size = sizeof(struct pair)};

static int make_type(starpu_data_handle_t handle, MPI_Datatype* type) {
  MPI_Type_contiguous(2, MPI_LONG, type);
  return MPI_Type_commit(type);
}
static void free_type(MPI_Datatype* type) { MPI_Type_free(type); }
static void add(void) {
  operations.interfaceid = starpu_data_interface_get_next_id();
  starpu_mpi_interface_datatype_register(operations.interfaceid, make_type, free_type);
}
static int is_control(void) { return getenv("CONTROL") && atoi(getenv("CONTROL")); }

__attribute__((constructor)) static void on_load(void) {
  if (!is_control()) add();
}
__attribute__((destructor)) static void on_unload(void) {
  if (!is_control()) starpu_mpi_interface_datatype_unregister(operations.interfaceid);
}
void pair_start(void) {
  if (is_control()) add();
}

starpu_data_handle_t pair_register(long* values) {
  starpu_data_handle_t handle;
  starpu_data_register(&handle, STARPU_MAIN_RAM, &(struct pair){values}, &operations);
  return handle;
}
