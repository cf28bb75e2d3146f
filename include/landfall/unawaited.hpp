#pragma once

#include "landfall/channel.hpp"

/// What `Pending` needs so that a failure which nobody awaits is reported as if it had no callback.
namespace landfall {

/// For a callback that only stores its failure. That counts as unheard until the result, which may
/// be empty, is destroyed. Calling the result leaves the failure to a drain, `close` or the exit.
LANDFALL_API Function<void()> keep_unheard(const Error& failure);

namespace detail {
/// Where an operation was posted. It keeps nothing alive, and is empty if that is not known.
struct Origin {
  const Core* node = nullptr;
  ChannelId channel = 0;
};
}  // namespace detail

LANDFALL_API detail::Origin origin_of(const Channel& channel);

/// If the operation fails from now on, it counts as having no callback. That still runs. It may
/// have failed already, so drains wait until the result, if there is one, is called with what it
/// got.
LANDFALL_API Function<void(Error)> disown(detail::Origin origin, OperationId operation) noexcept;

}  // namespace landfall
