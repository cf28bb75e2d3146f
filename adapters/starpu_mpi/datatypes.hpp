#pragma once

#include <starpu_mpi.h>

#include <functional>
#include <map>
#include <mutex>

#include "packed.hpp"

namespace landfall::starpu_mpi {

/// Packs and unpacks any layout, by the MPI datatype that the program gave for it or else by its
/// own functions. Each handle must be acquired.
class Datatypes {
 public:
  struct Functions {
    std::function<int(starpu_data_handle_t, MPI_Datatype*)> allocate;
    starpu_mpi_datatype_free_func_t free;
  };

  void add(starpu_data_interface_id layout, Functions functions);
  void remove(starpu_data_interface_id layout);

  Packed pack(starpu_data_handle_t handle);
  void unpack(Packed packed, starpu_data_handle_t handle);

 private:
  /// Calls `use` with the handle's datatype and its packed size. False if it has none.
  bool with_datatype(starpu_data_handle_t handle, const auto& use);

  std::mutex mutex_;  ///< It also keeps these MPI calls apart.
  std::map<starpu_data_interface_id, Functions> by_layout_;
};

/// It is made on first use and never destroyed, since the constructors and destructors of the
/// program's libraries may use it, and those run before and after a preloaded library's.
Datatypes& datatypes();

}  // namespace landfall::starpu_mpi
