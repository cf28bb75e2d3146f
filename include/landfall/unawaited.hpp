#pragma once

#include "landfall/completion.hpp"

/// What `Pending` needs so that a failure which nobody awaits is reported as if it had no callback.
namespace landfall::detail {

/// For a callback that only stores its failure. That counts as unheard until the result, which may
/// be empty, is destroyed. Calling the result leaves the failure to a drain, `close` or the exit.
LANDFALL_API Function<void()> keep_unheard(const Error& failure);

/// If the operation fails from now on, it counts as having no callback. That still runs.
LANDFALL_API void disown(OperationId operation) noexcept;

}  // namespace landfall::detail
