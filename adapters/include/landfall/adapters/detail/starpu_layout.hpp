#pragma once

#include <starpu.h>

#include <cstddef>
#include <vector>

// Where a handle's bytes are. The handle must be acquired in main memory.
namespace landfall::starpu::detail {

/// Whether its bytes can travel from where they lie. Any other layout must be packed.
inline bool moves_in_place(starpu_data_handle_t handle) {
  const auto layout = starpu_data_get_interface_id(handle);
  return layout == STARPU_VARIABLE_INTERFACE_ID || layout == STARPU_VECTOR_INTERFACE_ID ||
         layout == STARPU_MATRIX_INTERFACE_ID || layout == STARPU_BLOCK_INTERFACE_ID ||
         layout == STARPU_VOID_INTERFACE_ID;
}

/// StarPU's own count of a matrix's or a block's elements wraps at 2^32.
inline std::size_t bytes_of(starpu_data_handle_t handle) {
  const auto layout = starpu_data_get_interface_id(handle);
  if (layout == STARPU_MATRIX_INTERFACE_ID)
    return starpu_matrix_get_elemsize(handle) * starpu_matrix_get_nx(handle) *
           starpu_matrix_get_ny(handle);
  if (layout != STARPU_BLOCK_INTERFACE_ID) return starpu_data_get_size(handle);
  return starpu_block_get_elemsize(handle) * starpu_block_get_nx(handle) *
         starpu_block_get_ny(handle) * starpu_block_get_nz(handle);
}

/// The bytes of a layout that moves in place, without its padding.
template <typename Buffer>
std::vector<Buffer> pieces_of(starpu_data_handle_t handle) {
  const auto layout = starpu_data_get_interface_id(handle);
  if (bytes_of(handle) == 0) return {};
  auto* const first =
      static_cast<std::byte*>(starpu_data_handle_to_pointer(handle, STARPU_MAIN_RAM));
  const void* const place = starpu_data_get_interface_on_node(handle, STARPU_MAIN_RAM);

  starpu_block_interface block{};
  if (layout == STARPU_BLOCK_INTERFACE_ID) {
    block = *static_cast<const starpu_block_interface*>(place);
  } else if (layout == STARPU_MATRIX_INTERFACE_ID) {
    const auto& matrix = *static_cast<const starpu_matrix_interface*>(place);
    block.nx = matrix.nx;
    block.ny = matrix.ny;
    block.nz = 1;
    block.ldy = matrix.ld;
    block.elemsize = matrix.elemsize;
  }
  if (block.ldy == block.nx && (block.nz <= 1 || block.ldz == std::size_t{block.nx} * block.ny))
    return {Buffer(first, bytes_of(handle))};

  std::vector<Buffer> lines;
  for (std::size_t z = 0; z < block.nz; ++z) {
    for (std::size_t y = 0; y < block.ny; ++y) {
      lines.emplace_back(first + (z * block.ldz + y * block.ldy) * block.elemsize,
                         block.nx * block.elemsize);
    }
  }
  return lines;
}

}  // namespace landfall::starpu::detail
