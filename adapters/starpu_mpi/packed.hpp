#pragma once

#include <starpu.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "fail.hpp"

namespace landfall::starpu_mpi {

/// A packed copy of a handle's data, in memory that StarPU's pack and unpack functions can own.
class Packed {
 public:
  Packed() = default;
  /// Room for one that is yet to arrive.
  explicit Packed(std::size_t size)
      // NOLINTNEXTLINE(performance-no-int-to-ptr): StarPU gives addresses as integers
      : Packed(reinterpret_cast<void*>(
                   starpu_malloc_on_node_flags(STARPU_MAIN_RAM, std::max<std::size_t>(size, 1), 0)),
               size) {
    if (!memory_) fail("there is no memory for a message of {} bytes", size);
  }

  static Packed of(starpu_data_handle_t handle) {
    void* memory = nullptr;
    starpu_ssize_t size = 0;
    starpu_data_pack(handle, &memory, &size);
    return {memory, static_cast<std::size_t>(size)};
  }

  [[nodiscard]] std::span<std::byte> bytes() const {
    return {static_cast<std::byte*>(memory_.get()), memory_.get_deleter().size};
  }
  /// The layout's own function frees the memory.
  void unpack_into(starpu_data_handle_t handle) && {
    const std::size_t size = bytes().size();
    starpu_data_unpack(handle, memory_.release(), size);
  }

 private:
  struct Free {
    void operator()(void* memory) const {
      starpu_free_on_node_flags(STARPU_MAIN_RAM, reinterpret_cast<std::uintptr_t>(memory), size, 0);
    }
    std::size_t size;
  };

  Packed(void* memory, std::size_t size) : memory_(memory, Free{size}) {}

  std::unique_ptr<void, Free> memory_;
};

}  // namespace landfall::starpu_mpi
