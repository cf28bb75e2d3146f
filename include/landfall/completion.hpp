#pragma once

#include <cstdint>

#include "landfall/error.hpp"
#include "landfall/function.hpp"
#include "landfall/types.hpp"

namespace landfall {

/// What became of a message.
enum class Delivery : std::uint8_t {
  delivered,      ///< The receive completed successfully.
  not_delivered,  ///< No receive has completed, or ever will, with this message.
  unknown,        ///< The receive may have completed, and its confirmation been lost.
};

/// The result of one operation.
struct Completion {
  Error error{};
  Rank peer = 0;  ///< The destination, the source that matched, or the source that failed.
  Tag tag = 0;
  std::uint64_t size = 0;  ///< Of the message, which may be smaller than the receive's buffer.
  Delivery delivery = Delivery::delivered;
  Clock::time_point ready_at{};  ///< When this completion entered the ready queue.
  std::uint32_t header = 0;      ///< What the sender gave in its `PostOptions`.

  [[nodiscard]] bool ok() const { return !error; }
};

using Callback = Function<void(Completion)>;

}  // namespace landfall
