#include "datatypes.hpp"

#include <algorithm>

#include "fail.hpp"

namespace landfall::starpu_mpi {
namespace {

void check_packable(starpu_data_handle_t handle) {
  const starpu_data_interface_ops& operations = *starpu_data_get_interface_ops(handle);
  if (operations.pack_data != nullptr && operations.unpack_data != nullptr) return;
  fail("data interface {} has neither an MPI datatype nor pack_data and unpack_data",
       static_cast<int>(starpu_data_get_interface_id(handle)));
}

void* base_of(starpu_data_handle_t handle) {
  return starpu_data_handle_to_pointer(handle, STARPU_MAIN_RAM);
}

}  // namespace

Datatypes& datatypes() {
  static auto* const all = new Datatypes;
  return *all;
}

void Datatypes::add(starpu_data_interface_id layout, Functions functions) {
  const std::lock_guard lock(mutex_);
  by_layout_[layout] = std::move(functions);
}

void Datatypes::remove(starpu_data_interface_id layout) {
  const std::lock_guard lock(mutex_);
  by_layout_.erase(layout);
}

bool Datatypes::with_datatype(starpu_data_handle_t handle, const auto& use) {
  const std::lock_guard lock(mutex_);
  const auto found = by_layout_.find(starpu_data_get_interface_id(handle));
  MPI_Datatype type = MPI_DATATYPE_NULL;
  if (found == by_layout_.end() || found->second.allocate(handle, &type) != 0) return false;
  int size = 0;
  MPI_Type_size(type, &size);
  if (size == MPI_UNDEFINED) fail("an MPI datatype of 2 GiB or more is not supported");
  use(type, size);
  found->second.free(&type);
  return true;
}

Packed Datatypes::pack(starpu_data_handle_t handle) {
  Packed packed;
  const auto pack_typed = [&](MPI_Datatype type, int size) {
    packed = Packed(size);
    int position = 0;
    MPI_Pack(base_of(handle), 1, type, packed.bytes().data(), size, &position, MPI_COMM_SELF);
  };
  if (with_datatype(handle, pack_typed)) return packed;
  check_packable(handle);
  return Packed::of(handle);
}

void Datatypes::unpack(Packed packed, starpu_data_handle_t handle) {
  const std::span<std::byte> bytes = packed.bytes();
  const auto unpack_typed = [&](MPI_Datatype type, int size) {
    if (size != std::ssize(bytes))
      fail("{} bytes arrived for a datatype of {}", bytes.size(), size);
    int position = 0;
    MPI_Unpack(bytes.data(), size, &position, base_of(handle), 1, type, MPI_COMM_SELF);
  };
  if (with_datatype(handle, unpack_typed)) return;
  check_packable(handle);
  std::move(packed).unpack_into(handle);
}

}  // namespace landfall::starpu_mpi
