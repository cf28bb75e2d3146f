// A library that has a datatype registered from before `main` until after it, as StarPU allows.

#include <starpu_mpi.h>

namespace {

[[gnu::constructor]] void add() {
  starpu_mpi_interface_datatype_register(
      STARPU_MAX_INTERFACE_ID, [](starpu_data_handle_t, MPI_Datatype*) { return -1; },
      [](MPI_Datatype*) {});
}

[[gnu::destructor]] void remove() {
  starpu_mpi_interface_datatype_unregister(STARPU_MAX_INTERFACE_ID);
}

}  // namespace
