#pragma once

#include <optional>
#include <vector>

#include "checkpoint/copies.hpp"
#include "checkpoint/folder.hpp"
#include "checkpoint/group.hpp"

namespace landfall::checkpoint {

/// The calls of `Checkpoints`, as one member's steps on one thread. They block, and throw
/// `Exception`. docs/design/checkpoints.md gives the reasons for their order.
class Protocol {
 public:
  explicit Protocol(const CheckpointOptions& options);

  Restored restore(const View& view, std::vector<PartId> parts);
  void save(std::uint64_t step, std::vector<SavedBlock> blocks);
  void finish();

 private:
  enum class Stage : std::uint8_t { outside, open, finishing, finished };

  void enter(const View& view);
  std::vector<RestoredBlock> read(const std::vector<PartId>& parts);
  Label name_next(std::uint64_t step, std::span<const SavedBlock> blocks);
  void write(const Label& label, std::span<const SavedBlock> blocks);
  void commit_written();
  void commit(Commit commit);

  std::uint64_t options_hash_;
  std::optional<Folder> folder_;
  Copies copies_;
  std::optional<Group> group_;
  Stage stage_ = Stage::outside;
  Label last_{};  ///< The checkpoint that counts. Its sequence is 0 if there is none.
  /// A whole checkpoint whose commit has not been seen to succeed, though it may have.
  std::optional<Label> written_;
};

}  // namespace landfall::checkpoint
