#pragma once

#include <span>
#include <vector>

#include "checkpoint/group.hpp"
#include "checkpoint/image.hpp"

namespace landfall::checkpoint {

/// What one member writes of a checkpoint.
struct Share {
  std::vector<SavedBlock> blocks{};  ///< Sorted by part.
  std::vector<PartId> parts{};       ///< Those of the blocks, and some that are empty.

  [[nodiscard]] std::span<const SavedBlock> blocks_of(PartId part) const;
};

/// A save on which all members have agreed.
struct Plan {
  Label label{};
  Share share{};
  /// The last checkpoint's parts that no member has restored, and that none saves now.
  std::vector<PartId> dropped{};
};

/// Keeps track of the parts that a program has in one view. All members make the same calls.
class Parts {
 public:
  /// This member has asked for these, which are in rising order. So they exist, if only as empty.
  void note_asked(std::span<const PartId> parts);
  /// It has also got them, from `last`.
  void note_restored(Group& group, const Label& last, std::span<const PartId> parts);
  /// Only a checkpoint that the view has inherited can hold parts of which the program is unaware.
  void note_found(const Label& last);
  void note_saved();

  [[nodiscard]] const std::vector<PartId>& unrestored() const { return unrestored_; }
  /// Throws `invalid_argument` unless the members' blocks make up one checkpoint.
  [[nodiscard]] Plan plan(Group& group, const Label& last, std::uint64_t step,
                          std::vector<SavedBlock> blocks) const;

 private:
  std::uint64_t asked_count_ = 0;
  bool has_checkpoint_ = false;
  std::vector<PartId> unrestored_;
};

}  // namespace landfall::checkpoint
