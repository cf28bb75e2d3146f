#pragma once

#include <starpu.h>

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "landfall/adapters/detail/starpu_turns.hpp"
#include "landfall/channel.hpp"
#include "landfall/thread_pool.hpp"

/// Transfers of StarPU data, ordered with the tasks around them as if they were tasks themselves.
/// A drain waits for them from the call on, even while their handles are not ready.
///
/// Releasing a handle takes the scheduler's locks, so give the node a thread of its own to do it
/// on: `ThreadPool pool(1, WorkerClass::normal)`.
namespace landfall::starpu {
namespace detail {

/// Where the handle's data lies in main memory, which is known only once it is acquired.
template <typename Buffer>
std::vector<Buffer> pieces_of(starpu_data_handle_t handle) {
  auto* const first =
      static_cast<std::byte*>(starpu_data_handle_to_pointer(handle, STARPU_MAIN_RAM));
  if (starpu_data_get_interface_id(handle) == STARPU_MATRIX_INTERFACE_ID) {
    const auto& matrix = *static_cast<const starpu_matrix_interface*>(
        starpu_data_get_interface_on_node(handle, STARPU_MAIN_RAM));
    if (matrix.ld != matrix.nx) {
      std::vector<Buffer> lines;
      for (std::size_t line = 0; line < matrix.ny; ++line) {
        lines.emplace_back(first + line * matrix.ld * matrix.elemsize, matrix.nx * matrix.elemsize);
      }
      return lines;
    }
  }
  return {Buffer(first, starpu_data_get_size(handle))};
}

inline void acquire(starpu_data_handle_t handle, const Lane& lane, const Sources& peers,
                    Function<void()> post) {
  const auto layout = starpu_data_get_interface_id(handle);
  if (layout != STARPU_VARIABLE_INTERFACE_ID && layout != STARPU_VECTOR_INTERFACE_ID &&
      layout != STARPU_MATRIX_INTERFACE_ID) {
    throw Exception(ErrorCode::invalid_argument,
                    "only StarPU variables, vectors and matrices can be transferred");
  }
  Turn::await(handle, lane, peers, std::move(post));
}

inline Callback then_release(starpu_data_handle_t handle, Callback callback) {
  return [handle, callback = std::move(callback)](Completion done) mutable {
    if (callback) {
      callback(std::move(done));
    } else if (!done.ok()) {
      throw Exception(done.error.code, done.error.message);
    }
    starpu_data_release_on_node(handle, STARPU_MAIN_RAM);
  };
}

}  // namespace detail

/// Writes `handle` with a message of exactly its size. Tasks submitted later wait for it.
///
/// `callback` runs before they are released, which they are after a failure too. Without a
/// callback, a failure ends the process rather than let them compute on a block that never came.
inline void receive(const Channel& channel, const Sources& sources, Tag tag,
                    starpu_data_handle_t handle, Callback callback = {},
                    std::int32_t priority = 0) {
  Callback release = channel.defer_post(detail::then_release(handle, std::move(callback)));
  detail::acquire(handle, {STARPU_W, detail::node_of(channel), channel.id(), tag}, sources,
                  [=, release = std::move(release)]() mutable {
                    channel.receive_scatter(sources, tag, detail::pieces_of<MutableBuffer>(handle),
                                            std::move(release),
                                            {.priority = priority, .exact_size = true});
                  });
}

/// Sends what the tasks submitted so far leave in `handle`. Later writers wait for delivery.
inline void send(const Channel& channel, Rank destination, Tag tag, starpu_data_handle_t handle,
                 Callback callback = {}, std::int32_t priority = 0) {
  Callback release = channel.defer_post(detail::then_release(handle, std::move(callback)));
  detail::acquire(handle, {STARPU_R, detail::node_of(channel), channel.id(), tag}, destination,
                  [=, release = std::move(release)]() mutable {
                    channel.send_gather(destination, tag, detail::pieces_of<ConstBuffer>(handle),
                                        std::move(release), {.priority = priority});
                  });
}

/// Moves StarPU's CPU workers to `WorkerClass::background`, for good. Call it after `starpu_init`.
inline void lower_workers() {
  starpu_execute_on_each_worker([](void*) { lower_this_thread(); }, nullptr, STARPU_CPU);
}

}  // namespace landfall::starpu
