#pragma once

#include <cstdint>

#include "landfall/view.hpp"

namespace landfall::membership {

/// Says that the work is done, and that the checkpoint folder has yet to be cleared. A later view
/// can still do that, but it cannot do a lost rank's work again.
inline constexpr std::uint64_t removing_commit = final_commit - 1;

}  // namespace landfall::membership
