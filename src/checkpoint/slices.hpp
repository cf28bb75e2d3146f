#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <span>

namespace landfall::checkpoint {

/// So much is still in the cache when a checksum reads what has just been copied.
inline constexpr std::size_t slice_bytes = 256 << 10;

struct Slice {
  std::size_t item = 0;
  std::size_t offset = 0;  ///< A multiple of `slice_bytes`.
  std::size_t size = 0;

  template <typename Byte>
  [[nodiscard]] std::span<Byte> of(std::span<Byte> whole) const {
    return whole.subspan(offset, size);
  }
};

/// It throws to give work up, and any thread may call it.
using Check = absl::FunctionRef<void()>;

/// Calls `work` for each slice of some items, which have these sizes. One core cannot keep up with
/// the memory, so many bytes are shared among a few threads. It throws what `work` or `check`
/// throws, once all of them have stopped.
void for_each_slice(std::span<const std::size_t> sizes, absl::FunctionRef<void(const Slice&)> work,
                    Check check);

}  // namespace landfall::checkpoint
