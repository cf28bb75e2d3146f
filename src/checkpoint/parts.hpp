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
  std::vector<PartId> checked{};     ///< Those of other members whose files this one looks at.

  [[nodiscard]] std::span<const SavedBlock> blocks_of(PartId part) const;
};

/// A save on which all members have agreed.
struct Plan {
  Label label{};
  Share share{};
  /// The last checkpoint's parts that no member has restored, and that none saves now.
  std::vector<PartId> dropped{};
};

/// Keeps track of the parts that a program has. All members make the same calls.
class Parts {
 public:
  void begin_view();
  /// This member has asked for these, which are in rising order. So they exist, if only as empty.
  void note_asked(std::span<const PartId> parts);
  /// It has also got them, from `last`.
  void note_restored(Group& group, const Label& last, std::span<const PartId> parts);
  /// It has asked for these in vain. They may be in any order.
  void note_unreadable(std::span<const PartId> parts);
  /// Only a checkpoint that the view has inherited can hold parts of which the program is unaware.
  void note_found(const Label& last);
  /// The members are about to write this, which a later view may restore.
  void note_planned(const Group& group, const Plan& plan);
  void note_saved();

  [[nodiscard]] const std::vector<PartId>& unrestored() const { return unrestored_; }
  /// Whether a member has asked for a part in vain, and none has got it. After `note_restored`, it
  /// is the same on all.
  [[nodiscard]] bool has_unreadable() const;
  /// Throws `invalid_argument` unless the members' blocks make up one checkpoint.
  /// They are sorted by part.
  [[nodiscard]] Plan plan(Group& group, const Label& last, std::uint64_t step,
                          std::vector<SavedBlock> blocks) const;

 private:
  /// A save that this process has taken part in.
  struct Written {
    std::uint64_t nonce = 0;
    std::size_t members = 0;
  };

  /// What the members have seen of a part in this view. The highest counts.
  enum Seen : std::uint32_t { nothing, own_save, failure, contents };

  Written planned_;
  Written saved_;
  std::uint64_t asked_count_ = 0;
  bool has_checkpoint_ = false;
  std::vector<PartId> unrestored_;
  std::vector<std::uint32_t> seen_;  ///< For each part.
};

}  // namespace landfall::checkpoint
