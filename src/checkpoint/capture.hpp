#pragma once

#include "checkpoint/kept_part.hpp"

namespace landfall::checkpoint {

/// Takes the program's blocks, which are sorted by part, into memory that a checkpoint may keep.
/// It copies only those that are not pinned and that differ from their predecessors in `last`.
/// Throws `invalid_argument` for a block that is unreadable, or has changed under its pin.
KeptParts capture(std::span<const SavedBlock> blocks, const KeptParts& last, Check check);

}  // namespace landfall::checkpoint
