#pragma once

#include "checkpoint/kept_part.hpp"

namespace landfall::checkpoint {

struct Captured {
  KeptParts parts{};
  /// Those that the last checkpoint has pinned too. They have not been read.
  std::vector<BlockPlace> old_pins{};
  std::int64_t unchanged_over_changed = 0;  ///< In bytes.

  /// Throws `invalid_argument` if the program has written under one of those pins. No block is held
  /// for this, so it can run while the others travel.
  void check_old_pins(Check check) const;
};

/// Takes the program's blocks, which are sorted by part, into memory that a checkpoint may keep.
/// It copies only those that are not pinned and that differ from their predecessors in `last`.
/// Throws `invalid_argument` for a block that is unreadable, or has changed under its pin.
Captured capture(std::span<const SavedBlock> blocks, const KeptParts& last, Check check);

}  // namespace landfall::checkpoint
