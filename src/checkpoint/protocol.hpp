#pragma once

#include <optional>
#include <vector>

#include "checkpoint/copies.hpp"
#include "checkpoint/group.hpp"
#include "checkpoint/handover.hpp"
#include "checkpoint/parts.hpp"
#include "checkpoint/shared_folder.hpp"

namespace landfall::checkpoint {

/// The calls of `Checkpoints`, as one member's steps on one thread. They block, and throw
/// `Exception`. docs/design/checkpoints.md gives the reasons for their order.
class Protocol {
 public:
  /// `run` is random, and the same in all processes of this run.
  Protocol(const Channel& node, const Waiter& waiter, const CheckpointOptions& options,
           std::uint32_t run);
  Protocol(const Protocol&) = delete;
  /// The handover outlives it, but its images need not. Before a `restore`, they may be another's.
  ~Protocol() {
    if (has_served_) handover_->finish();
  }

  Restored restore(const View& view, const std::vector<PartId>& parts);
  void save(std::uint64_t step, std::vector<SavedBlock> blocks);
  void finish();

  /// Whether the members' memory holds a checkpoint that may still be needed.
  [[nodiscard]] bool relies_on_copies() const {
    return !folder_ && stage_ != Stage::finished && (last_.sequence > 0 || written_);
  }
  [[nodiscard]] const Copies& copies() const { return *copies_; }

 private:
  /// From `closing` on all members have called `finish`, and from `removing` on the log says so.
  enum class Stage : std::uint8_t { outside, open, closing, removing, finished };

  Restored try_to_restore(const View& view, std::vector<PartId> parts);
  void require_restored() const;
  void enter(const View& view);
  void locate();
  std::vector<RestoredBlock> locate_and_read(const std::vector<PartId>& parts);
  std::vector<RestoredBlock> read_sound_copies(const std::vector<PartId>& parts);
  std::vector<RestoredBlock> read(const std::vector<PartId>& parts);
  void require_empty(std::vector<PartId> dropped);
  void save_in_folder(Plan plan);
  void save_in_memory(const Plan& plan);
  void commit_written();
  void repeat_failed_commit();
  void adopt(const Label& saved);
  void conclude();
  Error commit(const Commit& commit);
  void commit_patiently(const Commit& commit);

  Waiter waiter_;
  std::uint64_t options_hash_;
  std::optional<SharedFolder> folder_;
  const std::shared_ptr<Handover> handover_;
  const std::shared_ptr<Copies> copies_;
  std::optional<Group> group_;
  Parts parts_;
  bool has_served_ = false;
  Stage stage_ = Stage::outside;
  Label last_{};  ///< The checkpoint that counts. Its sequence is 0 if there is none.
  /// Whether `restore` gives `last_` without a look at the folder, as several calls in a row must.
  bool is_last_settled_ = false;
  /// Whether `restore` has proved that it is lost from memory, so that the program may start again.
  bool is_last_lost_ = false;
  Error restore_failure_{};  ///< Of the last `restore`.
  /// A whole checkpoint in memory whose commit has not been seen to succeed, though it may have.
  std::optional<Label> written_;
  Entry final_base_{};  ///< The folder's base when the work ended.
};

}  // namespace landfall::checkpoint
